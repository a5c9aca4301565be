# Herding

## The problem

Queries that each pick the replica with the least reported load all pick the same ones. On 600 workers, 150 scans at
once then gave the busiest worker 3 to 4 times the mean work, and 150 lookups gave it 2.9 times what the map allows.

## The designs

- **Ledger.** A coordinator charges each choice at once, and workers' replies bring in the others' charges.
- **Guests**, on top of it. A bucket that takes much of the load gets further copies, and loses them when it cools.
- **Late binding**, after Sparrow (342b269, removed in 7bfc8cf). A query queues on every replica, and buckets go to
  those whose turn comes first.

## Work on each worker

`python3 bench/herding.py burst`: 150 queries at once through three coordinators, with one bucket at 50x. The figures
are the busiest worker's over the mean, or for lookups over the best that the map allows.

| Policy | Model, 600 | 600 processes: rows (CPU) | 24 pinned: rows (CPU) | Their p95 | Lookups, 600 processes |
|---|---|---|---|---|---|
| least loaded by the last report | 4.90 | 4.05 (3.52) | 2.62 (2.54) | 3.29 s | 2.86 |
| random | 2.13 | 2.34 (2.09) | 2.01 (1.92) | 2.66 s | 1.07 |
| late binding | | 2.57 (2.14) | 2.56 (2.77) | 4.03 s | 1.71 |
| ledger | 1.40 | 2.05 (2.13) | 1.35 (1.45) | 1.96 s | 1.07 |
| **ledger and guests** | 1.11 | 1.40 (1.50) | 1.14 (1.15) | 1.54 s | 1.18 |

![](../docs/results/herding-burst.png)

The aim is 1.3. With a core for each worker it holds. **With 600 processes on 32 cores it does not**: two earlier runs
gave 1.36 and 1.32. Our reading is that a worker with more work there just takes more of the shared cores, so no queue
builds for the ledger to see; without guests it does little better than chance. We have not run it on 600 machines.

On 24 workers the lookups' ratio was 1.37 without guests and 1.58 with, and we did not find out why.

No choice of replicas can get under 1.2, since three holders share a bucket that is 3.6 workers' load. We
first gave guests only to buckets that small queries asked for, and the model showed that the largest buckets of
scans need them too.

## Latency

`python3 bench/herding.py latency`: 12 pinned workers at 60% of their highest rate, 30% scans and 70% lookups. The slow
worker shares its core with nine busy loops, which slowed it 12 times by its own meter. Clusters ran at a raised priority.
The host's load average was over 100 throughout, so trust only large
differences. p95 in ms, for each of two rounds:

| Policy | Normal | One worker at a tenth |
|---|---|---|
| least loaded | 1,200, 634 | 2,195, 1,070 |
| random | 274, 398 | 31,138, 39,758 |
| late binding | 785, 2,219 | 3,024, 1,860 |
| ledger | 175, 161 | 880, 350 |
| ledger and guests | 140, 146 | 282, 289 |

Late binding lost. Our workers run many instances at once and do not keep a core idle for a reservation, so it seems
that a worker that answers one query early answers them all early: the herd again. Adding the ledger's backlogs to it
gave 199 and 420 ms normally, but 3,340 and 3,957 with the slow worker. It also costs a round trip to every replica.

### The slow worker

A worker reports its busy time over its CPU time. Taken at face value, that doubled p95, as above,
so placement now squares it (295adfa). Medians of five rounds after that: 128 to 233 ms when measured from 1.5 s
after the slowdown began, and 103 to 141 ms from 6 s after. **The aim of 20% is missed**: it is 37% once settled. Two things
are known to be in that figure: the meter's half-life is 2 s, and one worker of 12 is 8% of the cluster, which it is not
among 600.

## Guests

`python3 bench/herding.py guests`: 150 clients ask for the one large bucket on 12 workers. Its three holders answer
153 queries a second. With nine guests that is about 410 after two seconds, and the guests are gone 22 s after the
last query. How large a bucket is does not enter into it, so a very large one may be copied to no good purpose.

![](../docs/results/herding-guests.png)

## Silence under load

A worker that is short of CPU answers probes late, is taken for silent, and has its work raced, which makes more load.
The limit for silence now rises when every zone has silent workers (f02a590). That has a unit test, but no measurement
by itself.
