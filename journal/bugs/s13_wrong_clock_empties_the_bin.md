# One wrong clock emptied the recycle bin

**How it showed.** A coordinator ran for ten seconds with its clock two days fast, and `UNDROP` gave `42P01`. A slow clock did the same to the tables
that it dropped, a fast one put off the purge of the rows that it deleted, and one slow worker stopped a table's expiry.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Drops and deletes were dated by one clock, and judged by another one. Expiry asked several, but took the earliest of all.

**Fix.** All of these go by `writer/src/clock.rs`: the median of the coordinator's clock and the workers', carried on by the monotonic clock. With
fewer than four clocks none is outvoted, and it deletes by the earliest and dates drops by the latest. A drop is dated as it commits. Deletes
whose date lies ahead are purged at once.

**Test.** `faults/test_wrong_clocks.py` runs nodes with shifted clocks.

**Cost.** Each coordinator asks each worker for the time twice in 5 s. With one or two workers, a wrong clock can still delay what it cannot hasten.
