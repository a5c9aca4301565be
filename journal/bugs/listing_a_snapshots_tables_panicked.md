# Listing a snapshot's tables panicked once one was purged

**Found by** a test of snapshots from outside.

**How it showed.** After any `DROP TABLE ... PURGE`, `pg_tables` under `berth.as_of` got `XX000`.

**Cause.** An erased image keeps its definition, and outlives its group, in which the table's options were looked up.

**Fix.** Such a table is listed without `replicas` and `colocate_with`.

**Test.** `test_a_snapshot_lists_its_tables_after_one_is_purged` in `tests/test_named_snapshots.py`.

**Cost.** None.
