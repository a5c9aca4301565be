# A replaced worker took its name back while its successor restarted

**How it showed.** A paused worker was replaced, and woke. At the next ordinary restart of its successor it joined again with its old disk, and the successor was
[refused](two_workers_of_one_name.md) for good. A table with one replica gave `58000`. Also, a copy of a worker that gave the first one's address was not refused at all.

**Cause.** Any process got a name whose holder missed one probe, and one at the address on record got it without a probe.

**Fix.** A process that has lost its name gets it back only once its successor has not answered for 30 s. One that has never joined is probed for at its own address too (`controller/src/heartbeat.rs`).

**Test.** The last two of `test_lost_disks.py`.

**Cost.** If a stray worker took the name during a pause and is then stopped, the true one waits 30 s, unless it is restarted. A worker's start takes one more call.

**What failed.** Nothing. Refusing the old process for ever was dropped on paper: a stray worker's visit would need an operator to undo it.
