# One kill during a drain lost a snapshot

**How it showed.** An outside test of the operator's tools found it at 0.2.0. The draining worker of a table with one replica was killed after the
learners had the newest rows. The moves ended without the snapshot's.

**Cause.** A learner stopped waiting for a head after one failed fetch, whatever the reason. A silent peer counted as one that lacks the head.

**Fix.** A learner gives a head up only once every peer has answered that it has nothing of it. A peer with a damaged copy, or with a pack that it
could not read, does not say so. A full learner reports a stall, so that another is tried.

**What else was weighed.** Never giving up is simpler. But a snapshot that is already lost would then keep its buckets short of a voter for ever.

**Elsewhere.** A learner that had not yet heard of an image saw nothing to wait for. `CatchUp` now says how far each table's images reach.

**Test.** `tests/faults/test_snapshot_repair.py` damages the only copy during a drain, since no kill can be timed.

**Cost.** A move waits while a silent worker may have the only copy, until `DROP SNAPSHOT`. `CatchUp` has one more field, which earlier builds pass
over.
