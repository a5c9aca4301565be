# Subqueries inside `WITH RECURSIVE` gave wrong rows

**How it showed.** `EXISTS` passed over `OFFSET` and `HAVING`, and `IN` told 2.5 from 2.50, only inside a recursive query. An outside comparison with PostgreSQL found it.

**Cause.** A recursive query had a second way to be planned. DataFusion decorrelated all its subqueries, also those that it gets wrong, and the executor
ran that plan as it stood.

**Fix.** Both terms go through Berth's planner as any query does (`crates/planner/src/distribute/recursion.rs`). Refusing the subqueries that are not simple
would have been shorter, but some of those had been right. DataFusion's rule for `LATERAL` is left out.

**Test.** `tests/slt/recursive_subqueries.slt`, and a fifth of the statements of `tests/sql/test_optional_rules.py`.

**Cost.** Workers get the same kinds of step as before. `EXPLAIN` now shows the terms. A subquery that needs a round's rows twice gets `0A000`
if those could differ between two evaluations, as after a `LIMIT`.
