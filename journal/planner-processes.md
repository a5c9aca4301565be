# Statements are planned in child processes

## The problem

A check from outside sent twenty correlated subqueries over a table of two rows. Planning ignored the timeout, and after
four tries `SELECT 1` timed out too, while `/healthz` said ok. Another statement took a coordinator to 9.7 GB, and a `CUBE`
of 48 keys aborted it. A cancel aborted the planning task, which does nothing to a task that never yields.

[Our own doubling](subqueries.md#many-subqueries) was the first cause. But a hunt with some forty shapes of statement found
five more inside DataFusion, each set off by a few kilobytes of SQL:

| Shape | Runs out of |
|---|---|
| `BETWEEN` in the tested value of another, 40 deep | memory: 2 GiB in 2.5 s |
| `CASE` in the condition of another, 50 deep | time |
| A filter over 50 projections that each use a column twice | memory: 2 GiB in 6.9 s |
| `IN` subqueries, 50 deep | time, in DataFusion's checks of the plan |
| `CUBE` of 48 keys | one allocation |

We already refused statements by their depth and their number of relations, and all of these passed those checks. A list of
shapes would never be complete.

## Options

1. **Check a budget as planning goes.** We get control only between DataFusion's rules, and in its calls to our catalog
   and functions. Most of the cases above spend their time within one rule, on one operator. Not built.
2. **Unwind from the allocator.** That is undefined behaviour in Rust. Parking the thread there instead would free its CPU
   and never its memory. Not built.
3. **Replace the crate that guards DataFusion's stack,** which most of its recursions call, by one that also checks a
   budget. It would see neither a loop, such as a function on constants, nor one huge allocation, and an abort would still
   end the coordinator. Not built.
4. **Plan in another process.** Killing it stops any code, and gives back all its memory. An abort or an overflowing stack
   fails one statement.

We chose the fourth (`coordinator/src/planners`). Queries on the catalog go there whole, since they take the same way through
DataFusion. The budget is CPU time and resident memory as the kernel counts them, so it knows nothing of shapes.

One parse stays in the coordinator, to tell a query on the catalog from the rest. The parser backtracks: thirty `ARRAY[` around
a syntax error got no answer in 3 s, on an I/O thread. We had counted the rereading of function calls alone. Now every question
that the parser asks its dialect is a step, and the steps are bounded by the statement's length. A long statement is only skimmed.

## What it costs

A plan from the cache costs nothing more. For one that is not, we ran `EXPLAIN` of 1,500 different one-table statements, three
times in turn, and took the CPU time of the coordinator with its planners:

| ms for each statement | | | |
|---|---|---|---|
| In the coordinator (5970c6f) | 0.95 | 1.36 | 1.39 |
| In a planner | 1.63 | 2.00 | 2.17 |

The host was overloaded fourfold, and the second build had our own crates less optimised, so about 0.7 ms is an upper bound.
We have not measured the effect on a whole benchmark. An idle planner holds 7 MB, and 13 MB after a query on the catalog.

A table's statistics have a row for each bucket. So a planner is sent only the tables whose names are words of the statement,
and keeps them until they are a second old or have changed by a thousandth.

## Two lanes

With one pool, a few slow statements would hold every planner for their whole budget. So a statement gets 200 ms in the quick
lane, and then needs a turn in the slow one. If none is free it is killed, waits, and starts again: that wastes 200 ms, where
pausing it would keep its memory. A flood of slow statements could still fill the quick lane's queue, 200 ms each. So
statements of one user and about one length stand in that queue only a few at a time.

## What went wrong

The first version gave wrong answers under `always_split`, which the differential tests found at once. A program's encoding
leaves out its scans' buckets, because workers do not need them, and we had reused that encoding for the way back from the
planner. The hot buckets were then read twice.
