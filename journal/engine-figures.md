# The engine beside 0.1.0 and its peers

## Beside the peers, at bc6ee073 (0.3.0)

This is an ordinary release build, not a profiled one, on a virtual machine with 32 cores of an AMD EPYC. The peers are chdb 4.6.0 and DuckDB 2.0.1.
Each command ran three times, and **every answer was right.** Figures are in the order of the runs.

```sh
V="bench/run versus --scale 1 --seed 914 --cores 4 --peer clickhouse"
taskset -c 8-11 $V --variants 8                        # or on 12-15 or 16-19: three of these six runs at a time
taskset -c 12-15 $V --variants 6 --workload charging
taskset -c 20-31 bench/run analytics --suites tpch --dir DIR   # DIR in memory (tmpfs)
```

[A run of Monday](page-figures.md) had cores 0 to 7 throughout, and its pages on DuckDB had 26 to 31 after TPC-H. The processors waited 1 s for the host's, against 3,821 s of work.

| | bc6ee073 | Median | Median at 8a42f52c, below |
|---|---|---|---|
| History: the mix's CPU over ClickHouse's | 0.518, 0.514, 0.551 | **0.52** | 0.49 |
| History: Berth's CPU ms | 11.18, 10.28, 10.54 | 10.5 | 15.8 |
| History: ClickHouse's CPU ms | 21.60, 20.01, 19.14 | 20.0 | 31.6 |
| `market_by_month`, ns a row | 18.2, 16.6, 16.3 | 16.6 | 26.8 |
| Charging: the mix's CPU over ClickHouse's | 0.738, 0.708, 0.743 | **0.74** | 0.68 |
| Charging: Berth's CPU ms | 16.22, 15.14, 15.18 | 15.2 | 23.5 |
| Charging: ClickHouse's CPU ms | 21.98, 21.38, 20.42 | 21.4 | 34.8 |
| TPC-H at scale 10: time over DuckDB's, geometric mean | 0.50, 0.54, 0.50 | **0.50** | 0.51 |
| TPC-H: CPU over DuckDB's | 0.31, 0.30, 0.30 | **0.30** | 0.33 |
| TPC-H: all 22 queries, ms | 1,725, 1,970, 1,992 | 1,970 | 2,795 |

**The ratios to ClickHouse are worse than at 8a42f52c, though Berth's own times are a third lower.** ClickHouse's fell further: that machine was crowded, and the seed differs.
No earlier build ran beside this one, so these runs show neither a gain nor a loss of Berth's. The goals of 0.33 and 10 ns a row for history, and 0.45 for TPC-H, are still missed.

| What costs most against the peer | |
|---|---|
| History: `text_search` | 1.14, 1.16, 1.28 |
| History: `reach` | 1.11, 1.13, 1.17 |
| Charging: the worst shape | 1.50, 1.39, 1.46 |
| Charging: the second worst | 1.30, 1.26, 1.26 |
| TPC-H 11 | 2.07, 2.30, 2.08 |
| TPC-H 18 | 1.10, 0.96, 1.34 |
| TPC-H 15 | 1.03, 1.22, 1.08 |
| TPC-H 16 | 1.03, 1.04, 1.12 |

The runs that loaded the data had one variant and one pass. They gave 0.39 for history and 0.72 for charging, and are not counted.

## Beside the peers, at 8a42f52c

This is a release build on a virtual machine with 32 cores of an AMD EPYC. Each command ran three times, and **every answer was right.** Figures are in the order of the runs.

```sh
V="bench/run versus --scale 1 --seed 83 --cores 4 --peer clickhouse"   # a cache of 5%, and three alternating passes
taskset -c 16-19 $V --variants 8
taskset -c 16-19 $V --variants 6 --workload charging                   # the first run on cores 20-23
taskset -c 20-31 bench/run analytics --suites tpch --dir DIR           # DIR in memory (tmpfs)
```

**The machine was crowded.** [Three runs of Monday](monday-figures.md) had cores 0 to 14 throughout, and its runs of one tile at a time had 27 to 31 until TPC-H began.
Its processors waited 1,915 s for the host's, against 14,697 s of work.

| | 8a42f52c | Median | Median at 3bf19ea3, below |
|---|---|---|---|
| History: the mix's CPU over ClickHouse's | 0.488, 0.471, 0.525 | **0.49** | 0.65 |
| History: Berth's CPU ms | 16.20, 14.91, 15.78 | 15.8 | 13.9 |
| History: ClickHouse's CPU ms | 33.20, 31.64, 30.06 | 31.6 | 21.2 |
| `market_by_month`, ns a row | 27.4, 25.6, 26.8 | 26.8 | 23.8 |
| Charging: the mix's CPU over ClickHouse's | 0.675, 0.655, 0.689 | **0.68** | 0.82 |
| Charging: Berth's CPU ms | 23.49, 21.49, 25.41 | 23.5 | 19.0 |
| Charging: ClickHouse's CPU ms | 34.82, 32.82, 36.89 | 34.8 | 22.8 |
| TPC-H at scale 10: time over DuckDB's, geometric mean | 0.51, 0.50, 0.53 | **0.51** | 0.62 |
| TPC-H: CPU over DuckDB's | 0.33, 0.33, 0.33 | **0.33** | 0.42 |
| TPC-H: all 22 queries, ms | 2,795, 3,599, 2,479 | 2,795 | 2,359 |

**The ratios are better than at 3bf19ea3, but Berth's own times are worse.** ClickHouse took half as much CPU again as it did then, so this machine was probably slower.
No earlier build ran beside this one, so these runs do not show how much of the change in a ratio is Berth's. History still misses its goals of 0.33 and 10 ns a row.
TPC-H meets the 0.55 that the benchmark prints, and misses 0.45.

| What costs most against the peer | |
|---|---|
| History: `text_search` | 1.05, 0.99, 1.04 |
| History: `reach` | 1.01, 0.95, 1.04 |
| Charging: the worst shape | 1.59, 1.44, 1.53 |
| Charging: the second worst | 1.16, 1.11, 1.21 |
| TPC-H 11, which was not among the worst before | 1.66, 2.23, 2.18 |
| TPC-H 18 | 1.71, 1.23, 1.28 |
| TPC-H 13 | 1.25, 1.27, 1.05 |
| TPC-H 15 | 1.22, 0.77, 1.22 |
| TPC-H 16 | 0.91, 1.27, 1.11 |

The runs that loaded the data had one variant and one pass. They gave 0.31 for history and 0.73 for charging, and are not counted.

## Beside 0.1.0, at 3bf19ea3

Before is 5c98419e, and after is 3bf19ea3. Both were release builds with `CARGO_INCREMENTAL=0`. Each loaded its own copy of the data, and
both ran under 3bf19ea3's scripts, through `BERTH_BINARY`. They ran in turn, three times each, on an otherwise idle virtual machine with
32 cores of an AMD EPYC. The four benchmarks ran at the same time, on cores of their own. Berth's files for the last two were in memory (tmpfs).

```sh
V="bench/run versus --scale 1 --seed 83 --cores 4 --peer clickhouse --own-load DIR"
taskset -c 0-3 $V --variants 8
taskset -c 4-7 $V --variants 6 --workload charging
taskset -c 8-19 bench/run analytics --suites tpch --dir DIR
taskset -c 20-27 bench/run heavy --scale 2 --cores 8 --only '^(?!ten.million)' --dir DIR
```

Every answer was right in every run of these four. Figures are in the order of the runs.

| | Before | After | Medians |
|---|---|---|---|
| History: the mix's CPU over ClickHouse's | 1.120, 1.163, 1.024 | 0.654, 0.704, 0.610 | 1.12 to 0.65 |
| History: the mix, CPU ms | 23.46, 24.55, 22.78 | 13.88, 14.71, 13.42 | 23.5 to 13.9 |
| `market_by_month`, CPU ms | 440, 458, 430 | 181, 202, 173 | 440 to 181 |
| `market_by_month`, ns a row | 48.9, 50.9, 47.8 | 23.8, 26.6, 22.7 | 48.9 to 23.8 |
| Charging: the mix's CPU over ClickHouse's | 1.136, 1.074, 1.167 | 0.789, 0.895, 0.820 | 1.14 to 0.82 |
| Charging: the mix, CPU ms | 27.04, 26.82, 27.27 | 16.07, 20.42, 18.96 | 27.0 to 19.0 |
| TPC-H at scale 10: time over DuckDB's, geometric mean | 0.67, 0.68, 0.69 | 0.60, 0.62, 0.62 | 0.68 to 0.62 |
| TPC-H: CPU over DuckDB's | 0.54, 0.54, 0.54 | 0.42, 0.43, 0.42 | 0.54 to 0.42 |
| TPC-H: all 22 queries, ms | 2,981, 2,966, 2,958 | 2,359, 2,370, 2,339 | 2,966 to 2,359 |
| Heavy at scale 2: time over DuckDB's, geometric mean | 1.31, 1.40, 1.26 | 0.95, 0.96, 0.98 | 1.31 to 0.96 |
| Heavy: arithmetic mean | 1.60, 1.67, 1.59 | 1.24, 1.22, 1.28 | 1.60 to 1.24 |
| Heavy: cases that miss their goal, of 21 | 4, 7, 4 | 2, 4, 4 | 4 to 4 |

Each build counts its own rows: 9.01 million for `market_by_month` before, and 7.61 million after. By the earlier count, it now takes 20.1 ns a row.

The gain carries over to the held-out schema in part: history's mix costs 41% less CPU, and charging's 30% less.
The goals of 0.33 for history's mix, 10 ns a row, 0.45 for TPC-H and twice DuckDB's time for every heavy query are all still missed.

## What costs most against the peers

CPU over ClickHouse's for history and charging, and time over DuckDB's for the rest. Only each run's worst few were kept; a dash was not among them.

| | Before | After |
|---|---|---|
| History: `reach` | 2.23, 2.33, 2.17 | 1.54, 1.60, 1.32 |
| History: `text_search` | 1.81, 1.76, 1.78 | 1.27, 1.33, 1.20 |
| History: `market_by_month` | 2.29, 2.49, 1.96 | 0.98, 1.08, 0.89 |
| History: `market_leaders` | 1.24, 1.36, 1.24 | 0.96, 0.96, 0.98 |
| History: `drill_market` | 1.33, 1.42, 1.45 | 0.88, 0.93, 0.88 |
| Charging: the worst shape | 2.10, 1.96, 2.35 | 1.64, 1.74, 1.78 |
| Charging: the second worst | 1.78, 1.66, 1.85 | 1.46, 1.68, 1.36 |
| TPC-H 20 | 2.88, 2.62, 2.70 | 2.53, 2.68, 2.70 |
| TPC-H 15 | -, 1.64, - | 1.82, 2.14, 2.23 |
| TPC-H 22 | 1.45, -, - | 1.45, -, 1.57 |
| TPC-H 1 | 2.05, 2.20, 2.26 | -, -, - |
| Heavy: self-join on other columns | 3.83, 3.07, 3.49 | 3.51, 3.28, 3.06 |
| Heavy: left join from a hot key | 2.23, 2.87, 2.67 | 2.76, 2.23, 2.46 |
| Heavy: left join to a hot key | -, -, - | 1.92, 2.01, 2.12 |
| Heavy: distinct text | -, -, - | 1.92, 2.08, - |
| Heavy: running total | 2.76, 2.50, 3.03 | -, -, - |

Charging's shapes are not named, so that nothing is tuned on them.

**TPC-H 15 got worse against DuckDB.** Before, it was at most 1.45 in two runs, and 1.64 in the other. The cause was not looked for.
TPC-H 20, the self-join and the join from a hot key moved no more than the runs differ.

## Not measured

- `bench/run monday --singly` did not start on either commit, so there is no figure for a page's CPU. Its two coordinators need etcd, and the
  machine had been set up only with `scripts/setup --build`. That is no fault of either build.
- The heavy queries ran at scale 2, not 10, and without the two exports of ten million rows.
- History ran 8 of its 30 variants, and charging 6 of its 10, with threads for 4 cores rather than the default 12.
- The heavy queries have no figures from this machine after 3bf19ea3. At 340b5efa, time ran out: `versus`, `crowding` and `batches` were ended before they had any, and
  `commits`, `analytics`, `heavy` and `scaling` were not begun. [Monday was run](monday-figures.md).
