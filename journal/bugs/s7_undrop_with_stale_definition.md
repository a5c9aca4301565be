# A late UNDROP put an old definition over newer rows

**How it showed.** Between an `UNDROP` and its `COMMIT`, another session brought the table back, widened a column, wrote and
dropped it. A `BIGINT` was then read as its low 32 bits.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** The edit carries the definition that it saw, and was applied to whatever lay in the bin under that id. `PURGE` went by
id alone too.

**Fix.** Both have the [premise](t1_ddl_loses_concurrent_writes.md) that the table is in the bin by the same drop. The
transaction's own reads fail too if the columns have changed.

**Test.** `tests/test_ddl_conflicts.py`: `test_the_bin_gives_up_no_table_that_has_changed_since`.

**Cost.** None.
