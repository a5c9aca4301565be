# One role's views failed everybody's aggregates

**How it showed.** Beside 16 views that were slow to bind, the admin's `count(*)` of their table got `54001` each time.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Every aggregate bound the SQL of all its table's views, within its own budget.

**Fix.** A planner is given each view's rollup ready made (`planner/src/views/encoding.rs`). Views are compiled in the background,
in one slot of each pool at most, with owners taking turns. A query tries those that it does not name for 100 ms of CPU time at
most, the cheapest first, and skips one whose trial took longer than is left. A plan that passes a limit is made again without
views.

**Test.** `tests/test_views_harm_nobody.py`: `test_views_that_are_slow_to_bind_do_not_fail_other_queries`.

**Cost.** A query waits up to 250 ms for a view that its coordinator has only just seen, and then goes without it. A query that is
too complex by itself, on a table that has views, is planned twice before it fails.
