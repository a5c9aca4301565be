# Data far larger than memory, on 60 machines

[History](../crates/history/README.md) with a primary key, monthly partitions and an index. Its feed commits every second to most of the 840 buckets, into the days that the
dashboards read, and a third of it changes or deletes rows. There are 150 waiting clients, TLS is on, and **no view or cached result is used** unless a row says so.
[bench/README.md](../bench/README.md#tables-larger-than-memory) has the commands, and [bench/results/deep.txt](../bench/results/deep.txt) the reports. Each row is **one run** of 30 to 75 s.

- **Workers:** virtual machines of one core, whose speeds differ by up to 2x, with disks capped at 200 MiB/s. Their disks hold only 24 GB, so all but 1.75 GiB of
  their memory was locked away. Each had 600 MiB for queries and 500 MiB of cache.
- **Data:** 960 million orders, which is 8.2 GB on a worker, or 4.4 times its memory. The large bucket's three had 19 GB.
- Three machines were lost before these runs and their buckets copied to others, so **57 workers** ran them, behind 5 coordinators of 8 cores.
- **Build:** `b8482ef`, with the later threshold of [heavy queries](homes.md#the-threshold-of-heavy-queries).

## Recent days, drills and lookups

The target is a p95 of 3 s for each class, and the aim 1 s. No query of this build failed, and no answer was wrong.

| | Queries a second | p95 `recent` | `drill` | `lookup` |
|---|---|---|---|---|
| **No fault** | 247 | **2.1 s** | 2.0 s | 1.5 s |
| A voter of the large bucket is killed | 242 | 2.3 s | 2.0 s | 1.5 s |
| Another is paused | | **2.6 s** | 2.0 s | 1.5 s |
| The third's disk gives 5 MiB/s | | 2.4 s | 2.0 s | 1.5 s |
| `5970c6f`, with half the rows | 6 | 52 s | refused | none answered |
| The same, without lookups | 158 | 4.8 s | 6.0 s | |

Each fault lasted 10 s, and its row is of the queries in flight at it or sent in the 10 s after it. `5970c6f` had 60 workers, and a table that only grew. Its files are twice as large, so half the rows took the same room.

The workers' cores are the limit: a query costs them 175 ms, and the busiest has 1.08 times the mean. The p99 of `recent` is 3.7 s, and rankings of all merchants over weeks have a p95 of 5.5 s.

## With trends

A trend of all merchants reads years of every bucket, and 150 waiting clients end up waiting for those. **This misses the target.**

| | Queries a second | p95 `recent` | `drill` | `lookup` | `trend` | Failed, nearly all as busy |
|---|---|---|---|---|---|---|
| No cache | 51 | 8.1 s | 10 s | 14 s | 76 s | 19 |
| No cache, and the earlier threshold | 117 | 1.5 s | 1.1 s | 1.1 s | refused | 113 |
| [The query cache](../docs/query-cache.md), after 150 s | 87 | 1.0 s | 0.7 s | 0.7 s | refused | 30 |

Only the second row's answers were checked. The cache did not make trends cheap in that time: a worker has 75 MiB for partials, and a trend fills them only on its second run. [Views](../docs/views.md) were not tried here.

## Loading

Five loaders sent 1.5 million rows a second, and the 839 ordinary buckets were sealed as they came. **The large one fell behind,** since a worker of one core builds a bucket's files on one thread. In a first load its tail reached about 50 GB of Arrow, and its voters'
disks no longer had room for the seal. We loaded again, at a third of the rate for the last quarter, and it caught up.

## Not measured

The rate at which an empty worker refills, and what that costs the dashboards. Any of this on 600 workers.
