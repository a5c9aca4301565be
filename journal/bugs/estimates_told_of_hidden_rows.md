# EXPLAIN, and the layout of a new table, told of hidden values

**Found by** reproductions from outside, after reading who uses the estimates.

**How it showed.** The `top K` of two EXPLAINs gave the greatest salary that a view hides, to 0.2%. The buckets of an empty
`CREATE TEMP TABLE AS` gave it to 0.1%, under a policy too. And EXPLAIN ANALYZE said that a claim of locality held, to a role with no
grant on the bucket key.

**Cause.** Estimates count hidden rows. EXPLAIN hid them by cutting a suffix off each line, and K is in the middle. The coordinator
handed its estimate to the session, which sized the table by it.

**Fix.** Such a reader's EXPLAIN is made of the logical plan (`planner/src/as_written.rs`), which no statistics have touched. Its
lines are `Operator`s, which have no place for a number. The history's kept plans use the same, and no longer parse the outline.
A new table gets no estimate where rows are hidden, and its rows always go through the workers: only those give a receipt, so the
choice could show in the table's key. A claim is doubted for a role that may not read all the columns that decide it.

**Not chosen.** The real plan's operators without their details. Whether a join is a broadcast, which side it builds on, and whether
there is a `top` at all change just where a condition passes the greatest hidden value, so twenty tries would still find that.

**Test.** `tests/test_hidden_twins.py`.

**Cost.** The reader of a view that hides rows sees no fragments or strategies. A large table that such a role makes is copied once
more, to get its buckets, and a small one takes two more stages.

**A way round, found by an independent reading of the fix.** `EXPLAIN (FORMAT plan)` was refused under policies, but not under a view that hides rows. The join of the exported plan
flipped at a constant, which gave 731,460 for a hidden 731,337. It is now refused wherever rows are hidden (`test_no_plan_that_the_statistics_chose_is_exported`). That role could not have submitted the plan anyway.
