# One slow clock made a new snapshot look old

**How it showed.** An outside test of the operator's tools found it at 0.2.0. While a worker restarted, a slow clock dated a `retention` snapshot. It
was dropped seconds later.

**Cause.** Snapshots were dated by the earliest clock.

**Fix.** They are dated by the latest, and dropped by the earliest, as the recycle bin's tables are.

**What is left.** Deletes are dated by the earliest, so a clock that is `purge-after` slow can take a table from automatic snapshots.

**Test.** `tests/faults/test_snapshot_clocks.py`.

**Cost.** A fast clock that is not outvoted makes a snapshot stay longer.
