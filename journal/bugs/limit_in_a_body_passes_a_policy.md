# A LIMIT in a submitted body showed rows that a policy hides

**How it showed.** A policy had `region NOT IN (SELECT region FROM embargo)`. A plain role submitted `SELECT * FROM orders LIMIT 9999999`, and got the embargoed rows of each run whose buckets lacked the embargo's row.
An outside test of rights found it. 0.2.0 refuses that plan.

**Cause.** Such a table is refused in a body, since each run sees only a part of the other table. The check looked for a barrier above a join in the optimised tree. A limit passes below the barrier, and then none is made.

**Fix.** The check asks the policies themselves whether one that binds a reader reads a table (`RowRules::hides_by_other_rows`). No rewrite can change that.

**Elsewhere.** No other refusal looks for a barrier. That of views already went by the rules.

**Test.** `test_a_body_reads_no_table_whose_policy_has_a_subquery` in `test_policies.py`.

**Cost.** None.
