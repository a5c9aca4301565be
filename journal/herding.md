# Herding

## The problem

Queries that each pick the replica with the least reported load all pick the same ones. On 600 workers, 150 scans at
once then gave the busiest worker 3 to 4 times the mean work, and 150 lookups gave it 2.9 times what the map allows.

## The designs

- **Ledger.** A coordinator charges each choice at once, and workers' replies bring in the others' charges. It also
  remembers the work that it placed in the last few seconds.
- **Guests**, on top of it. A bucket that takes much of the load gets further copies, and loses them when it cools.
- **Late binding**, after Sparrow (342b269, removed in 7bfc8cf). A query queues on every replica, and buckets go to
  those whose turn comes first.

## Work on each worker

`python3 bench/herding.py burst --rounds 5 --url ...` at 3b0391e: 150 queries at once through three coordinators, with one bucket
at 50x. The 600 workers are ten processes on each of 60 one-core virtual machines. The figures are the busiest worker's rows over
the mean in the median round, or for lookups its instances over the best that the map allows. The aim is 1.3 for both.

| Policy | Model | Scans: rows (CPU) | Worst round | Lookups |
|---|---|---|---|---|
| least loaded by the last report | 4.90 | 6.17 (5.08) | 6.20 | 2.98 |
| random | 2.13 | 2.36 (2.82) | 2.51 | 1.27 |
| ledger | 1.39 | 1.75 (2.61) | 2.02 | 1.09 |
| **ledger and guests**, three runs | 1.10 | 1.36, 1.27, 1.23 (2.00) | 1.44, 1.45, 1.28 | 1.07, 1.08, 1.05 |

![](results/herding-burst.png)

Lookups meet the aim. **Scans meet it in two runs of three, and in only one of them in every round.** The plot is of the first,
in which two workers of 600 were over 1.3 and all but seven were at 1.23 or under. By CPU time the ratio is 2.0, and these machines differ in speed by up to
2x, so the same rows cost some of them twice as much; we did not separate that from placement.

**A later build missed it in every run.** On another 60 such machines, with the build of [skew.md](skew.md), four runs gave 1.47, 1.66,
1.56 and 1.49 by rows, and 1.97, 1.45, 1.50 and 1.57 by CPU time. Lookups gave 0.96 to 1.05; guests can beat what the map allows. Only three or four workers
of 600 were over 1.3, and the 31st was at 1.12 or under. The same dozen or so took turns at the top, which suggests the large bucket's copies, of which there were
25. Without cutting it was 1.52 and 1.58, and without racing 1.46 and 1.44, so it is neither; paces do not apply to work so light. With
30 million rows instead of 10 it was 1.33 twice. Our guess is that the bucket now costs too little beside the differences between its
copies' backlogs, so that the least loaded gets it many times in a row. We did not run the earlier build on these machines. (The client's machine
had eight cores for its ten workers in those four runs. With one, three single rounds gave 1.40, 1.59 and 1.61.)

The build is not to blame. With 600 workers on one idle host, in turns, `d54e05f` gave 1.37 and 1.34 by rows, and the earlier `e61d0ed` 1.37 and 1.52. Both miss the aim there.

With one worker on each machine and 20 million rows, scans gave 1.16 (worst round 1.23) and lookups 1.04; without guests, 1.46
and 1.23. Late binding was measured earlier, with 600 processes on one busy host: 2.57 for scans and 1.71 for lookups, where the
ledger and guests then gave 1.40 and 1.18.

No choice among three replicas can get under 1.2, since they share a bucket that is 3.6 workers' load. We first gave guests only
to buckets that small queries asked for, and the model showed that the largest buckets of scans need them too.

### From 1.37 to about 1.27

We guessed that the ledger was blind because no queue built, and that remembering recent work would mend it. That was the smaller
part. The large bucket had only 8 guests, because a floor meant for idle clusters applied to a saturated one too; and a query that
keeps to one zone can use only the copies in it, which chance dealt unevenly. On the same 600 workers, five rounds each:

| Guests | Taken from the zones in turn | Weight of recent work | Median | Worst |
|---|---|---|---|---|
| 8 | no | 0 | 1.37 | 1.41 |
| 8 | yes | 0.25 | 1.34 | 1.47 |
| 16 | yes | 0 | 1.31 | 1.38 |
| 16 | yes | 0.25 | 1.26 | 1.33 |
| 27 | yes | 0 | 1.29 | 1.38 |
| 28 | yes | 0.25 | 1.22 | 1.35 |
| 27 | yes | 1 | 1.27 | 1.33 |

Rounds differ by as much as neighbouring rows do. We took a weight of 0.25 and limits between those that gave 16 and 28 guests,
since each guest must fetch every commit to its bucket.

Recent work then made a herd of its own. After a spell of scans, lookups all went to whichever holder had scanned least: on 60
workers the ratio was 1.94 without guests and 1.39 with, and it fell from round to round as the memory faded. Recent work now never
counts for more than one further lookup in the queue (bfed1b5), and an old report of a backlog is taken to drain (f57cad3). Together they
gave the 1.23 and 1.04 above. Stale reports may be why lookups once gave 1.58 on 24 pinned workers; we did not run that case again.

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
so placement now squares it (295adfa). On 12 workers, medians of five rounds after that were 128 to 233 ms when measured from 1.5 s
after the slowdown began, and 103 to 141 ms from 6 s after. That is 37%, but one worker of 12 is 8% of the cluster.

On 60 machines at 423 queries a second (`latency --rounds 5 --slow-pid ...`), the median p95 went from 160 to 192 ms. That is
20%, at the very limit of the aim, and the rounds scattered: 17, 12, 50, 3 and 26%. A narrow query relieves few workers of its zone,
so a sick one now gets relief besides those with a queue (3b0391e); we have no clean figure for what that gave.

With the build of [skew.md](skew.md) on another 60, at 421 a second and 20 million rows, nine rounds went from 93 to 99 ms. That is **6%**, and
the worst round was 15%. Nothing was changed for it, so the difference is in the machines or in cheaper queries.

### Slower processors

The meter sees a worker that is short of CPU, but not a slower processor, whose CPU time grows with its busy time. These machines differ
by 2x, and an idle cluster has no backlogs to tell placement so. A coordinator now learns each worker's **pace**: its CPU time over its
estimate, beside the median of the same fragment's attempts (99b1098). Only attempts of over 10 ms teach it, and only fragments of over 10 ms for
each worker of the cluster use it, so lighter ones are placed exactly as before. `SET berth.paces = off` is the baseline. On those 60 machines and
600 million rows of even data, in turns:

| | Without | With |
|---|---|---|
| inner join alone, s (two series) | 0.69, 0.80 | 0.48, 0.68 |
| left join alone, s | 0.88 | 0.77 |
| light left join alone, s | 0.24 | 0.17 |
| submitted plan alone, s | 0.75 | 0.58 |
| 12 clients with heavy scans, a second (three rounds) | 9.2, 9.9, 9.8 | 9.8, 10.3, 9.9 |
| 60 clients, one query in 50 heavy, a second | 326, 306, 316 | 328, 327, 333 |

A heavy query alone takes 13 to 30% less time, and a full cluster, where backlogs already say most of it, loses nothing. We did not run the
freight workload both ways.

## Guests

`python3 bench/herding.py guests`: 150 clients ask for the one large bucket on 12 workers. Its three holders answer
153 queries a second. With nine guests that is about 410 after two seconds, and the guests are gone 22 s after the
last query. (That was measured while a copy had to keep 4% of a core busy; it is now 0.8%, so guests come sooner and stay longer.)

A bucket has no more guests than its demand so far would have paid for, at a guessed 5 ns a byte, so one of 100 GB gets its first
only after 500 s of work. A unit test holds that; it has no measurement of its own.

![](results/herding-guests.png)

## Silence under load

A worker that is short of CPU answers probes late, is taken for silent, and has its work raced, which makes more load.
The limit for silence now rises when every zone has silent workers (f02a590). That has a unit test, but no measurement
by itself.
