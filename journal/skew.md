# One bucket at fifty times the rest

## The problem

With 14 buckets a worker, a bucket at 50x is over three workers' fair load. In the model (`examples/model.rs` in
`crates/placement`, 600 workers) the best uncut placement leaves the busiest worker at 3.64 times the mean. On a
running cluster the uncut joins below take about 2 to 3 times as long as on even data.

## What we do

A unit that costs more than one core's fair load is cut by the values of the columns that the planner allows. Pieces
go to the holders' cores, and to guests where that saves over 100 ms. Rendezvous hashing picks the guests, so a copy
is made once. Nothing is cut whose holders have a queue longer than the unit, since cutting adds work.

`python3 bench/skew.py`: 24 workers pinned to a core each, 328 buckets, 60 million rows joined to 30 million, every
answer compared with DuckDB's. Medians of five runs after two to warm up, on a host that others kept busy. Each cell
has the bucket with many keys, then with one.

| Query | Even, s | Cut / even | Uncut / even | Slowest instance's CPU s: even | cut | uncut |
|---|---|---|---|---|---|---|
| inner join | 0.42 | 1.19, 1.16 | 2.28, 2.72 | 0.33 | 0.46, 0.40 | 0.86, 1.09 |
| left join | 0.36 | 1.13, 1.07 | 2.58, 2.63 | 0.27 | 0.30, 0.32 | 0.87, 0.86 |
| full join | 0.37 | 1.08, 1.26 | 2.68, 3.09 | 0.24 | 0.27, 0.35 | 0.97, 1.11 |
| semi join | 0.44 | 1.16, 0.95 | 1.87, 2.48 | 0.41 | 0.45, 0.35 | 0.73, 1.06 |
| anti join | 0.33 | 0.92, 0.99 | 2.60, 3.33 | 0.24 | 0.25, 0.26 | 0.78, 1.02 |
| group by the key | 0.83 | 1.05, 1.05 | 3.36, 2.21 | 0.64 | 0.75, 0.70 | 2.67, 1.75 |
| join on the key alone | 0.10 | **2.18, 1.68** | 3.09, 1.77 | 0.08 | 0.18, 0.11 | 0.29, 0.17 |
| group by key and more | 0.60 | **1.86, 1.87** | 2.79, 2.78 | 0.48 | 0.50, 0.49 | 0.48, 0.48 |

![](../docs/results/skew.png)

## How fine to cut

We first aimed each piece at a whole fair load, and guessed that a piece repeats a tenth of the unit's cost. But the
slowest instance of the inner join, estimated at 262 ms, took 500 ms. Seconds, with many keys:

| Aim, least aim, margin on a piece's charge | inner join | semi join | key alone | group by the key |
|---|---|---|---|---|
| 1.0, 0.5, none | 0.52 | 0.51 | 0.33 | 1.07 |
| 1.0, 0.5, 1.5 | 0.46 | 0.51 | 0.28 | 1.07 |
| 0.8, 0.35, none | 0.47 | 0.51 | 0.30 | 1.09 |
| **0.8, 0.35, 1.4** | 0.43 | 0.52 | 0.29 | 0.99 |
| 0.6, 0.25, 1.3 | 0.45 | 0.51 | 0.30 | 1.01 |
| even data | 0.37 | 0.46 | 0.17 | 0.84 |

The differences are small, and the margin, which keeps other buckets off a piece's worker, gives most of them.

## Where it misses 1.5 times

- **Queries that do little with each row.** Every piece reads the whole bucket to find its rows, so a join that is
  little more than a scan gains little. Only pieces that storage could skip to would help.
- **A grouping that hardly reduces.** Cutting it needs a merge step, and the plan then shuffles every bucket's groups
  (2 GB here), though only the large bucket's need it. Turning cutting off keeps that plan, so "uncut" pays for it too.
- **The first run on guests** waits for their copies. Straight after a restart, the inner join took 1.94 s, then 0.68,
  then 0.5; that includes cold caches, which we did not tell apart. A query that runs once may lose by having guests.

The uncut joins here take about one second, not several, and 24 workers are not 60.
