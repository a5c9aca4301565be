# Rows came back that failed their own WHERE

**How it showed.** `SELECT * FROM (SELECT (SELECT status ... ORDER BY day DESC LIMIT 1) status ...) q WHERE status = 'open'` gave `done` rows, where days were tied.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Every hidden subquery was declared stable. So filters took copies of it through projections, into the arms of unions and across joins, and each copy was
evaluated by itself.

**Fix.** `once/mod.rs` has the one notion of what may differ. Such a subquery is shared if it is uncorrelated, so that its copies are harmless. Otherwise its
call is declared volatile, and `rules/volatile.rs` lets no rule copy it. The planner fails a plan in which two operators evaluate one such call or draw.

**Test.** `tests/sql/test_evaluated_once.py`.

**Cost.** A filter on such a correlated subquery no longer moves below a projection, a grouping or a union. An uncorrelated one that is copied takes one more exchange.
