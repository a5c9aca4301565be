# A late upsert revived a deleted key

**How it showed.** Under `version_by`: after a restore, and after a `COPY` that had both a key's delete and a newer upsert, once SQL
had deleted that row.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** A backup had only live rows, and none of the markers. The second case is [that of the dropped
delete](s14_feed_drops_a_delete.md).

**Fix.** A listing has its bucket's markers, as Parquet files. A restore stages them before the rows, so that they spare a row which
SQL inserted with a lower version. Listings of format 1 are not reused, though their sealed files are.

**Test.** `test_a_restored_table_keeps_late_upserts_out` in `tests/test_restore.py`.

**Cost.** After `FINISH UPGRADE` backups are of format 2, which earlier builds refuse. Their own backups have no markers to give. Calls
74 and 75 replace 70 and 71, so that a worker of an earlier build takes no part in a backup. While there is such a worker, a table with
markers cannot be restored.
