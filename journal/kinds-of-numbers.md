# PostgreSQL's kinds of numbers, without their cost

The passes that this describes are gone. [Numerics](numeric.md) tells what took their place.

## The problem

In PostgreSQL the kind of a number decides the answer: integers divide without a fraction, a numeric's half rounds away
from zero, and a float's to even. Several of ours are of another kind, because it is cheaper or because DataFusion's is.
We knew of two wrong answers from this. Putting 350 hand-written queries to PostgreSQL 15 and to Berth showed a family:

| SQL | PostgreSQL | Berth gave | Why |
|---|---|---|---|
| `y / 10`, where a subquery has `extract(year ...) AS y` | 202.6 | 202 | our `extract` is an integer |
| `sum(CASE WHEN ... THEN 1 ELSE 0 END) / count(*)` | 0 | 0.6 | our 1 is a bigint, whose sum is a numeric |
| `CASE WHEN b THEN 1 ELSE 2.5 END / 3` | 0.33333333333333333333 | 0.33333 | until coercion a CASE has its first arm's type |
| `amount / $1` | 16 places or more | 6 places, cut off | the binder did not know the parameter's type |
| `avg(n)::int`, of 2 and 3 | 3 | 2 | our average of integers is a float |
| `round(2.5::float8)` | 2 | 3 | left so for the sake of `round(avg(n))` |

## Options

1. **Take PostgreSQL's types.** Every `GROUP BY extract(year ...)` would then group 128-bit decimals, which our own
   aggregate does not pack, and the square of a large average would overflow 38 digits. Not built.
2. **Mark columns in Arrow's field metadata** while binding. Casts pass the mark on, and it would reach physical schemas,
   which DataFusion compares. Not built.
3. **Follow the kinds through the bound plan** (`engine/src/postgres/numbers`), and change only the operations that tell
   them apart: `/`, `*`, `round`, `sum` and a cast to an integer. It runs once, after the parameters are filled in.

We chose the third. Of 9,000 random numeric expressions over subqueries, unions, groups and windows, PostgreSQL answered
most (5,546 of the last 6,000), and Berth differed on none in its first eight digits.

Workers' CPU for 3 million rows, as medians of 5 in turn on a busy host:

| | Before | After |
|---|---|---|
| Group by `extract(year ...)` | 52 ms | 48 ms |
| `sum(CASE ... 1 ELSE 0 END)` by 30 groups, now a bigint | 80 ms | 42 ms |
| `avg` of decimals by 30 groups, now rounded | 29 ms | 33 ms |
| `sum(f::numeric(12, 2))`, now by the float's sure digits | 57 ms | 89 ms |

Planning a join with aggregates took 3.0 ms before and 3.1 ms after, at the tenth percentile.

## What went wrong

We first mended `ceil(9.5)`, which overflowed its two digits, with a cast before coercion. That took a union's scale from
its first arm, and made `floor(-0.001)` 0. Random queries caught it before it was merged. A type that is read before
coercion may choose an operation, but must not become the target of a cast.

The binder fixes the types of `VALUES` and of a recursive query before this pass. The first are worked out again. The
second is refused if a type would change, since its own table has been bound with the old one.
