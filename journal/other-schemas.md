# Dashboards over other schemas

## The problem

Every figure so far came from the twelve freight queries, and the operators had grown to fit them: dates, integer keys, and
dimensions of a few hundred rows. So we wrote [49 other queries](../bench/shapes) over a shop, a website's events and devices'
readings, 42 million rows in all. No answer was wrong, but the worst took five to fourteen times DuckDB's CPU.

## What we did

The figures are CPU milliseconds for one query, on all nodes together, as `bench/shapes.py` measures them; DuckDB has one thread and the 4 workers' rows. The 100 workers have a sixth of the rows
and buckets, so that an instance is as small as on 600. The two builds (106039a, and de34009) took turns at each query. Each figure
is the mean of two runs, on a host at a load of 50 to 150, where a difference under a fifth means nothing.

| Query | What changed | DuckDB | 4 workers: before | after | 100 workers: before | after |
|---|---|---|---|---|---|---|
| `filter_values` | `date_trunc(...) = constant` is a range | 43 | 297 | 26 | 64 | 12 |
| `one_month` | A year and a month are tried on each day | 78 | 57 | 8 | 21 | 8 |
| `latest_week` | A join's comparison narrows the scan | 5 | 21 | 8 | 16 | 8 |
| `two_periods` | Two periods are a list of days | 8 | 27 | 17 | 13 | 9 |
| `some_products` | An IN list is a sieve | 24 | 28 | 19 | 11 | 10 |
| `live_feed` | A top N tells the scan what to beat | 4 | 57 | 16 | 21 | 19 |
| `one_plant` | A join with few keys skips buckets | 14 | 17 | 7 | 8 | 6 |
| `latest_low_battery` | Our own window: ranks | 81 | 205 | 38 | 42 | 12 |
| `next_action` | The same: `lead` | 105 | 260 | 55 | 57 | 17 |
| `above_own_mean` | The same: totals | 26 | 115 | 25 | 19 | 9 |
| `hourly` | A function once for each hour | 60 | 96 | 21 | 24 | 12 |
| `monthly_text` | The same, for each day | 31 | 52 | 18 | 19 | 11 |
| `channel_pivot` | The same, and CASE by picking | 48 | 127 | 50 | 30 | 19 |
| `rollup` | Grouping sets from the finest groups | 14 | 39 | 18 | 21 | 12 |
| `load_percentiles` | Values travel as lists | 18 | 49 | 32 | 21 | 14 |
| `daily_visitors` | Always a first phase | 14 | 78 | 51 | 12 | 13 |
| `net_by_category` | The facts are held, and a large dimension is looked up | 23 | 112 | 85 | 190 | 29 |
| `by_medium` | Joins on text | 41 | 45 | 38 | 19 | 17 |
| `had_returns` | Marks | 17 | 26 | 18 | 16 | 9 |
| `cash_flow` | Unions | 5 | 14 | 13 | 11 | 8 |
| `running_total` | Nothing: the floor | 5 | 8 | 8 | 8 | 8 |

Over all 52 queries, the geometric mean is 0.66 of before on 4 workers and 0.73 on 100. **That flatters us,** since the changes were made
for these queries, and three of them were added along with the change that helps them. On 4 workers, 19 now take less CPU than DuckDB, where 10 did.

With all of them at once, 150 clients, parameters by Zipf's law and a commit a second, a query took 51 and 46 ms before and 25 and 26 after
on 4 workers. On 100 it took 20 and 24, and then 12 and 12. Answers were not checked in those runs. With its dates as parameters of a
prepared statement, the median query cost the same, and all gave the same rows.

The freight plans are unchanged. Of eleven freight queries on 4 workers, `lane_dwell` went from 28 ms to 19, and the others stayed within
about a tenth. We did not run them on 600.

## Choices

- **Dates and times.** Arrow converts every value to a calendar date and back. We could have written integer versions of `date_trunc`, `extract`,
  casts and `to_char`, one by one. Instead any function of one column is computed once for each day, hour, minute or string in a batch
  (`direct/repeats.rs`), which leaves their meaning and their errors in one place. It does not see through `AT TIME ZONE`.
- **A replicated table of 20,000 rows.** The planner expected 600 runs each to build a table of it, and so shuffled the facts instead. A run has only a
  few thousand facts. It now holds those, and their keys sieve the scan of the dimension.
- **A first phase, always.** The planner skipped it where a column had nearly as many values as there were rows. But a visitor's events lie
  together, and the phase left one row in six. Where it really merges nothing we now lose: counting a quarter's distinct shoppers went from 100 ms to 128.
- **Scalar subqueries** are joined on a constant key, so they need no operator of their own. That costs more for each pair, so only up to two
  expected rows.

## What went wrong

- That constant key at first gained nothing, and `latest_week` went from 23 ms to 43. A join without keys claimed that NULLs match, which
  our join does not take, so it fell back to DataFusion's without a word. The plans' tests now say which fragments do.
- `IS NOT NULL` as a range for the scan gained nothing that we could see, and cost `never_faulty` a third: its `LIMIT 1` waited for a full batch. It was not kept.
- We expected fixed costs for each instance to differ widely between shapes. On 100 workers the worst plans did, but what remains is a flat profile
  in which the largest entry is the kernel's switch between tasks, [as before](cost-of-an-instance.md).
- Testing these changes found an old wrong answer. DataFusion drops a cast from a comparison even if it rounds, so `fee::int = 7` missed 7.04 (49a460e).

## Still slow

Afterwards we tried 29 more queries that no change had been made for. All were right, and two of them led to the totals and the lists of days
above. These remain, on 4 workers unless it says otherwise:

- A running sum over 450,000 raw rows takes 470 ms against DuckDB's 95. Frames are still computed by DataFusion, row by row.
- A calendar from `generate_series`, joined to facts that have no filter of their own, reads all of them: 36 ms against 17.
- Each subquery over all buckets is a stage of its own, even if two read the same table. On many workers, that doubles a light query.
- Decimal arithmetic is in 128 bits throughout, so `net_by_category` is still nearly four times DuckDB's.
- A statement with `now()` or `current_date` is planned every time, which adds over a millisecond on the coordinator.
