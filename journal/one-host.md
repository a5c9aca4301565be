# Runs on one host

These are the figures of one host. [Deep](deep.md) has those of data that is read from disks. [The fleet](fleet.md) has those of 600 workers with a core each, at twenty times the data.

The traffic is [the freight workload](../crates/freight/README.md) at scale 1 (51 million rows, 8,192 buckets x 3), with
a commit every second and every answer compared with DuckDB's. Unless a section says otherwise, all the data is cached, and no
dashboard reads the committed rows. **No answer was wrong in any run.** The target is a p95
of 3 s for `account` and for `network`, and 30 s for `adhoc`.

The hosts are virtual machines with 32 cores and 125 GiB, which the client shares. Their speed varies from hour to hour, so compare
only within a table. A figure is the median of three runs on a new data seed, with the range in brackets.
[bench/results/one-host.txt](../bench/results/one-host.txt) has every run, with p50 and p99. The journal has those of
[earlier builds and other hosts](earlier-builds.md), some of which are worse.

```sh
scripts/setup && cargo build --release -p berth -p berth-bench
bench/run suite 7741 host:20+30 small:10+20 duckdb:5+20 trino:75+30
bench/run suite 6421 stress:15+25     # the sweep, heavy clients and faults; needs root
```

`20+30` is the seconds of warm-up and of measuring. [bench/README.md](../bench/README.md) has the single runs.

## 150 waiting clients

Commit `0a97576` and [the baseline](baseline.md) `f31c823` took turns on one AMD EPYC host. The baseline is the first commit that ran the
benchmark: to repeat it, run the suite that a built checkout of that commit has, which needs `protoc`. The 600 worker processes have 3 coordinators, 3 etcd members and
2,200 idle connections beside them. The peers get the same client and queries, but no commits. No measured query failed.

| | Queries a second | CPU ms a query | p95 `account` | p95 `network` | p95 `adhoc` |
|---|---|---|---|---|---|
| **600 workers** | 418 (412-463) | 65 (59-65) | 0.45 s (0.41-0.46) | **0.63 s** (0.59-0.63) | 1.3 s (1.2-1.3) |
| the baseline | 194 (124-260) | 149 (116-229) | 0.83 s (0.67-1.12) | 2.02 s (1.46-2.92) | 6.7 s (4.4-14.1) |
| **4 workers** | 1,168 (1,088-1,169) | 25 (24-26) | 0.17 s (0.17-0.19) | **0.20 s** (0.20-0.22) | 2.7 s (2.5-4.2) |
| the baseline | 666 (554-802) | 47 (39-56) | 0.19 s (0.19-0.20) | 0.49 s (0.41-0.65) | 7.1 s (3.1-7.5) |
| DuckDB 2.0 behind a Python HTTP server, on another such host | 374 (305-422) | 80 (72-94) | 0.76 s (0.61-0.87) | 0.77 s (0.61-0.88) | 1.8 s (1.7-2.3) |
| Trino 476, 64 buckets; one run, on a third | 57 | 553 | 5.0 s | 6.2 s | 10.6 s |

The ranges are wide because other work slowed the host at first, during two turns of older builds and one of `0a97576`. That flatters the ratio of the medians.
In the last round, when it was quiet, Berth answered **1.8 times** as many queries as the baseline on 600 workers, and **1.5 times** on 4.

On 4 workers Berth answers about three times as many queries as DuckDB, for under a third of the CPU each. It can prune buckets, and DuckDB
cannot. That row also paid for its HTTP server, which `bench/run duckdb` avoids by calling DuckDB in the client's own process.
Trino had 75 s to warm up, and may get faster with more.

| On 600 workers | `0a97576` | The baseline |
|---|---|---|
| The workers' memory together (PSS) | 19.1 GB (19.0-19.1) | 28.8 GB (21.9-29.0) |
| Messages a query | 254 (254-256) | 314 (294-440) |
| The busiest worker's CPU over the mean | 1.34 (1.31-1.43) | 1.48 (1.46-1.50) |
| A commit's p95 | 0.67 s (0.66-0.67) | 1.8 s (1.5-2.4) |

At `1b83fc1` a query sent 0.62 MB between nodes, and at the baseline 1.65 MB. On a slower host, ad hoc queries [yield to dashboards](queueing.md) for longer:
`5dc315b` had a p95 of 11 s in one run.

![Each worker's CPU, in a run of 1b83fc1](results/host-workers.png)

## Commits to every bucket

`bench/run ingest --seconds 8`, at `0a97576` on the same host: 24 workers, 8,192 buckets, 20,000 rows committed each second, and 60 clients whose dashboards read those rows.
The phases follow one another.

| | Queries a second | p95 |
|---|---|---|
| No commits | 1,417 (1,174-1,522) | 77 ms (72-96) |
| Commits | **1,072** (951-1,118) | 116 ms (107-124) |
| And one slow reader | **842** (802-848) | 158 ms (151-158) |
| The same, 8 s later | **757** (722-792) | 165 ms (161-166) |

## 600 workers under stress

**One run** each, on AMD EPYC. These runs were shorter than the suite's, and the sweep had a cluster of its own.

### Scheduled arrivals

Commit `9779586`, without the idle connections. Waiting clients got 359 queries a second on that host, with a `network` p95 of 0.70 s.
Arrivals are Poisson, with a burst of 150 every 15 s, for 20 to 30 s at each rate. No query failed.

| Arrivals a second | p95 `account` | p95 `network` | p95 `adhoc` |
|---|---|---|---|
| 144 | 0.07 s | 0.20 s | 0.4 s |
| 252 | 0.10 s | 0.20 s | 0.5 s |
| 359 | 0.25 s | 0.37 s | 0.8 s |
| 413 | 0.38 s | 0.51 s | 1.0 s |
| 467 | 1.2 s | 1.4 s | 11.3 s |

![p95 against load](results/host-load.png)

At 467 the costly queries were already piling up, so a longer run would probably have broken there. About 410 is what this host can keep up.
No higher rate was run.

### Faults

Commit `1b83fc1` at 327 arrivals a second, 70% of the sweep's 467. Each fault lasts 10 s. The figures are of the queries in flight at the fault or due in the 10 s after it.
No query failed; one commit lost its connection.

| Fault | p95 `account` | p95 `network` | p95 `adhoc` |
|---|---|---|---|
| The busiest worker is killed | 0.11 s | 0.18 s | 0.3 s |
| The busiest worker is paused | 0.12 s | 0.29 s | 0.5 s |
| The busiest worker is cut off | 0.08 s | 0.22 s | 0.5 s |
| A coordinator is killed | 0.09 s | 0.15 s | 0.3 s |

![p95 through the faults](results/host-faults.png)

The peaks that come every 15 s are the bursts.

### Heavy clients

Commit `9779586`. Ten more clients ran ad hoc joins back to back for 20 s, beside the 150. The p95 went from 0.51 to 0.61 s for `account`,
and from 0.70 to 0.80 s for `network`. Their own 167 queries all finished, with a p95 of 1.6 s.

## Half an hour of commits

A quarter of the 600-worker set-up (150 workers, 8 cores, scale 0.25) at commit `7af0474`, with 150 arrivals a second and the bursts.
[One run](../bench/results/half-an-hour.txt), in which no query failed.

| Minutes | p95 `account` | p95 `network` | Workers' memory | Workers' CPU ms a query |
|---|---|---|---|---|
| 1 to 3 | 91 ms | 157 ms | 3.7 GiB | 13.6 |
| 14 to 16 | 122 ms | 192 ms | 4.0 GiB | 16.4 |
| 30 to 32 | 105 ms | 173 ms | 4.1 GiB | 15.2 |

At the end, latency is 10 to 15% above the start and memory 11%, against a bar of 20%. In between, latency was up to a third above. The coordinator's CPU rose and fell in step
with the workers', so that may have been the machine.

## A cache of a twentieth of the data

`bench/run tight` gives each of 4 workers a cache of 5% of what it stores. **The files stay in the kernel's cache,** so this is the
CPU that a miss costs, and says nothing of disks. [History](../crates/history/README.md) is at scale 0.3, partitioned and indexed, and its dashboards read
the rows that are being committed. The runs took turns on one machine of 8 cores, with 150 waiting clients for 15 s. No query failed.
[bench/results/small-caches.txt](../bench/results/small-caches.txt) has the commands and every run.

| Queries a second, of three runs | All cached | Small cache | Kept |
|---|---|---|---|
| History, `588ff6c` | 899 (895-945) | 660 (592-675) | 73% |
| Freight, `588ff6c` | 280 (272-311) | 176 (169-181) | **63%** |
| Freight, `5970c6f` | 286 (275-302) | 33, in one earlier run | |

The goal is to keep 70%, which **freight misses**: [the journal](cache-misses.md#where-it-stands) says why. With everything cached it may lose 10% against
`5970c6f`. It lost 2% in these runs, but `a00b6f2` lost 22% in an earlier series, and `5970c6f` itself ranged from 275 to 457 over all of them.

Beside DuckDB on the same cores, with a cache of a tenth of what is stored, TPC-H at scale 10 takes [0.71 of its time](one-executor.md), in one run of `d340a14` or a little earlier.
The rest is from `bench/run analytics --tenth` and `bench/run stored`, at less than the scale that the goals are for. Its builds were not noted, and are no later than `53b067e`:

| | TPC-H at scale 2, on a busy host | The wide table at scale 5, on 8 cores | Goal |
|---|---|---|---|
| Time over DuckDB's, geometric mean | 0.76 | 1.21 and 1.28; 1.51 in a run that began as the load ended | 1.0; 1.5 |
| Bytes read from a cold disk, over DuckDB's | 0.53 | 0.82, but 14 for the worst query | 1.3 |
| One replica's files, over DuckDB's | 0.81 | 0.92 | 1.1 |
| Rows loaded and sealed in a CPU second, with three replicas | **0.27 million** | 0.07 million | 0.8 million of TPC-H |

A lookup by [an index](indexes.md#what-it-measured), among 3 million rows, reads 0.17% of its column and takes 8 ms.

**On 600 workers, Berth has become slower.** With everything cached, `a86a9b3` lost 9% there: 369 (362-386) queries a second against 406 (399-447). `1e3e5e6`, which also bounds what operators make of a row, lost 16% on another host:
428 (422-467) queries a second against 511 (469-526), with a `network` p95 of 0.59 s against 0.51. On 4 workers those two lost nothing, so their cost is for each instance or each process.
A profile of 60 workers showed no single cause.

## Rows that change

On one virtual machine of 8 cores, with the files in the kernel's cache and every answer checked. Each figure is from one run unless two are given.

**Dashboards.** `bench/run tight --partitioned --indexed --scale 0.3 --clients 24 --warm-up 6 --duration 12`, and the same with `--keyed`: a tenth of the rows
have been replaced, and the feed changes more. The build is 9b9d93b with the mend of 5e56ba0. The aim is 1.25 times the CPU, which is **missed when all is cached**.

| Workers' CPU ms a query | Only growing | Changing | Ratio |
|---|---|---|---|
| Cache of 5% | 8.7 | 10.7; 10.9 | 1.23; 1.25 |
| `--cached` | 6.3 | 8.9 | 1.41 |
| That cluster again, warmer, under a profiler | 5.3 | 7.8 | 1.47 |

**A feed.** `bench/run upserts --cache 128MiB`, with that build: 24 workers share the 8 cores, and each second brings a commit of 200,000 rows to all 328 buckets.
A third of them replace recent rows, and four dashboards a second read the last one to three days, of two million rows each.

| Minutes | Rows a second | Commits' p95 | Dashboards' p95 | Workers' CPU µs a row | Largest worker | Its segments |
|---|---|---|---|---|---|---|
| 0 to 2 | 199,879 | 321 ms | 114 ms | 11.1 | 400 MiB | 898 |
| 2 to 4 | 199,872 | 297 ms | 81 ms | 11.6 | 472 MiB | 1,074 |
| 4 to 6 | 199,815 | 406 ms | 129 ms | 12.3 | 473 MiB | 1,086 |
| 6 to 8 | 199,756 | 327 ms | 95 ms | 12.6 | 537 MiB | 1,159 |
| 8 to 10 | 199,841 | 313 ms | 113 ms | 13.2 | 535 MiB | 1,040 |

The latencies are level. CPU rose by a fifth and memory by a third while the table grew fivefold, and we have not run it for longer. With dashboards that read every row the feed had
written, the cores ran out and the commits' p95 reached 1.17 s: [the journal](keys.md#ten-minutes-of-a-feed) has that run. It ended with 20,000 keys a second from all five years,
at a commit p95 of 0.56 s.

**Statements.** `bench/run updates --workers 6`, on 20 million rows, with a build from just before 4de72ff. CPU is that of all nodes, with the two idle seconds that follow.

| | Time | CPU s | Written, on three replicas |
|---|---|---|---|
| UPDATE of one row by its key, 200 times | median 9.5 ms, p95 10.3 ms | | |
| A scan of seven of the eight columns | 0.32 s | 2.0 | |
| DELETE of 1%, with a primary key | 0.29 s | 1.6 | 7 MB |
| The same without a key | 1.23 s | 6.8 | 9 MB |
| A copy of the table, sealed | 7.1 s | 36 | 1,728 MB |

## With views and the query cache

Every other figure here has both off. These are single runs of `tight`, at about `de98c7c`, on a machine of 8 cores, with 150 waiting clients and a feed of which a third updates or deletes.

| History at scale 1, queries a second (p95 of `trend`) | Neither | Five [views](../docs/views.md) | [The cache](../docs/query-cache.md) | Both |
|---|---|---|---|---|
| Dashboards: `recent` and `trend` | 700 (11.2 s) | 1,006 (0.32 s) | 8,810 (0.07 s) | 7,957 (0.08 s) |
| All classes | 500 (11.9 s) | not run | 1,327 (0.66 s) | not run |

```sh
bench/run tight --keyed --partitioned --indexed --views=5 --query-cache --only recent,trend --warm-up 35 --duration 12
```

Without kept results the cache gives 2,691. After a worker was killed, and again when it came back, the p95 recovered within 10 s.
Five views made a load 9% slower. With a view, a trend over ten times the rows costs 2.7 times as much. The journal has the rest, for
[views](materialized-views.md) and [the cache](cached-partials.md).

## What the fixes cost

`bench/run host`, with 600 workers, alternately on one host and three times each. No query failed, and no answer was wrong. Each pair of rows is one such comparison.

| Build | Queries a second | `account` p95, ms | `network` p95, ms | `adhoc` p95, ms |
|---|---|---|---|---|
| `fcc8f3c` | 363 (346 to 364) | 518 (518 to 534) | 712 (703 to 747) | 1,394 (1,351 to 1,521) |
| `864d94a` | 373 (339 to 381) | 503 (500 to 559) | 698 (681 to 739) | 1,367 (1,347 to 1,391) |
| `fcc8f3c` | 367 (315 to 370) | 514 (509 to 593) | 742 (696 to 793) | 1,496 (1,350 to 1,566) |
| `3b150270` | 352 (343 to 363) | 527 (511 to 555) | 745 (703 to 796) | 1,437 (1,337 to 1,686) |

The later build may be 4% slower: the slowest run of `fcc8f3c` met a busy host, and its other two beat all three of `3b150270`.
That build also ran [the benchmark's faults](../bench/README.md#on-one-host) three times, at 110 queries a second: a worker was killed, one paused, one cut off, and a coordinator killed.
The dashboards' p95 stayed under 0.3 s, and no answer was wrong. One run reported a lost connection, as a coordinator's death may cause, and no query failed.

`bench/run small` and `tight` were compared in the same way, with `--warm-up 10 --duration 30`, on `c64ead9c`. Again no query failed and no answer was wrong.
Each median below is within the earlier build's range, though that of the load in `small` is at its lower end. The p95 is that of the slower class of dashboards, `network` or `trend`.

| Set-up | Build | Queries a second | p95, ms | Million rows loaded a second |
|---|---|---|---|---|
| `small` | `fcc8f3c` | 869 (856 to 876) | 257 (249 to 261) | 12.6 (11.7 to 13.6) |
| | `c64ead9c` | 869 (842 to 878) | 256 (247 to 257) | 11.7 (11.6 to 12.1) |
| `tight` | `fcc8f3c` | 1,017 (926 to 1,060) | 820 (813 to 856) | 0.74 (0.60 to 0.74) |
| | `c64ead9c` | 1,020 (933 to 1,060) | 821 (797 to 875) | 0.70 (0.70 to 0.74) |

## Not measured

- Trino with 8,192 buckets, and either peer with commits.
- Half an hour on the whole 600-worker set-up.
- 600 workers with a core each, on the present files and executor.

## 900 TB: a model

**Nothing here was run.** It multiplies what was measured on [8 GB a worker](deep.md) by 550.

Assume that 900 TB is one copy as stored, of rows like history's, and that a worker has 16 cores. A bucket is then 110 GB, and a worker
holds 41 replicas, or 4.5 TB.

| Cost | | From |
|---|---|---|
| A stored row of 64 columns, with its index | 170 bytes (980 as Arrow) | `deep`: 48 million rows in 8.2 GB |
| A dashboard's CPU time, for each row that its scans deliver, with a cache of a ninth of the data | 210 ns | `deep` at half its size, on an earlier build: 0.39 cores for 1.9 million rows a second |
| A worker's 65,600 files: to start, and in memory then | 0.45 s and 80 MB | [Sealing](sealing.md#manifests) |
| A worker's 75,000 small files, in packs: a cold start | 1.4 s | `bench/run seals` |
| Writes of each loaded byte | 4.5, or 5.8 for upserts | [Merge policy](merge-policy.md) |

**What a dashboard may read in 3 s.** Keep 1 s for coordination, queueing and a retry. With 150 queries at once, each has 64 of the 9,600 cores
for 2 s, which is 600 million rows. That is one part in 9,000 of the 5.3 million million, or five hours of five years.

| A dashboard over | Rows | Needs |
|---|---|---|
| One bucket's last six weeks | 15 million | pruning by bucket and partition: 3 s of CPU, on its voters' cores |
| All buckets' last day | 2,900 million | five times its share, so [a view or cached partials](../docs/views.md) |
| All buckets' five years | all | a view |

**A lookup by an index** reads about 25 pages on each worker, one for each of [the index's runs](indexes.md#what-to-keep-in-mind).
So 100 lookups a second ask 2,500 reads a second of every disk.

**The catalog** does not grow with the bytes: it has a few numbers for each bucket of a table, and lists neither files nor partitions. Workers are told only of the tables that have changed, and
5,000 small idle tables cost two coordinators [a tenth of a core](many-tables.md). A keeper gets the whole catalog in one message, which has room for about 4,000 sealed tables of 8,192 buckets. That many are untested.

**Repairing a worker** copies 4.5 TB, after the `replace-after` wait. Its buckets' other voters are about 20 workers, and
the copies go to many. If each source spares 250 MB/s, that is 15 minutes. Refilling one empty machine at 1 GB/s takes 75.
Both rates are assumed: no large repair has been timed. Queries meanwhile use the other two replicas.

**What gives way first** is the largest bucket's manifest. Every seal writes it whole: up to 1 kB for each file, or 20 MB for a bucket of 50 times the usual size.
