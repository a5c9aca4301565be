# The catalog kept the values of erased rows (K19)

**How it showed.** An outside test of rights found a deleted phone number in a backup from after the `VACUUM`. The catalog's file also had every number of a row that had been committed alone.

**Cause.** A column's range only grew. Each commit's entry has the ranges of its rows, and a quiet cluster trims its log only after thousands of entries.

**Fix.** The voter that builds a purge's seal also measures it, from its zones, and by reading its floats. The catalog joins those ranges with the ranges of all commits since the purge began,
and takes the result when the last seal is published. If a seal was not measured, or lost commits were adopted meanwhile, the old ranges stay: expiry goes by them, so they must hold every live row.

Two checkpoints follow, 15 s apart, which trim the log. The keepers then get a checkpoint too. An embedded catalog is copied to a new file, since redb's free pages keep their bytes.

**What failed.** The first fix rounded the ends outwards, which left dates and small numbers as they were.

**Elsewhere.** One `NaN` or infinity made a commit forget the range of the finite values beside it. The log is also trimmed when a replaced table or a snapshot goes that had outlasted a purge.

**What is left.** etcd's write-ahead log and free pages keep deleted entries until etcd reuses them. [The rest](../erasing-the-catalog.md) was erased later.

**Test.** `tests/test_erased_values.py`, `crates/catalog/tests/purges.rs`. In `tests/test_open_secrets.py`, `test_etcds_files_lose_the_values_of_a_purged_row` is expected to fail.

**Cost.** One replica of each bucket reads its directories and its columns of floats in each purge. That was not timed. It needs feature version 7, and a table that was purged before needs a `VACUUM`.
