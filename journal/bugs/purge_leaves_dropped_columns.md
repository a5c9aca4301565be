# No purge erased a dropped column (K19)

**How it showed.** The manual admitted it. After `ALTER TABLE ... DROP` and `VACUUM`, the disks and each new backup had the values.

**Cause.** A purge rewrites only files with deleted rows, and keeps all their columns.

**Fix.** A `VACUUM` that names the table first copies it, as a change of layout does, if the summary of a dropped column has any value. Notices name what is left: snapshots, a failed copy, or a table that was not named.

**What else was weighed.** A seal could write NULLs, with no conflict. But it makes no new head, so older queries and snapshots read its files too. Those can be waited for. A catalog that goes back after a loss cannot, and would show the column empty.

**What failed.** A copy with the same layout passed for a `TRUNCATE`, so even a small feed got `40001`. And an outside test found that `CANCEL QUERY` of the copy became a notice, so that the purge went on (`tests/faults/test_cancelled_copies.py`).

**Its default.** The catalog also kept the default that a dropped column was added with, since older rows and tombstones are read with it. A copy has no such rows, so its definition lacks the default,
and `VACUUM` makes a copy for that too. A materialized view keeps its table's definition, and loses the default in the same commit. The test for a copy had to allow for this, or a feed would get `40001` at the switch.

**Test.** `tests/test_erased_values.py`.

**Cost.** One copy of the table for each drop, and `40001` for transactions that its switch overtakes. So a bare `VACUUM` makes none. From feature version 7, checkpoints note which tables are copies.
