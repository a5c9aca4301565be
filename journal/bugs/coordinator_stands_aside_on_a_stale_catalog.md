# A coordinator that was ready stood aside

**How it showed.** A rolling upgrade failed a statement on another machine. An upgraded coordinator was healthy, and a moment later sent its clients away.

**Cause.** Its first look at the workers' builds began before it had the newest catalog, and ended after it had said that it was ready.

**Fix.** A look at a stale catalog decides nothing (1de1fa91).

**Test.** `test_an_upgraded_coordinator_that_is_ready_stays_so` in `tests/faults/test_upgrade.py`, which pauses workers to force that order.
