# A worker that nobody could call was not replaced

**How it showed.** Its port was blocked, but its heartbeats got out, and it kept all its buckets.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Each heartbeat made it a member again, before a move was planned.

**Fix.** A worker that was given up joins again only when it passes a probe, or when it has started again. Its missed probes are not forgotten meanwhile, so after such a
start it is given up again at the next one that it misses.

**Test.** `faults/test_repair.py`; `heartbeat.rs`.

**Cost.** Such a worker's heartbeats wait up to a second for the probe.

**What failed.** Probing a new start first cannot work: a worker refuses every call until its start is on record.
