# An outer query's aggregate was computed in the inner one

**How it showed.** `SELECT (SELECT max((SELECT o.x))) FROM o` gave each `x`, where PostgreSQL gives the greatest.

**Who found it.** A tester.

**Cause.** Such aggregates are refused, but the check did not look into their subqueries.

**Fix.** It does (`has_call_of_outer_query` in `sql/src/rewrite/subquery.rs`), so this gets `0A000` too.

**Test.** The last two queries of `tests/slt/subqueries.slt`.

**Cost.** None.
