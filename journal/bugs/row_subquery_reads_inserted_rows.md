# `SET (a, b) = (SELECT ...)` ran for rows that were inserted

**How it showed.** An upsert and a `MERGE` failed for a cast that stood only in their `UPDATE`. An outside comparison with PostgreSQL found it.

**Cause.** The subquery was joined to all rows.

**Fix.** It reads NULLs for the rows of other branches.

**Test.** `tests/slt/rare_cases.slt`.

**Cost.** One more join in such a statement.
