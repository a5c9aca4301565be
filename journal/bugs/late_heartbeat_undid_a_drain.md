# A late first heartbeat undid a finished drain

**Found by** reading the code, and reproduced in a unit test.

**How it showed.** A removed worker became active again, and so could be given buckets after the operator had been told that it may be stopped.

**Cause.** A first heartbeat says that the worker is new, and a new worker may take a removed one's name.

**Fix.** A run that is on record is not new. The controller decides that, so the log means what it meant.

**Test.** `a_late_first_heartbeat_does_not_undo_a_finished_drain` in `crates/controller/src/heartbeat.rs`.

**Cost.** None.
