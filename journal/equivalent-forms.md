# Equivalent forms of one query

## The problem

`bench/run forms` asks each question in the forms that tools and people use. In the release before, 52 of its 134 forms that ran took over three times the CPU of their cheapest equivalent, and the worst 469 times.

## Where the rules go

Only constant rows are inlined in DataFusion's optimiser, since its simplifier has to run afterwards. The rest works on the planner's tree, after views are matched:
it needs keys and estimates, and a view's stored rollup must not change because a new rule reads its definition otherwise.

CPU in ms for 6 million sales, in one build with these rules on and off:

| Form | Off | On |
|---|---|---|
| `row_number() OVER (ORDER BY ...) <= n` | 2,128 | 4 |
| A top N over a `LEFT JOIN`; with a scalar subquery | 102; 287 | 5; 8 |
| `DISTINCT ON`, or the first rank of each key | 850 | 194 |
| `(t + INTERVAL '1 day')::date = ...`; `to_char`; year and month | 918; 22; 26 | 0.4; 1.9; 0.6 |
| Unread dimensions, by `LEFT JOIN` | 39 | 1.7 |
| `IS TRUE`; `CASE ... = 1`; a key as text | 44; 17; 16 | 1.7; 0.5; 1.4 |
| A total with one `FILTER` on every call | 37 | 2.1 |
| Sums of sums | 28 | 1.8 |
| A join on `a = b OR` both NULL | 563 | 66 |
| `strpos(...) > 0` | 825 | 73 |
| All 135 forms | 10,822 | 4,105 |

The 427 different tiles of 100 Monday pages, without the symmetric ones, went from 1,619 to 1,460 ms. TPC-H and TPC-DS at scale 1 changed by less than the noise.

## Functions of time

Inverting each function would take a rule for every pair of function and comparison. Trying every day between the column's least and greatest value would rest an answer on statistics.
Instead the planner knows only which functions are monotonic, and searches for the microsecond at which the condition's answer changes, with the executor's own code.
Two traps: adding a month is not monotonic within the last days of January, and `to_char` prints 2025 BC as it does AD 2025. Rows outside the years 1 to 9999 get scans of their own.

## What failed

- An outer join that became an inner one let a later pass move `100 / sum(x)` below it, where it divided by zero for a group that nobody asked for. Such a filter is now held above.
- A sum of counts was made NULL wherever the count was 0, which is right only for `count(*)`. And a cast to a narrower decimal passed for safe, because its result has under 38 digits.
  The random queries found neither: their groups were too large to be all NULL, and they had no such cast.
- Merging every aggregate of an aggregate doubled TPC-DS 36, whose three uses of a `WITH` query had shared one fragment. Now only a grouping that hardly shrinks its rows is merged away.

## What is left

The first row of each key reads the table twice, and would be cheaper as an operator. An `OR` of searches in two tables is tested after their join.
Text still travels through a shuffle of two large tables, for rows that the join then drops.
