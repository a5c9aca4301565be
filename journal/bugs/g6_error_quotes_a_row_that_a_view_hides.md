# An error quoted a row that a view hides

**How it showed.** A view left out the board by `NOT IN`. Its reader's `WHERE code::int > 0` quoted the board's `zebra`.
It was a known limit, and an outside test showed it at c10d57bf.

**Cause.** Both optimisers move a reader's conditions into a view.

**Fix.** A view is *opaque* to a role that may not read all of its tables, and does not own it. Such a view, plain or materialized, gets the barrier that policies have, unless it leaves no row out. An option would have left every existing view open, so `security_barrier` is accepted and changes nothing.
DataFusion moves nothing past a barrier. So the planner sinks conditions that cannot fail through joins, aggregates, windows and unions itself, and scans still skip buckets.

**Elsewhere.** `EXPLAIN ANALYZE` counted the hidden rows that passed a comparison, and so did the console. They now show such a reader only the operators.

**Test.** `tests/test_opaque_views.py` sends about 45 statements to 8 views in two worlds that differ only in hidden rows, and compares sunk conditions with an admin's answers.

**Cost.** For such a reader, a view's join comes before the query's own joins and aggregates, so no rollup answers those. Not measured. Its plans are kept for each user. Owners, admins and readers of the tables lose nothing.
