# `SET (a, b) = (SELECT ...)` ran for rows that were inserted

**How it showed.** An upsert and a `MERGE` failed for a cast that stood only in their `UPDATE`. An outside comparison with PostgreSQL found it.

**Cause.** The subquery was joined to all rows.

**Fix.** It is run only for the rows of its own branch.

**What failed.** It was first given NULLs for the others. A count was then 0, and a division by it failed. An outside test of the fix found that.

**Test.** `tests/slt/rare_cases.slt` and `tests/sql/test_needless_work.py`.

**Cost.** One more join in such a statement.
