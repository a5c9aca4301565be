# Short queries beside long ones

## The problem

We ran the [Monday workload](monday-workload.md) with its feed, jobs and analysts, on three pinned workers. To stand in for summaries, 92% of the tiles that had been seen read only three days.
Pages then wanted under two fifths of the cores. Yet a tile of under 3 ms took 298 ms at the median, and 2.2 s at the 95th percentile. With whole tiles and little memory,
such tiles waited 14 s for admission and then ran in under 100 ms, and 568 were refused.

## The causes, and what we do

| Cause | Change |
|---|---|
| Placement counted the seconds that jobs had left as a queue, so tiles herded. The workers' foregrounds had 9, 25 and 33 s of CPU | A backlog in the background adds a quarter at most to a short instance's time. Long ones see all of it |
| A worker with over eight begun jobs served all in order of arrival, and the background's were enough for that | Each queue counts its own. In a crowd, deadlines are postponed by estimates, which do not change as jobs run |
| Four costly tiles filled the pacer's window for half a second, though workers would have let short ones pass them | A query that costs far more than the usual takes no room in it |
| A query's class went by its low estimate, and its claim by the likely one. A few filled the lookups' room, and kept it while they crawled in the background | The class goes by the likely estimate too, and *costly* queries have one of their own |
| A summarised trend whose window had moved was put at its cold cost, and so queued with the jobs | Runs that had a summary teach their fingerprint, whatever the window |
| A long tile had no more of the background than the jobs | Writes, and queries past 1.5 s a thread, are charged four times |
| A dozen jobs took turns, so all held memory and spilled | Once three eighths of the memory are used, a turn lasts 3 s |
| In a peak there was a hedge for every ten tiles, on replicas as busy as the first | No straggler is hedged while most workers have 200 ms of queue, unless one is slow |
| A thread that woke waited out the background's slice | The background has a longer slice, which lets others take its core at once |

## Results

The host had a load of 60 to 120 from other work, and pinned workers got only 1.7 to 2.5 of their three cores. So each pair ran at the same time, on cores of its own, **once**, and we could not time most changes by themselves.

| | Before | After |
|---|---|---|
| **The first three, and the price of writes.** Stand-in tiles, 12 pages a second | | |
| Cores that the workers got | 2.03 | 2.25 |
| The workers' foregrounds, s of CPU | 30, 10, 26 | 28, 28, 36 |
| A tile of under 3 ms: median, p95 | 2.7 s, 8.5 s | 0.28 s, 2.3 s |
| A page: median, p95 | 5.2 s, 12.1 s | 1.0 s, 6.7 s |
| **Classes, summaries' estimates, and long turns.** Whole tiles with summaries, 7 pages a second, which was more than the cores could do | | |
| Cores that the workers got | 1.69 | 1.83 |
| Statements refused as busy | 106 | 1 |
| A tile of under 3 ms: p95 of its wait for admission | 14.6 s | 1.9 s |
| A page: median | 7.3 s | 4.2 s |

An earlier run of the first "before", which got 2.5 cores, had a p95 of 3.2 s. So a tenth more CPU matters as much as these changes, and part of each pair's difference is that.

`taskset -c 26-31 bench/run crowding --seconds 5`, in turn and once each. The later builds also have faster scans.

| Dashboards' p95 beside | Before | The first three, and the price | And slices |
|---|---|---|---|
| nothing | 21 ms | 22 ms | 17 ms |
| four jobs | 171 ms | 26 ms | 18 ms |
| 300 connections | 671 ms | 459 ms | 479 ms |

Beside that flood the workers got only 42 to 69% of their cores, and in a run with 29% the p95 was 1.9 s. So we ran it again at a load near 30, twice in turn and for 8 s, with all the changes:

| Dashboards' p95 beside | Before | After |
|---|---|---|
| nothing | 9, 11 ms | 8, 12 ms |
| four jobs | 22, 20 ms | 16, 19 ms |
| 300 connections | 12, 229 ms | 15, 261 ms |

**The flood does not tell the builds apart.** Four more gave 9 to 10 ms. Two of those had one stall of 300 to 700 ms, in a cluster's first flood and not its second. It was not in planning or admission, and we did not find its cause.
The jobs ran 37 and 41 statements before, and **26 and 23** after, on nearly as much CPU. The later build has other changes to writes, and we did not find which one costs that.

## What we got wrong

- **Long quanta.** Half of the foreground's time was in quanta of 15 to 137 ms. We blamed scans that find no rows, and made those look at the clock, which changed nothing.
  Samples from within such quanta showed the old cache's digest of joined tables (73%), which summaries have replaced, and sorts (19%), which remain.
- **A longer slice for the foreground too,** so that the I/O thread would never wait. On 150 workers its threads were then switched in 71 times a query and not 40, for 1 and 4% more CPU.

## What is left

A coordinator's cores and seals still have no shares. A job that has waited 20 s for admission is refused, unless its resource group has a wait of its own.
