# The plan's tree is checked after every pass

## The problem

Two bad bugs came from passes that disagreed on a rule which was written only in a comment. A join had one column on both sides
(bugs/both_sides_of_a_join_had_one_column.md). And a borrowed join moved a role's condition below a policy, since placement had
removed the barrier (bugs/a_borrowed_join_quoted_a_hidden_row.md).

## What is checked

`tree/check.rs` walks the tree after the import, the rewrites, `coarser`, placement and borrowed joins. It skips a pass that has given
back the very same tree. It runs in every build, and a broken rule fails the query with XX000.

- Each column that is read or passed on comes from one input. A copy has the type of its original.
- Until placement, no column is anywhere on both sides of a join.
- From a guarded scan up to the filter with its policy, nothing else may fail, nor on the other side of a join there.
- Below an `Op::Guard`, no kind of operation may fail that could not when the guard was *sealed*.

## How a guard is known

| Option | Verdict |
|---|---|
| A flag on the node | `Node::new(op.clone(), inputs)` would drop it in silence |
| Keep `Op::Barrier` until lowering | Materialized WITH queries and `likely_first` use that too, so ordinary plans would change |
| An operator of its own, gone just before lowering | **Chosen.** Most passes stop at an operator that they do not name, and lowering is as it was |
| "Nothing below a guard may fail" | A policy's own `salary / 100` may |
| Seal the guard with its whole expressions | Passes rename and copy columns, so sound plans would be refused |
| Seal it with the names of its operations that may fail | **Chosen.** It misses a role's `/` below a policy that has a `/` too, so it is a net and no proof |

Whoever rewrites what is below a guard seals it anew, with `Op::guard_of`, and so vouches for what it has put there: the rewrites, `coarser`,
placement, join filters and early aggregates. A search for that name finds all the code that has to be read.

## Switches

`options/passes.rs` has the passes that only save time, and what turns each off. `tests/answers/passes.rs` plans its queries with all on and
with each off, under random statistics. A pass was taken where the two plans differ. The rows must then be the same, and every pass must
have been taken somewhere.

## Cost

All the checks together take 0.9% of planning's CPU time, by `perf` over the freight queries of `tests/plans/reuse.rs`. That is a twentieth of
the passes that they follow. A query with guards also has its seals made, and a last walk to take the guards out. Those were not timed.
