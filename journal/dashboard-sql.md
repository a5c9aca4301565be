# SQL as dashboards write it

## The problem

TPC-H, TPC-DS and 10,000 random queries agreed with DuckDB, so we believed that the SQL was right. But the generator only
writes what DuckDB and PostgreSQL read alike, and the benchmarks are older than most of what a BI tool sends. So we wrote
100 queries by hand, in the styles of SSB, ClickBench, Grafana and Metabase, over 6 million order lines and 3 million page
views in 1,024 buckets. Then we put about 300 expressions and 180 small statements to PostgreSQL 15 and to Berth.

## Wrong answers

We expected missing functions, and those there were. We did not expect so many that answered, and wrongly:

| SQL | What Berth gave |
|---|---|
| `to_char(day, 'YYYY-MM')` | 'YYYY-MM', and so one group for all months |
| `shipped - booked > INTERVAL '1 day'` | false, however long it took |
| `extract(hour FROM shipped - booked)` | all the hours, and not those beyond the days |
| `sum(x) OVER (w ORDER BY day)` | the sum without `w`'s partitions |
| `percentile_cont(0.95)` | 35.74999875 for 35.75 |
| `s SIMILAR TO 'H%'` | a match of the regular expression `H%` |
| `(a, b) NOT IN (...)` | NULL as a value like any other |
| `SELECT generate_series(1, 3)` | one row with an array |
| `TABLESAMPLE`, `WITH ORDINALITY` | the query without them |

None had to do with distribution. DataFusion's dialect setting chooses a parser, and not a meaning.

Each could be refused or mended. We refuse the last line and mended the rest, since a dashboard cannot do without them.
Most of the mending is on the syntax tree (`engine/src/postgres/respell`), where PostgreSQL's form is written in terms
that DataFusion has. That cannot see types, so what depends on one is a function or an analyser rule.

We kept two types of interval. A difference of timestamps stays a duration, which DataFusion can sort and average, and
any other interval is turned into one to be compared. One type would have needed our own `avg`, `min`, `max` and grouping.

[Kinds of numbers](kinds-of-numbers.md) tells how `round` and division were mended later. `docs/sql.md` lists the
differences that we know of.

The answers are now a test (`tests/slt/expressions.slt`). The cases that we wrote for the mending found one more of the
wrong answers above, the named window, so this way of looking is not used up.

## Foolish plans

Workers' CPU on 4 workers, for one run each on a busy host, so only large differences count:

| Query | Before | After | DuckDB | What changed |
|---|---|---|---|---|
| A calendar, left joined to events and counted | 163 ms | 40 ms | 29-104 ms | Events are grouped before the join. All 3 million were shuffled |
| A trailing week, joined by `BETWEEN` | 9,233 ms | 685 ms | 163-242 ms | `day - 6` is computed for each row, not each pair, and as an addition |
| Since `(SELECT max(t)) - INTERVAL '1 hour'` | 231 ms | 27 ms | 16-20 ms | The same |
| `instant::date = '...'` | 79 ms | 2 ms | 12-14 ms | It becomes a range, by which scans skip |
| `count(DISTINCT bucket_key)` by day, with other counts | 376 ms | 186 ms | 376 ms | No two runs have the same key, so they send counts. They sent 26 MB of sets |
| The top 5 of each of 3 kinds | 1,748 ms | 874 ms | 1,451-1,691 ms | Each run sends only its own top 5. It took 1,704 ms, and takes 125 |

The exact `percentile_cont` costs more than DataFusion's: 351 ms against 244, for 30 groups.

Two more were mended later, and measured on 3 million rows as medians of 5. Beside an `avg` of decimals,
`count(DISTINCT bucket_key)` now sends counts too: 306 ms became 160. And `string_agg(DISTINCT ... ORDER BY ...)` shuffled
every row. As a sorted `array_agg(DISTINCT ...)` it went from 855 ms to 424 for 30 groups, but from 1,846 ms to 17,985 for
200,000, each of which got a set of its own. Above 1,000 groups the copies are now dropped last, which takes 612 ms.

A join on a range is still a nested loop.
