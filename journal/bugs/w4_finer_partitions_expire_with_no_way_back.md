# Finer partitions expired rows with no way back

**How it showed.** An outside test of writes found it at 0.2.0. Going from years to days deleted 284 of 300 rows with no snapshot, and a restore lost
them again. Another test found that a restore could shorten `13 months` to `365 days`.

**Cause.** One function said whether a retention may be shorter. It left the interval out, and a restore took its doubt for certainty.

**Fix.** The interval counts for the snapshot. A restore compares what the two definitions keep today, and takes back only what keeps more.

**Test.** `tests/test_named_snapshots.py`. A test in `partitioning.rs` tries all pairs of 24 definitions on every day of a year.

**Cost.** None.
