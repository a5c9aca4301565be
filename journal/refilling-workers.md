# Placement beside a worker that refills

## The problem

An empty worker stayed its buckets' home, and refused nearly all that it was sent. Each refusal became further attempts on the other voters, so pages were slower than while it was dead.

## Options

| Option | For | Against |
|---|---|---|
| **One flag in each reply's load, which makes the worker a last resort** | Costs nothing, and the first refusal tells the coordinator | It serves nothing until it has everything |
| The set of replicas that it lacks | It serves each bucket as soon as that is there | Homes would move with every bucket that arrives, and a summary is of all the buckets that a worker was given. Every fragment would miss throughout |
| Set the flag whenever any replica lags | Simpler | A worker lags for a moment after each commit that it missed, and for good if no peer has a replica |

The flag is set while replicas lag, if the worker has not caught up since it started or its last pass of repair ran out of time while rows were coming.
In `tests/test_which_copy_is_read.py` it refused 9 queries before.

## On a real cluster

Three runs of each build, in their order, on a quiet AMD EPYC host, with other benchmarks on other cores. There are three workers of one core, so the one that is lost is also a zone.

### `bench/run refill`

It checks every answer. It gives one p95 for a whole refill, and its times are in steps of 2 s.

| | 069de347 | 406b3982 |
|---|---|---|
| p95 with the worker dead, ms | 66, 58, 60 | 36, 52, 48 |
| p95 in its refill, ms | 67, 40, 40 | 36, 61, 55 |
| The refill, s | 18, 16, 18 | 14, 14, 14 |

So a refill's p95 is 1.0 to 1.2 times a dead worker's. This workload never showed the problem, and in two runs of three the old build was the quicker in a refill, perhaps because its worker served buckets as they came.

### Monday's pages

`quick` with its feed, seed 912, at 12 pages a second. A worker is dead for 20 s, and then starts empty. The script is not in `bench/`, and counts errors but checks no answers.

| Build | p95 of each 5 s while it is dead, s | While it refills | Attempts that it refused | The refill, s |
|---|---|---|---|---|
| 069de347 | 3.7, 0.8, 4.8, 6.7 | 5.7, 5.2, 8.3, 5.8 | 1,619 | 18 |
| | 1.3, 0.6, 4.6, 6.7 | 6.2, 4.8, 4.2 | 1,285 | 13 |
| | 1.8, 0.4, 2.2, 1.7 | 1.5, 1.2, 2.0, 0.7 | 1,214 | 16 |
| 406b3982 | 1.4, 0.3, 0.6, 0.8 | 1.2, 0.5 | 9 | 9 |
| | 2.3, 0.6, 0.9, 0.8 | 1.1, 1.3 | 10 | 10 |
| | 1.6, 0.7, 3.8, 2.5 | 1.3, 1.0 | 0 | 10 |

The refusals are gone, and the refill is quicker. Its median page takes 0.05 to 0.08 s, where it took 0.06 to 4.3.

**These runs do not settle whether every 5 s stays within 1.5 times a dead worker's p95.** The refill's worst is 0.9, 0.6 and 0.3 times the worst with the worker dead, but 1.8, 1.6 and 0.7 times the median.
The old build also passes by the first measure. Each 5 s has only 60 pages, and its p95 goes from 0.2 to 2.2 s with all workers up. The same pages must be compared with a worker that stays dead.
