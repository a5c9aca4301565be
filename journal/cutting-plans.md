# The planner cuts a tree of its own, and builds its own physical plans

## The problem

DataFusion plans for one process. Its physical plans have hash partitions that look like our buckets and are not, and
its logical plans name columns by table and name, so moving a join means renaming what is above it. Its physical
planner cannot stop at an aggregate's state, and chooses build sides again from estimates that know nothing of ours.

## What we built

DataFusion binds and optimises. Its plan is then imported into a small tree whose columns are numbered once, and which
has no aliases and no projections. Join order, exchanges and splits are decided there, and each fragment's operators are
put together directly. We first meant to hand each fragment back to DataFusion's physical planner, and dropped that on
reading it; we did not build both.

One function says whether a join is right with its inputs where they are. Each strategy is only a proposal to move
rows, which is put to that function, so a new strategy cannot bring a new wrong answer. Join order is searched with the
same function and the same costs, exhaustively up to nine relations.

## Does choosing pay?

TPC-H at SF 1 on 4 workers with 256 buckets, all 22 queries once, by EXPLAIN ANALYZE. The host was at a load of about
300, so there are no wall times. A broadcast's bytes count once.

| Strategy, wherever it is legal | Workers' CPU | Bytes sent |
|---|---|---|
| by cost | 3.97 s | 94 MB |
| broadcast | 4.35 s | 113 MB |
| shuffle | 6.79 s | 794 MB |

Before join filters reached Q17, choosing by cost lost to always broadcasting, 4.89 s to 4.39 s. With four workers a
broadcast is hard to beat. The costs are guesses, and have not been checked at 600.

## What went wrong

- **Planning could wait for ever.** VALUES and recursive queries still go through DataFusion's asynchronous planner, which
  we ran to completion in place, since it does no I/O. But it takes a tokio lock, and that yields once the calling task
  has used up its budget. Only a test that planned hundreds of queries in one task found it.
- **A column in two places.** Once a subquery's outer rows are read twice, a column's number no longer names one place in
  the tree. An operator then claimed that its rows were placed by a column that it had dropped, and a join lost rows.
  Spreads and splits now forget what an operator does not pass on.
- **A WITH query was recognised by its address,** and the binder had already copied it. `random()` was drawn once for
  each use. It is now recognised by name and content.
- **The first choice of split went by a side's total rows.** For a few claims shuffled to all customers, that cut by the
  key, which cannot spread the NULLs that make one bucket large. It now goes by the rows of the largest unit.
- **Depth.** We guarded the stack and forgot the clock: a sum of 400 terms took 15 s to bind. And 40 nested calls never
  finished parsing, because the parser reads each argument twice. Both are now bounded beforehand. A list of 1,200
  relations in FROM, flat in the text and deep in the plan, overflowed the stack until its commas were counted.

`tests/answers` found the first three. It draws the statistics at random, so that small tables reach the plans of large
ones, and runs each graph over random shares and pieces.

## Planning time

`examples/planning.rs`, median CPU time of 201 plans for 600 workers: 1.0 ms for `account_summary`, 1.1 to 2.4 ms for
the other freight queries. That includes decoding each body once, so that what no worker could run is refused by name.

## Not done

A left join whose null-extended side has one hot key cannot be cut: its preserved side may not be repeated, and its key
has one value. Aggregating below the join would help, and is not built. Estimates take filters on two tables to be
independent, so a join of this week's shipments with this week's charges is expected to give 1,800 rows from 96,000.
