# One slow clock made a new snapshot look old

**How it showed.** An outside test of the operator's tools found it at 0.2.0. While a worker restarted, a slow clock dated a `retention` snapshot. It
was dropped seconds later.

**Cause.** Snapshots were dated by the earliest clock.

**Fix.** They are dated by the latest, and dropped by the earliest, as the recycle bin's tables are.

**Elsewhere.** Deletes were dated by the earliest too, so a clock that was `purge-after` slow took a table from automatic snapshots. From feature version 7 they are dated by the latest.
The first try then lost the table to a fast clock, since a delete that is dated ahead counted as overdue. It still begins a purge, but for a snapshot it counts from the next sound date.

**Test.** `tests/faults/test_snapshot_clocks.py`.

**Cost.** A fast clock that is not outvoted makes a snapshot stay longer, and puts a purge off by as much as it is fast.
