# An error of a borrowed join quoted a value of a hidden row

**Found by** a reproduction from outside, after reading the guard.

**How it showed.** A role joined a table under a policy to a co-located table of its own that had every possible salary, with a
condition on its own table that fails. The error quoted just the salary of the hidden row.

**Cause.** Placement removed the barriers, and borrowed joins are chosen afterwards. So `sunk` moved the lender's conditions below
a policy's join. And the wide form merged the lowest filters of all sides, one side's conditions beside the other's policy.
In both, a condition saw only the rows that have a partner, hidden or not.

**Fix.** Guards stay in the tree until every pass has run (journal/checked-trees.md). A lender passes one only if nothing in it can
fail. The wide form tests what cannot fail, then the one guard that can, and then the rest. Two sides with guards that can fail are
joined in the ordinary way, since a role may write policies for its own tables. A join filter, whose small side the executor may
narrow by the other side's keys, keeps to the same rule. So does an early sum of floats, which had rested on statistics.

**Not chosen.** No borrowed joins wherever rows are hidden: that slows a tenant's ordinary joins, and leaves the next pass as blind.

**Test.** `tests/test_hidden_twins.py`, and the unit tests of `tree/check.rs`.

**Cost.** A lender with a condition or a computation that may fail no longer lends below a policy's join or a view's.
