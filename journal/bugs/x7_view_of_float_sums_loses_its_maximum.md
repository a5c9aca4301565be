# A view of float sums did not have its own maximum

**How it showed.** `SELECT ... FROM totals WHERE total = (SELECT max(total) FROM totals)` found no row in up to 37% of runs on a busy cluster.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Each use of a view was planned by itself, and added in its own order.

**Fix.** Every use of a view is under one made-up alias, as those of a WITH query are (`suffix::Named`), and both are known by that alias alone. A view that may
differ is shared, unless it is volatile: PostgreSQL draws for each use.

**Test.** `tests/sql/test_evaluated_once.py`.

**Cost.** A view that is read twice and has a float sum, a window or a LIMIT takes in only [what all its uses allow](shared_view_computes_what_nobody_reads.md). A submitted body that reads such a view twice is refused, as for a WITH query.
