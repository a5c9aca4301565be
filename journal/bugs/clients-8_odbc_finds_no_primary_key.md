# psqlODBC found no primary key

**How it showed.** `SQLPrimaryKeys` gave no row, and psql's `\d` of an index no column. An outside test of clients found it at c10d57bf.

**Cause.** `pg_attribute` had no rows for indexes.

**Fix.** It lists them.

**What is left.** `pg_index.indkey` is still announced as `text`, which is thought to be why `SQLStatistics` gives too many columns.

**Test.** `tests/test_session_and_catalog.py`.

**Cost.** None.
