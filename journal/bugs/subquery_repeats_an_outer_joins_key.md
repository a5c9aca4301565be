# A subquery that repeats an outer join's key is refused

**How it showed.** `LEFT JOIN b ON a.n = b.n + 1 AND EXISTS (... b.n + 1)` got `0A000`. So did keys of `jsonb` and intervals. 0.2.0 was right.
An outside test of the fixes found it.

**Cause.** Not the key. A subquery that may fail is given NULLs for the rows that earlier tests drop. Those tests read both sides, and so the subquery then did too.

**Fix.** In an outer join, only the tests of a subquery's own side guard it (`sql/src/rewrite/unreached.rs`). Each subquery of one condition is now joined to its own side.

**What is left.** Such a subquery runs for rows of its side that join nothing, and can fail for them.

**Test.** `tests/slt/distributed/outer_join_subqueries.slt`.

**Cost.** None.
