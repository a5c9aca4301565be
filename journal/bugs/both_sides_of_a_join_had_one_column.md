# A correlated subquery over a join counted other outer rows' matches

**How it showed.** `SELECT (SELECT count(*) FROM items i JOIN sales s USING (item) WHERE i.item < z.x) FROM z` gave 225000, 375000 and 450000 for
75000, 150000 and 225000. It took an outer column on both sides of the join, and 300,000 facts or a materialized view that matched. So did a grouped
table of 10,000 groups in the join. As a policy it showed hidden rows, and in a DELETE it removed too many. 0.2.1 has the first two.

**Cause.** Decorrelation joins the domain into both sides, with the same column numbers, and one side then renames its arguments. A rewrite that
wrote that renaming out (`Region::along`), or built it again (`across_join`), left the join comparing a column with itself.

**Fix.** `tree/apart.rs` gives new numbers to whatever both sides of a join have anywhere within them, after the import and after each rewrite.
So it also covers the other places that read one tree twice: the marks of partners, `side_by_side` and first ranks. `Node::new` asserts that a join
compares no column of both its sides, so another such mistake would be an error and no wrong answer.

**Not chosen.** To decline in each rewrite mended one of the two, and every later rewrite would have had to know. To number each use of the domain as
it is made would have to tell a tree's own columns from outer ones, which in nested subqueries may have the same number.

**Test.** `tests/sql/test_correlated.py`, and the correlated join of many groups in `test_rewrites.py`.
Of one seed's random correlated aggregates over joins and views, 32 of 2,427 differed from PostgreSQL before, and none of 4,027 after.

**Cost.** One more walk of the tree, and one of each rewritten part. Only what has a column twice is copied.

## What it cost the planner

A statement with 100 correlated subqueries then took 2.5 times the CPU to plan, and passed the 256 MiB that a small coordinator allows. Each rewrite walks all below it again, and the walk joined ordered sets at every node. As bits, that is 1.3 to 1.7 times.
The memory was the nodes' estimates, each with every column that had ever been below it. Giving back their spare room was not enough. They now forget dropped columns beyond 256, and the statement fits in 212 MiB, which it had not done before either.
