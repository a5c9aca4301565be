# A percentile in a subquery ran out of memory or time

**How it showed.** Over 60,000 rows, `WHERE price > (SELECT percentile_cont(0.5) ... WHERE lane = outer.lane)` got `53200`. So did, or else timed out, a query with an uncorrelated percentile below a correlated `LIMIT 1`.

**Cause.** A percentile is a function of `array_agg`. In the first, it was computed after the join, so each outer row got its group's array and sorted it. In the second, the outer rows were shared with the
subquery's domain, and a shared tree sends all its columns: the spent array too, once for each row.

**Fix.** `group_by_keys` takes percentiles and modes before the join. An array that a select list does not pass on is dropped there.

**Test.** `tests/slt/percentiles_in_subqueries.slt`.

**Cost.** A percentile is also taken for groups that no outer row asks for.
