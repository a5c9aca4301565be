# One bucket at fifty times the rest

## The problem

With 14 buckets a worker, a bucket at 50x is over three workers' fair load. In the model (`examples/model.rs` in
`crates/placement`, 600 workers) the best uncut placement leaves the busiest worker at 3.64 times the mean. On a
running cluster the uncut joins below take 2.3 to 4 times as long as on even data.

## What we do

A unit that costs more than one core's fair load is cut by the values of the columns that the planner allows. Pieces
go to the holders' cores, and to guests where that saves over 100 ms or the bucket has them already. Rendezvous hashing
picks the guests, so a copy is made once. Nothing is cut whose holders have a queue longer than the unit, since cutting adds work.

`python3 bench/skew.py --rows 300000000 --no-duckdb --url ...` at about 3b0391e: 60 one-core virtual machines, whose speeds
differ by up to 2x, so that the slowest sets the time on even data too. 819 buckets, 300 million rows joined to 150 million,
and a cache of 1.7 GB each, which holds them. Medians of five runs, once the guests had their copies. Cut and uncut answers
were compared with each other; the same queries are compared with DuckDB's at the default size. Each cell has the bucket with
many keys, then with one. The aim is 1.5.

| Query | Even, s | Cut / even | Uncut / even | Slowest instance's CPU s: even | cut | uncut |
|---|---|---|---|---|---|---|
| inner join | 0.34 | 1.18, 1.23 | 3.78, 2.93 | 0.31 | 0.36, 0.36 | 1.19, 0.91 |
| left join | 0.42 | 1.24, 1.28 | 2.40, 2.94 | 0.38 | 0.48, 0.47 | 0.94, 1.14 |
| full join | 0.35 | 1.38, 1.32 | 3.97, 2.41 | 0.33 | 0.45, 0.39 | 1.30, 0.78 |
| semi join | 0.32 | 1.12, 1.11 | 3.75, 3.00 | 0.30 | 0.34, 0.33 | 1.13, 0.89 |
| anti join | 0.33 | 1.16, 1.28 | 3.91, 2.27 | 0.32 | 0.36, 0.39 | 1.21, 0.68 |
| group by the key | 1.64 | 1.08, 1.09 | 3.28, 2.37 | 1.52 | 1.64, 1.63 | 4.15, 2.82 |
| group by key and more | 0.92 | 1.48, 1.48 | 5.17, 3.50 | 0.85 | 0.90, 0.93 | 2.79, 1.90 |
| shuffle join | 0.49 | 1.17, 1.16 | 1.21, 1.84 | 0.07 | 0.10, 0.09 | 0.09, 0.17 |
| shuffle join, the hot key NULL | 0.47 | 1.11, 1.14 | 1.14, 1.87 | 0.07 | 0.10, 0.09 | 0.08, 0.11 |
| plan with `split` `by` | 0.33 | 1.04, 1.02 | 4.14, 2.86 | 0.30 | 0.33, 0.33 | 1.28, 0.91 |
| plan with `split` `rows_of` | 0.33 | **1.52**, 1.15 | 1.65, 1.51 | 0.31 | 0.47, 0.35 | 0.53, 0.46 |
| join on the key alone | 0.19 | **2.50**, 1.37 | 1.86, 1.30 | 0.12 | 0.38, 0.20 | 0.28, 0.16 |

![](../docs/results/skew.png)

The uncut joins take 0.7 to 1.4 s, not several: we sized the data before joins became twice as fast. Only the groupings take
3 to 5 s uncut.

## The wrong guess: more guests can only help

On the first run on these machines the cut inner join took 1.0 to 2.9 s, against 0.7 on even data. The bucket had become
popular and was gaining a guest every run or two, and its pieces went to whichever copies were free. So most runs waited for one that
had first to fetch or decode 26 million rows. Pieces now keep to the first copies that have cores enough, and a large bucket
that is not cut stays with its holders unless they have a queue (c6edbe9).

## A grouping that hardly reduces

Cutting it needs a merge step. At first every bucket's groups were shuffled to that, which took 1.86 times as long as on even data
(on 24 pinned workers). The planner now sets the large buckets apart, in a fragment of their own, and the others finish their groups
in place (ea6d1e3). What is left is the large bucket's own shuffle, 0.5 s of waiting for the network for 0.05 s of CPU. It is only just
inside the aim, and was outside it (2.3 and 1.9) in a run with a cache of 1.2 GB and fewer runs to warm up.

## How fine to cut

We first aimed each piece at a whole fair load, and guessed that a piece repeats a tenth of the unit's cost. But the
slowest instance of the inner join, estimated at 262 ms, took 500 ms. Seconds, with many keys, on 24 pinned workers
of a busy host and 60 million rows:

| Aim, least aim, margin on a piece's charge | inner join | semi join | key alone | group by the key |
|---|---|---|---|---|
| 1.0, 0.5, none | 0.52 | 0.51 | 0.33 | 1.07 |
| 1.0, 0.5, 1.5 | 0.46 | 0.51 | 0.28 | 1.07 |
| 0.8, 0.35, none | 0.47 | 0.51 | 0.30 | 1.09 |
| **0.8, 0.35, 1.4** | 0.43 | 0.52 | 0.29 | 0.99 |
| 0.6, 0.25, 1.3 | 0.45 | 0.51 | 0.30 | 1.01 |
| even data | 0.37 | 0.46 | 0.17 | 0.84 |

The differences are small, and the margin, which keeps other buckets off a piece's worker, gives most of them.

## Where it misses

- **Queries that do little with each row.** Every piece reads and hashes the whole bucket to find its rows, and builds the
  repeated side's table again. In a profile with three pieces, finding the rows was 28% of a piece's time. Such a piece on a slow
  machine takes longer than the whole bucket on a fast one, so with many keys the join on the key alone **loses** by being cut.
  Hashing once instead of twice and selecting without a branch (62bae69) was not enough. Only pieces that storage could skip to would be.
- **The first run on guests** waits for their copies. Straight after a restart, the inner join took 2.9 s, then 0.8,
  then 0.5; that includes cold caches, which we did not tell apart. A query that runs once may lose by having guests.
- **An outer join whose hot key is on the side that is extended with NULLs**, and is its only key, cannot be cut: no piece
  knows whether another found a match.
