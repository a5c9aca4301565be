# A subquery got the plan of an earlier one

**Found by** a reproduction from outside, after reading the planner's memo tables.

**How it showed.** Two subqueries that each work alone failed together, with XX000 or a false 42703. Each had `string_agg`s in two
orders over a LIMIT, or symmetric sums over an `unnest`.

**Cause.** Placement and the rewrites noted each shared tree by its address, and did not keep the tree. Some are made on the way and
freed, and the next got the same address.

**Fix.** One `Memo` type, which keeps its keys alive, in the rewrites, placement, recursion, borrowed joins and the matching of views.
Three tables go by addresses without it. Those of `coarser.rs` and `apart.rs` have only nodes of the tree that they were lent, and
decorrelation's has only trees that its `Correlated` keeps. The other tables are keyed by values.

**Test.** `test_no_subquery_gets_the_plan_of_an_earlier_one`, in `tests/sql/test_rewrites.py`.

**Cost.** Those trees are freed at the end of the pass.
