# Where the time goes on 24 workers

[Monday](../bench/monday/README.md) at its real size: 270 million facts, and 24 workers with a core each and memory for half of what they store. [600 workers](where-the-time-goes.md) have a table of their own.

```sh
bench/run monday monday --rate 4 --warm-up 80 --duration 120 --timeline --with feed,jobs,analysts,faults --check 10
```

**The limit.** A mean page's windows have about 0.6 GB of narrow columns, which a core reads and sums in 90 ms. That is 4 ms of all 24 cores. With three round trips on one host, a page needs **about 5 ms.**

## Before: f411352e

Seed 4101, on 32 cores of a Xeon. Compilers ran beside it and took part of the workers' cores, so it is worse than a quiet host would be. fc8dd05a failed 59% of its pages on a quiet one. It is one run.

| At 4 pages a second | |
|---|---|
| Pages that failed; within 3 s | **267 of 517**; 28% |
| A page: typical; slowest 1% | infinite; infinite |
| Jobs; commits, p95 | given up; 1.1 s |
| Answers wrong, of those checked; undecided | 0 of 236; 10 |
| Workers' cores in use; coordinators' | 16.5; 0.4 |

| ms of 334 tiles that were answered | Typical | Slowest 1% |
|---|---|---|
| In all | 787 | 37,877 |
| Planning | 9 | 3 |
| Waiting for admission | 263 | 85 |
| Version and placement | 28 | 339 |
| Until half of a stage's workers had finished | 98 | 15,303 |
| From half to 90% | 237 | 12,870 |
| From 90% to the last | 150 | 9,272 |
| Workers' CPU | 112 | 9,417 |
| Attempts up to the 90%: computing; **waiting on the worker**; in messages | 7%; **90%**; 3% | 6%; **94%**; 0% |
| The last was last for: more rows; a wait on its worker; a retry or a hedge | 19%; 62%; 17% | 9%; 2%; **89%** |

No worker had over 15% of the tail. So it is neither the network nor one machine: attempts wait on workers that are busy with other work, and the slowest are run again.
The work goes first to what makes that a collapse, and then to what each row costs.

## After: 2a0210af

It has [the end of the collapse](collapse.md), [narrow exchanges](narrow-exchanges.md), [cheaper jobs](cost-of-jobs.md) and [no borrowed columns](shortcuts.md).
Seed 4177, on 32 cores of an AMD EPYC with nothing else running. So the seed, the host and the rate all differ from those above. The runs are shortened as in the command, and have no restart of all workers.

| Pages a second | 6 | 6, again | 12 |
|---|---|---|---|
| Pages that failed | **0 of 767** | **0 of 767** | 592 of 1,659 |
| Within 3 s | 98.7% | 99.0% | **48.5%** |
| A page, s: typical; slowest 1% | 0.18; 4.2 | 0.16; 3.0 | 4.1; infinite |
| Typical page over the limit | 36 times | 32 times | 820 times |
| Trends, s: p95, where 3 passes; p99 | **3.98**; 8.3 | **3.97**; 6.2 | infinite |
| The slowest job, s; commits' p95 | 29; 0.34 | no verdict | 160; 0.33 |
| Answers wrong, of those checked; undecided | 0 of 399; 13 | **not checked** | 0 of 260; 19 |
| Workers' cores in use, of 24 | 16.9 | 17.0 | 21.4 |

Our own time limit ended the second run before its check. In each run at 6, one statement that was no tile got `53200`. At 12, nearly all errors were the gate's `53000`.

| ms of a tile: typical; slowest 1% | 6 | 6, again | 12 |
|---|---|---|---|
| In all | 78; 3,010 | 73; 3,441 | 539; 12,261 |
| Planning | 6; 20 | 7; 18 | 10; 16 |
| Waiting for admission | 1; 0 | 1; 431 | 122; 257 |
| Version and placement | 8; 328 | 7; 100 | 25; 4 |
| Until half of a stage's workers had finished | 24; 971 | 25; 1,376 | 82; 957 |
| From half to 90% | 20; 530 | 19; 827 | 121; 3,124 |
| From 90% to the last | 18; 1,159 | 14; 687 | 177; **7,901** |
| Workers' CPU | 94; 3,855 | 96; 3,916 | 154; 2,477 |
| A typical tile's attempts up to the 90%: computing; waiting on the worker; in messages | 22%; 70%; 8% | 21%; 73%; 6% | 11%; 86%; 3% |
| The slowest 1% were last for: more rows; a wait on the worker; a retry or a hedge | 70%; 30%; 0% | 14%; 80%; 0% | 83%; 17%; 0% |
| **The share of all tails of the same four workers** | **85%** | **84%** | **91%** |

Beside fc8dd05a (0.3.0) on that host, in turn, each on rows that it had loaded. The three benchmarks of a column ran side by side on cores of their own.

| | fc8dd05a | 2a0210af | Each pair | Wanted |
|---|---|---|---|---|
| `monday --singly --pages 100`: CPU ms a page | 2,090, 1,899, 1,935 | 1,700, 1,675, 1,595 | 0.81, 0.88, 0.82 | **0.7: missed** |
| The same: CPU ms a commit | 778, 648, 645 | 667, 922, 774 | 0.86, **1.42, 1.20** | |
| Jobs at a quarter of the size, with the feed and 0.2 pages a second: workers' cores with little memory | 3.77, 3.34, 3.17 | 1.61, 1.34, 1.40 | 0.43, 0.40, 0.44 | |
| With plenty | 1.92, 1.74, 1.73 | 1.23, 1.05, 1.07 | 0.64, 0.60, 0.62 | |
| Little over plenty | 1.96, 1.92, 1.83 | 1.31, 1.28, 1.31 | | 1.6: met |

A commit's figure is the mean of about a dozen, with whatever seals fall into them. We did not look into its rise.

**`quick` at 12 pages a second** passed every line that was run, with three seeds. That is 9b0bc6b3 at full length, with the feed, jobs, analysts and faults, side by side on a quiet Xeon. There was no restart of all workers, and no run of twice the years.

| Seed | 931 | 4181 | 4182 |
|---|---|---|---|
| Pages that failed | 0 of 3,969 | 0 of 3,910 | 0 of 3,936 |
| Within 3 s; p95 | 98.1%; 1.10 s | 98.4%; 1.08 s | 100%; 0.28 s |
| Answers wrong, of those checked | 0 of 814 | 0 of 768 | 0 of 787 |

With seed 931, fc8dd05a had lost 196 pages on another quiet host. An earlier build of this work lost 98 on a busy one, since [a short overload sheds its backlog](collapse.md#what-still-stands-in-the-way). 24 a second was not run.

## What stands in the way

1. **Four workers are nearly all of the tail.** We take three of them for the giant bucket's voters, and did not check that. It has an eighth of the rows on an eighth of the cores, so it gets no read replicas, but those workers have their other buckets too.
   At 12 a second the gate refuses a third of the pages while 2.6 cores idle. Spreading that work comes first.
2. **A page still takes 18 times its limit in CPU,** and twice the 850 ms that the peak allows. Of the sixth that was gained, over half is probably the deletion of borrowed columns, which gave a tenth with another seed. The rest is flat: scans are a third of the workers' time,
   [facts are still shuffled to the large dimension](costliest-tiles.md), a join of facts takes 9 to 12 ns a row, and [summaries gain little for windows under 200 days](summaries-at-the-real-size.md).
3. **Six pages a second, with jobs and analysts, take 17 of 24 cores.** So a trend of 4 s of CPU waits for most of its time, and misses its line.
