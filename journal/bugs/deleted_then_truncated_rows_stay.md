# Deleted rows stayed on the disks if their table was truncated before its purge

**How it showed.** After `DELETE`, `TRUNCATE` and `VACUUM`, the row's text was in every worker's packs 200 s later. A table that was
reloaded more often than `purge-after` never had a purge. A tester of operations found it.

**Cause.** `TRUNCATE` gives the table a new id. The old one, which owed the purge, was dropped, and workers sweep what is left of a dropped
table only if it has had a purge.

**Fix.** The desired state counts one purge for a truncated table that owed one, so workers sweep it once it is gone. Handing the debt on to
the new table would have changed what the catalog's log means to different builds.

**Test.** `test_deleted_rows_leave_though_their_table_is_truncated_before_its_purge` in `tests/test_keys.py`. Its first draft passed
without the fix: a worker also sweeps after its start, and rewrites a pack that is mostly garbage.

**Cost.** Truncating a table that has had deletes or upserts has the packs rewritten that hold rows of any dropped table.
