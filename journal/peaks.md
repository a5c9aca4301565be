# Monday's peak, and workers with little memory

## The problem

[Monday](monday-figures.md) failed at both sizes. Its peak has 18% of the pages, so the peak alone decides every p95. It leaves a page about 100 ms of `quick`'s workers, and less while one is cut off.
With the real size's memory (`quick` with 145 MiB of `memory` and 96 of `cache`), even 5 pages a second collapsed.

All figures here are **single runs** of seed 1, on six cores of a busy host that at times lost a quarter of its time to other machines. Only pairs compare.

## What we found

| Cause | How we knew | Change |
|---|---|---|
| A page's long tile shared a fifth of a core with the jobs and five analysts | Tiles of 0.3 to 1 s of CPU took 4.7 s, and shorter ones 0.5 | Batch work has a queue of its own, and runs when a core is free |
| Attempts that took turns all held memory, so all spilled, and more became long | 310 queries ran at once, and partials had 9 hits a second to 148 misses | An attempt takes a slot, of which a worker has one for each 40 MiB |
| Seven shares had equal parts of the memory, so pages spilled from 15 MiB | By reading | A share of mostly short queries counts eight times |
| A small worker's own state took it past its limits, so it gave back every freed page after each 16 MiB | The kernel had 31% of its time | It does so only from 80 MiB past them. The kernel then had 20% |
| Jobs were refused after 20 s, and tried again | They were given up | A costly write waits until its statement's timeout |
| The giant account's bucket had one home, which kept all its other buckets | Arithmetic: 43% of the work on one of 3 workers, and 18% on one of 24 | Homes allow for rounded sizes, and a giant's voters take turns |
| All the summarised buckets of an absent worker went to the next voter | By reading | Half go to each |

## Batch work

| Option | Outcome |
|---|---|
| A third set of threads at niceness 19 | Not built. They would hold locks while they starve, and would starve beside any other process |
| Promote a batch query once it is old | Not built. An old job would then pass every new query of an analyst |
| Keep tiles of up to 0.7 s a core in the foreground, and postpone deadlines 8 times and not 30 | The last column below: no gain for trends, and the median page tripled |
| **Hold quanta back in the run queue, with one patience for all** | Chosen |

An analyst's query and a trend's tile cost about the same, so cost cannot tell them apart. Their shares' habits do: a tile comes among many short queries.

Seven pages a second for 100 s, with a peak of 30 s, a cut of 10 s, the other faults, the feed, jobs and analysts. The later builds have all but the last change above.

| Seconds | Before | After | Tiles in the foreground |
|---|---|---|---|
| `trend`: p95, p99 | 12.8, 22.4 | 5.0, 7.1 | 5.6, 12.2 |
| All pages: median, p95 | 0.24, 4.0 | 0.13, 2.4 | 0.44, 2.5 |
| Ad hoc queries, p95; the slowest job | 14.9; 47 | 9.2; 47 | 20.9; 74 |

**What it costs.** Beside a flood of short queries, batch work has 4% of the cores for 40 s, where it had 17%. A role whose dashboards are all long counts as batch work.

## Little memory

Five pages a second for 60 s after 30, with the feed, jobs and analysts. The changes were not timed apart.

| | Before | After | With one arena for large blocks | And huge pages | With one arena for all |
|---|---|---|---|---|---|
| Pages that failed, of those that had ended | 101 of 261 | 0 of 354 | 0 of 357 | 0 of 358 | 0 of 345 |
| The median page in the worst 10 s | infinite | 1.8 s | 2.9 s | 2.9 s | 1.6 s |
| Partials' hits a second | 4 | 175 | 179 | 176 | 170 |
| The kernel's part of the workers' time | 31% | 20% | 19% | 24% | 19% |

The last three gained nothing, and were left out. **At 12 pages a second it is still overloaded,** and two pages in five fail. A page there costs about 195 ms even at 3 a second:
scans' misses are 28% of that, page faults 13%, and spilled joins 9%. Jobs cost twice what they do with ample memory.

## What failed: setting the costliest queries aside

A tenth of the tiles take two thirds of the time. So f920fe10 sent up to the costliest quarter of a late share's queries to the background, and 5932bc1e took that out again. In a lasting overload of `quick`, the median page
was mostly under 2 s, where it had been up to 24. But 1,408 tiles were refused, and not 262, in a run that also got 8% less CPU. Their one queue stayed at its limit of 20 s, and refused cheap and costly alike.
A refused tile also leaves no summary.

## Tried, and left out: the cheapest first among overdue queries

Once queries are a second overdue, the pacer let each give way for 60 times its time on the cluster, up to 3 s. That [gained a little with both seeds](monday-figures.md), in one run each, and made no line pass.
It had no run of the tests of shares or overload, so it is not in the product. It is worth taking up.

## The other benchmarks

One small run each on six cores. The later build also has other changes to the executor and to summaries.

| | Before | After |
|---|---|---|
| `crowding --seconds 8`: p95 in ms beside nothing, trends, jobs and a load | not run | 7, 14, 16, 15 |
| The same beside the flood, where the aim is 150. [Earlier runs](short-beside-long.md) had 9 to 261 | not run | **192** |
| `herding burst --workers 5 --rows 1000000`: the busiest worker's CPU over the mean; p95 | 1.18; 0.14 s | 1.04; 0.25 s |
| `skew --workers 4 --rows 6000000`: split over even | 0.91 to 1.96 | 0.86 to 2.44 |
| `fanout --workers 6 --rows 2000000`: 7 MB and 56 MB | 11 and 36 ms | 20 and 40 ms |

## What we got wrong

We took the real size's restart of 207 s for the workers'. In a later run, no worker's process was listed in the 50 s after the kill. The benchmark first takes some 60,000 files out of the kernel's cache, and did so on a thread
that shares the interpreter's lock with its overloaded driver. It now uses a process, which also makes its evictions every 10 s more thorough. The workers then answered within about 15 s.

In an overload, commits were up to 30 s late, while their statements took a mean of 13 to 59 ms on the coordinators. We suspect the driver, which opens a connection for each tile that waits, but did not show it.
