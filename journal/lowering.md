# From the bound tree to DataFusion's plan

## The problem

The binder gives every expression its SQL type, but the optimiser, the planner and the executor all read DataFusion's
logical plan. Something had to make one of the other without losing what they match: pruning wants `column op literal`,
rollups want certain aggregates, and DataFusion turns only certain subqueries into joins. Before, `SqlToRel` made the
plan, and about thirty passes on both sides of it corrected its names and its types.

## Options

1. **Print SQL with every cast written, and give that to `SqlToRel`.** The least code, but it keeps every trap of that
   binder's scopes and names, which is what `resolve` and `repair` were. Not built.
2. **Go straight to the planner's own tree.** That loses DataFusion's simplifier, its pushing of filters and its pruning of
   columns, and Substrait would still need the old way in. Not built.
3. **Build the logical plan's nodes ourselves,** and keep the rewrites and the optimiser behind them. Chosen.

Nodes are made by their `try_new`, and not by `LogicalPlanBuilder`, which normalises names, adds keys that it believes to
follow from others, and looks for missing sort columns. A SELECT is lowered in one pass. An aggregate, a window or a
set-returning call is noted where it is met and leaves a column behind, and the operators are stacked afterwards.

Each lowered value carries its Arrow type, so nothing asks DataFusion for a type while an expression is built. Each
projection then checks DataFusion's type against the claim, and `planner/tests/answers` holds that its coercion changes none.

## Names

The design said `c17`. But EXPLAIN takes its labels from the plan, and an aggregate that is written twice is shared only
if its two plans are equal, which unique numbers would never be. So a name is the user's with a hidden suffix, and the
suffix counts only what is in sight: it starts again in each subquery and view. Two wrong guesses came of that:

- **Names of an inner query leak.** Behind an alias they keep their field names, and DataFusion refuses `t.a` beside a
  bare `a`. Most DML with RETURNING failed so. Now every output of a projection has a table, and the user's plain name.
- **DataFusion compares two scans by their names, and not by what they read.** `generate_series(1, 10)` and
  `generate_series(1, 20)` in two subqueries were one, and the second gave 10. Two tables under one alias would have been
  too. A scan is now named after its table, and any other source has a number of its own.

An aggregate keeps the name that DataFusion gives it unless that is taken, since its rules know no call under an alias.

## Volatile values

Lowerings write their arguments more than once, as `x > ALL (...)` does. Labelling each volatile *argument* would make it a
column, which is computed before a CASE chooses, so `CASE WHEN n <> 0 THEN abs(random() / n) END` would fail. Instead each
volatile *call* gets a label as it is lowered, and all copies with one label are one draw. Copies that the binder makes of
a row's fields were missed by that: `(floor(random() * 2), 1) <= (1, 1)` held for 15,001 of 20,000 rows. Those fields are
now marked before they are copied.

## Subqueries and the rows that nobody asks for

A subquery runs as a join, so it was computed for rows that PostgreSQL never comes to, and failed on them. There were three ways:

| Which rows | Example | Now |
|---|---|---|
| outer rows that chose another arm | `CASE WHEN n <> 0 THEN (SELECT max(v / n) ...) END` | its arguments are NULL for those rows |
| groups that no outer row has | `3 > (SELECT 100 / sum(v) ... WHERE k = o.k)` | it is hidden from DataFusion, and the quotient is taken after the join |
| its own rows that no outer row matches | `(SELECT sum(100 / v) ... WHERE k = o.k)` | it is joined to the outer values first |

Each costs something: a guarded key is no longer co-located, and the last reads the outer rows twice. So they apply only
where the subquery divides by what is no constant, takes a root or a logarithm, or reads text as another type. The first also applies where any function is called on an outer value. A subquery
that names no outer column has no argument to withhold, and still runs even if no row reaches it.

`(SELECT constant)` is lowered as its value, which is how Looker writes a relative date. Scans then skip by it.

## What the plans lost at first

We compared the EXPLAINs of 235 queries of TPC-H, TPC-DS and the two workloads with those of the release before. No scan
lost its pruning or its view. Six queries had other joins, for two reasons, both of `avg`:

- An exact average is now a sum by a count, and a count is not NULL over no rows, so its subquery was no longer among the
  simple ones. The optimiser then copied the call across a join's key, and TPC-H 17 took 6.2 times the CPU. The list of
  simple shapes now asks whether the *value* is NULL over no rows and cannot fail.
- It is compared by `canonical(...)`, which DataFusion did not know to give NULL for NULL, so the left join stayed one.
  Those kernels and checked arithmetic now say that they are strict. TPC-DS 6 gained an inner join by it.

Then the workloads' plans were the same as before, line for line. We timed both builds in turn on a very busy host, and took
the least of five runs for planning and of nine for the workers' CPU. TPC-H and TPC-DS were at scale 0.1.

| CPU, new over old | TPC-H | TPC-DS | freight | history |
|---|---|---|---|---|
| planning | 0.90 | 0.89 | 0.94 | 0.86 |
| running | 1.05 | 1.05 | 1.09 | 1.06 |

Queries with equal plans differed by up to 1.5 times there, so the second line shows no more than that nothing large was lost.
Three queries were slower in each of three runs, and their plans say why: TPC-DS 39 (1.6 to 1.8 times; a standard deviation is now
exact), 75 (1.4 to 1.9; `coalesce(amount, 0.0)` has two scales, so a UNION groups by canonical numerics) and 66 (1.2 to 1.7; the same
of a CASE). That was before numerics were chosen and summed in fewer passes.

## Two more that were found on the way

**A RANGE's offset must have exactly its key's type.** DataFusion converts an offset only if it is text, as its own binder
leaves it. Given a decimal of another scale, it takes the failed subtraction for the edge of the partition, with no error:
`RANGE 0.25 PRECEDING` counted every earlier row.

**`b.day = a.day - back.n` ran as a nested loop.** The search for a join order crossed `a` with `back` only as a last resort,
and then costed the equality as a test of every pair, so all orders looked alike. An equality whose sides are of separate
relations now counts as a key, and the relations of one side may be crossed. With 40,000 rows it had not ended after 15 s.
