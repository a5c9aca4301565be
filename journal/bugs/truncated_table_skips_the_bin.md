# A table that one transaction truncated and dropped could not be brought back

**How it showed.** After `BEGIN; TRUNCATE t; INSERT INTO t ...; DROP TABLE t; COMMIT`, `UNDROP` found nothing. A tester of operations saw it. The table's definition and grants were lost, with the rows of that `INSERT`. The rows that `TRUNCATE` took are never kept.

**Cause.** `TRUNCATE` puts a new table in the place of the old one, and a commit keeps the tables that it has itself made out of the recycle bin.

**Fix.** A table that takes the place of one that would be kept is kept (`settle_drafts` in `writer/src/transaction.rs`).

**Test.** `test_a_table_that_one_transaction_truncates_and_drops_comes_back` in `tests/test_undrop.py`.

**Cost.** Such a table keeps its disk for a day, like any other.

**What failed.** Nothing.
