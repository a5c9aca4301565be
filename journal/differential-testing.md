# Finding wrong answers

## The problem

Berth promises the rows that one node would give. We expected to break that where we had written the most: a bucket
pruned on one side of an outer join, a piece that repeats a preserved row, a race counted twice. The known bugs of other
schedulers are all of that kind. Hand-written cases only cover what their author has thought of, so we also generate
queries, and compare a real cluster with DuckDB.

## How the queries are made

- Each seed makes seven small tables with random keys, bucket counts, replicas and groups, and 100 queries. A query gets
  random overrides, since small data would otherwise never be cut, relayed or raced.
- Answers are determined by construction: a LIMIT orders by every column, floats are quarters so that their sums are
  exact, and only one window in a SELECT may tell equal rows apart. As a check, 3,000 queries ran twice in DuckDB, once
  with the rows reversed and the optimiser off. None differed.
- A query's random choices are kept as a tree, which the shrinker prunes, so every smaller query is still valid. With
  that, the 52 failures among the first 1,000 queries could be sorted by eye into five causes.

## What it found

Our guess was wrong. TPC-H and TPC-DS passed on their first run, and **no failure of a random query was caused by
distribution**. Every wrong answer came from DataFusion's binder, optimiser or beliefs about order, or from how we used them:

| Wrong answer | What we do |
|---|---|
| `HAVING` on no column moved below an aggregate of all rows, which then gave its row anyway | keep the rule off such filters |
| `IS NOT DISTINCT FROM` became a flag of a join, which leaked to its neighbours | leave it a condition; our planner makes the key |
| A key such as `a.k = b.x + c.y` was dropped when joins were rearranged | skip that rule on such plans |
| After a join with a grouped subquery, keys of sorts and groups were dropped or added | forget all functional dependencies |
| Two IN lists were intersected as sets, NULLs or not (found by reading the rule) | hide one from the simplifier |
| `CAST(x AS t)` has the name of `x`, which merged two keys of a ROLLUP | bind casts under names of their own |
| EXISTS over a join took two correlated columns of one name for the same | decorrelate it ourselves |
| A projection took a count for a grouping's unique key, and a sort that began with it was skipped | hide its input's order from every sort |
| In a subquery, a USING column or an ORDER BY name bound to the outer query | write the name out |

The first generator gave 6 wrong answers in 6,000 queries, and none in 10,000 once those were fixed. Each time that we
widened it (deeper nesting, USING, LATERAL, more functions), it found more. So a clean run says much about what the
generator makes, and little about the rest of SQL: [dashboard SQL](dashboard-sql.md) tells what was there. Nor does it
say all about the generator: 33,000 queries from new seeds gave 3 wrong answers. They were the skipped sort, a list that
our guard did not see behind `<> false`, and an alias in ORDER BY that bound to the outer query.

## Other values, other sizes, another reference

The tables had only tame values and few rows, and no query had a parameter. So we added NaN, -0, the ends of each type,
long strings, many commits and prepared statements, and a mode with up to 200,000 rows and little memory. We expected that
to break our own operators, and it did not. We also put about 50,000 throw-away random expressions, windows and
comparisons to PostgreSQL 15, which can judge what DuckDB reads otherwise.

| Found by | What was wrong | What we do |
|---|---|---|
| PostgreSQL, extreme values | A moving frame subtracted the floats that left it, so one NaN or 1e20 spoilt all later rows | never subtract: two stacks for sums, and compute the rest anew |
| extreme values | The sum of two infinities was a NaN that sorted first. `nullif` told -0 from 0 | make them alike |
| PostgreSQL | `ANY` passed over an array's NULLs | write it as a list, or as `NOT ALL` |
| PostgreSQL | A `CASE` in an `IN` list was taken for a constant | compare with it apart |
| PostgreSQL | A `RANGE` past the end of a `SMALLINT` took in the NULLs, and one over dates dropped its hours | widen the key |
| PostgreSQL | `count(t.*)` over an outer join was `count(*)`. A recursive query rounded in every round | refuse them |
| PostgreSQL | [Division and rounding](kinds-of-numbers.md) | |
| little memory | Grouping sets that spilled in one phase failed | always run two |
| many rows | A correlated subquery filtered the product of its rows and all outer values | join on the filter |
| parameters | A parameter in a key of `ROLLUP` failed | name the keys first |

## Queries that we did not write, and layouts that we did

The generator had gone quiet, so we looked five more ways, with PostgreSQL 15 as the judge of all but the third:

| Way | How many | Wrong answers |
|---|---|---|
| Hand-written forms with alternatives, on five tables in four layouts, with random overrides, and again as exported plans | about 3,300 queries | most of those below |
| The queries of PostgreSQL's own regression suite, on bucketed copies of its tables | about 3,900, many of them refused | several of those below, and oddities that we left, such as `var_pop` of one NaN |
| Skewed tables of up to 4 million rows, against DuckDB, for the plans that only statistics choose | 217 | none, and one query that never ended |
| Random submitted plans: hash, `buckets_of` and broadcast between keys of mixed types, with splits | 1,362 answered | none |
| Each type of parameter in each of 60 places, as text and in binary | about 600 | the last one below |

Again **none was caused by distribution**.

| What was wrong | What we do |
|---|---|
| `SELECT * FROM (... ORDER BY x) t LIMIT 10` gave any ten rows, and `array_agg` or `row_number() OVER ()` over it any order | keep the sort where it can show |
| `DISTINCT ON (1)` took the position for a constant, and gave one row | write it out |
| `'{a,b}'::text[]` had one item. `array_remove` and `array_replace` changed the first match only, and gave NULL for a NULL | our own |
| An array cast to text, or its timestamps in `array_to_string`, looked like Arrow's | print them ourselves |
| `'2026-01-05 23:00-05'::date` was the 6th, an offset in a text column moved a plain timestamp, and `'90'::interval` was months | repair the text first |
| `INTERSECT` and `EXCEPT` kept the left side's type, so a later division truncated | widen that side |
| `NOT IN` believed that a scalar subquery of a count could not be NULL, though it may have no row | believe no `NOT NULL` in such a statement |
| `(SELECT max(o.v))` was taken for the subquery's aggregate | refuse it |
| `coalesce` drew a random value twice, `lag(x, NULL)` was `x`, and `::char` cut nothing | mend each |
| An exported plan was read back otherwise: `\1` in `regexp_replace` was translated twice, and `sum(extract(...)::int) OVER () / 2` had a fraction | translate at run time; write the casts |
| The plan cache took a `timestamp` parameter and a `timestamptz` of the same digits for one, since DataFusion's values are equal | the types are in the key |

The first is no breach of the standard, which is why DataFusion drops such a sort and our generator never asked. But it is what
a BI tool makes of every sorted query. Keeping every inner sort would have gathered each such subquery to one worker, so
we keep one only under the top, a LIMIT, or a call that takes rows as they come. An aggregate makes the order its own, and is then
distributed like any other. Our first version still lost the order under `IN (SELECT ...)` and in `(array_agg(x))[1]`, which the
next batch of queries showed.

The query that never ended was `count(*), count(DISTINCT text)` for 160,000 groups. It was stopped after 60 s, and a later run left about 87 GB of
spill. Grouping by the groups and the text first takes 0.5 s, and for 20,000 groups 0.5 s where it took 4.9 (one run each, on a busy host).

## Guard the rules, or drop them?

We could have removed DataFusion's optimiser and kept only its binder, or carried a patched copy. We measured neither.
The first means writing filter pushdown and simplification ourselves, and the second a fork to rebase on each release.
A guard is a few lines in `engine/src/postgres/optimiser.rs`, and is deleted when its case passes without it.

Two first attempts failed. Hiding an IN list behind an alias changed the names of the aggregates around it, and the next
run had dozens of new errors. And forgetting dependencies in the optimiser alone was not enough: the binder adds group
keys by the same false belief.

## The reference is not always right

Once in those 10,000 queries DuckDB 2.0.1 was wrong: it let a group with a sum of 2.00 through `HAVING sum(m) <= 1.50`.
With its optimiser off it agreed with us. A mismatch is now checked that way too, and such queries are counted apart.

## Where it stands

At ffa9b14, on 5 workers, with seeds that no fix was made with the help of:

| | Seeds 11000 to 11079 | Seeds 12000 to 12004, `--large` |
|---|---|---|
| Equal to DuckDB's answer | 7,937 | 472 |
| Equal once DuckDB's optimiser was off | 1 | 0 |
| **Different, or an unexpected error** | **0** | **0** |
| Refused with 0A000 | 4 | 0 |
| Not compared: DuckDB overflowed, or took too long | 54 | 25 |
| A cast overflowed on a row that DuckDB had left out first | 4 | 0 |
| Out of the 8 or 32 MB that it was given | | 1 |
| Stopped after 20 s, on a busy host | | 2 |

At the same commit, all 22 TPC-H queries (on 1, 4 and 12 workers) and all 99 TPC-DS queries (on 4) gave DuckDB's rows, in
its order, at SF 1 with 8,192 buckets x 3.

Every new way of looking has so far found more, so there are surely wrong answers left.
