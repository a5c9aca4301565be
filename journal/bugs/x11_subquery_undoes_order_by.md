# A subquery in an expression undid ORDER BY ... LIMIT

**How it showed.** `SELECT DISTINCT ON (k) k, (SELECT ...) FROM a ORDER BY k DESC, id LIMIT 10` came back unsorted, and a LIMIT above such a subquery
picked other rows.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** The subquery becomes a join. The planner sorted again after it only if the sort below had no limit, and the optimiser pushes limits into
sorts.

**Fix.** After the join of a subquery, the rows are sorted again in either case. A sort with a limit stays below as well. A join that was written
keeps no order, as before.

**Test.** `tests/slt/distributed/order_and_limits.slt`.

**Cost.** One more sort, of no more rows than the limit.

**What failed.** The first fix knew a subquery's join by its kind, and missed the inner and left joins that DataFusion makes of a simple aggregate in a `WHERE`.
