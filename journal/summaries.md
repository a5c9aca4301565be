# Summaries

This is why summaries are what they are, and the planner's and the scheduler's part. [The store](summary-store.md) has the workers'.

## The problem

On [Monday](monday-workload.md), the advice's [views](materialized-views.md) would have saved 3% of the CPU, and [cached partials](cached-partials.md) nothing.
The plan was to choose views automatically: groupings of one file of facts, with filtered columns as keys, and dimensions joined afterwards.

## A model, before any code

`bench/run summaries` replays Monday's pages and counts the facts in each tile's window. It takes every tile to shrink, and a hit to cost nothing.

| Rows read, of those without summaries | `quick`, seed 1 | Seed 2 | `monday` |
|---|---|---|---|
| *Specific*: one tile with its filters. From its second run, and a change spoils a bucket's month | 49% | 55% | 56% |
| From its first run | 41% | 46% | 52% |
| From its second run, and a change is corrected | 36% | 42% | 37% |
| **From its first run, corrected** | **25%** | **30%** | **28%** |
| The same, but of no use to another window | 53% | 54% | 54% |
| *General*: a cube by month for each set of labels, in each bucket, if all were there and nothing changed | 21% | 29% | 20% |
| The same across a worker's buckets | 14% | 19% | 12% |
| Building those | +38% | +42% | +15% |
| Their rows over the facts', for each bucket and for each worker | 80 and 29 | 79 and 28 | 240 and 97 |

A page draws its labels and filters from up to 17 fields, so there are 800 to 2,000 sets of them. A fifth more disk holds under a hundredth of their cubes. With foreign keys in place of labels
they would be larger still. So we gave the plan up, and built no general summaries. Declared views remain for values that never repeat.

A specific summary is a by-product of a query that ran anyway, and is named by a digest of its operators. That removed most of the work that we had expected: nothing is matched or chosen
by a coordinator, nothing is in the catalog, no plan is outdated when one comes or goes, and there is no building to give a share to.

## One run for many slices

A query needs the states of up to sixty parts of time, of the rows deleted from them, and of the tail. A run for each would build every join's table sixty times. So the scan gives
the number of each row's *slice* as one more column, and the aggregate keeps them apart.

At first that number was one more key. It turned a sum without keys into a grouped one, which took 19 ms for a million rows in place of 1, and doubled the time of the others.
Now each slice has a table of its own. That also mended an error: `approx_distinct` for one group cannot read its own states for many.

## Taking rows out

States are subtracted, with hidden counts to tell when a group has gone or a sum is NULL again. An extreme stays unless a deleted row had it. A sum of floats is corrected only while it
keeps twelve digits, judged by the greatest magnitude and the number of terms that it ever had. `sum(abs(x))` would be a closer bound, but can overflow where the query does not.
A sum of plain numerics is never corrected, since its scale may be a deleted row's. Subtracting is 0.8% of the workers' time.

[Grouping facts before their dimensions](grouping-before-dimensions.md) would make the summary as fine as the dimension's keys. A query with a window of time forgoes that where its labels are far fewer.
That cost such tiles 4% where the workers then kept no summary.

## Placement

A summary is of all the buckets that a worker was given. Before, a fragment had an affinity only from its second run, and a busy worker shed its buckets one by one, which would now spoil all of
them. So the choice goes by the planner's guess, which no hit changes, and a worker loses all its buckets or none. Heavy fragments read each bucket at its home, where it is cached, and no longer in one zone.
On `quick`, without summaries, one zone would save recent tiles 3% of their CPU time, but each worker would then need all that it stores in its cache.

## What it pays

**The model promised a quarter of the rows, and Monday's workers save an eighth of their time.** Every tile of 340 pages ran under `EXPLAIN ANALYZE` with `berth.query_cache` on and off in turn, after 170 pages
of warm-up and under the feed. One that can have no summary ran once, and counts on both sides. All three are the pages of that seed over the rows of seed 1, on a busy host, so only the pairs compare.

| Workers' CPU time in seconds, off and on | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Only hits | 5.7, 2.6 | 7.3, 3.1 | 10.4, 3.3 |
| Hits and misses | 7.2, 4.7 | 4.6, 2.5 | 7.0, 2.7 |
| Only misses | 4.1, **5.3** | 7.4, **9.2** | 13.0, **16.6** |
| The others, nearly all without a summary | 26.7, 26.7 | 17.2, 17.4 | 33.5, 33.5 |
| All | 43.6, 39.4 | 36.6, 32.1 | 63.8, 56.1 |

The model was wrong three times. Half of the time is in tiles that have no summary: they have a group or a distinct value for each booking, shuffle their rows to a large dimension, or read
so few rows that correcting costs more. A hit costs a third of a scan, and not nothing. And a first run costs a quarter more. In four minutes at 12 pages a second, the queries that may have a summary read 32% of
their rows, which is near the model, and summaries took 8% more disk.

History's trends gain more, since they repeat. These are milliseconds of the workers' CPU time a query, and the p95, from `bench/run tight --scale 0.3 --keyed --partitioned --only trend --rate 20 --burst 0 --warm-up 15 --duration 20`:

| Without `--query-cache` | With it, before summaries | With it |
|---|---|---|
| 26.8 and 25.6; 94 and 153 | 21.3; 68 | 10.0 and 12.5; 28 and 46 |

The build in the middle also lacks other gains of the executor.

We tried limits that admit partials five times as large, and with twice the groups. Seeds 2 and 3 then saved 12.7% in place of 12.1%, for two to four times the disk. The limits stay.

## Not built

- **One plan for all windows.** Another window may give another order of joins, and so another name. We expected that to matter. It was 1.6% of the tiles of over 20,000 rows, and 2.1% of their rows.
- **Filters as keys,** to serve new values. Misses for those were 7 to 20% of the workers' time, by seed. In the model, filters of up to 40 combinations take the rows read from 25% to 18%, and on seed 2 from 30% to 24%.
  But every first run would join and group the rows that its filter now skips, and summaries would be up to 40 times as large. Doing it only once a shape has come with several values is the next thing to try.
- **One scan for a page's tiles.** Scans were 34% of the workers' time. If a page paid only for its dearest scan of each table, that would save 25%. It is an upper bound, since tiles read different columns, and they would have to wait
  for each other.
