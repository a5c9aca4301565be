# A subquery divided by a count of 0 for rows that did not reach it

**How it showed.** `CASE WHEN d > 1 THEN (SELECT 100 / count(*) ... WHERE p.d < o.d) END` got `22012`. An outside test of an earlier fix found it.

**Cause.** Rows that choose another arm give the subquery NULLs. It then finds no rows, but an aggregate still has one.

**Fix.** What may fail above the aggregate depends on one more argument, which is NULL for those rows. Conditions below stay as they are, so they are still a join's keys.

At first the search for that row stopped at a `LIMIT` or a `DISTINCT`, as another outside test found. It now goes through those, and through sorts, windows, unions, joins and other aggregates.

**Test.** `tests/slt/distributed/unreached_totals.slt`.

**Cost.** None that showed in one run over a million rows.
