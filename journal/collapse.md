# The collapse beside jobs and analysts

## The problem

At its real size, with the feed, jobs and analysts, [Monday](monday-workload.md) lost 52 to 59% of its pages at four a second, and no job finished. A quarter of the rows on a quarter of the workers failed alike,
though pages alone need 2.4 of its 6 cores. The floor is plain: dashboards have the first claim on the cores, so none should fail until they alone need all of them.

All figures are **single runs** of this, on ten cores of a host whose other cores and disk were overloaded:

```sh
bench/run monday monday --workers 6 --rows 68e6 --feed-rows 2000 --seed 4102 --warm-up 80 --duration 120 --rate 4 --with feed,jobs,analysts
```

## The loop

A worker there has 150 MiB of `memory` and 101 of `cache`. From 96 MiB past their sum the process is *overgrown*, and refuses memory to every query that holds more than a thirty-second of `memory`.
We sampled each worker every ten seconds. Pages were first refused in the sample after the largest passed that mark of 347 MiB, and it then grew to 408. At the real size, 22 of 24 workers were past it.

```text
dashboards are busy ─► jobs crawl ─► their exchange buffers stay, and the versions that they pin keep links and bitmaps alive
        ▲                                                      │
 tiles spill, fail and run again ◄── no query gets over 5 MB ◄── the process is overgrown
```

A sampling heap profile at the onset, as the mean of six workers:

| MiB | |
|---|---|
| 90 | The cache's columns |
| 72 | Exchange buffers: seven tenths of all that queries had reserved |
| 55 | Files' summaries, links and delete bitmaps, most of which no limit counts |
| 65 | Plans, summaries, scans and operators |
| 96 | Not allocated: the allocator's size classes and half-empty pages, and stacks |

**The proof.** The same policies with only that mark 300 MiB higher refused no tile and retried no attempt in 140 s, and the jobs kept up. The process then settled at 400 to 460 MiB.

**Our wrong guess** was that too many jobs had begun. With only the slots mended, and a larger part of memory for dashboards, it collapsed 20 s later, and 448 of 526 refusals of memory came while the process was overgrown.
We also suspected that slow pages of a starved job were asked for three times. They are not: a call times out only if its peer is silent.

## What we changed

| Rule | Why |
|---|---|
| **The cache pays for what no limit counts.** When a purge leaves under 48 MiB for freed pages, it gives up the difference, to three quarters of its size, and takes it back within seconds | A miss costs a little, and a refused query costs everything. It also ends the purges that followed each other: page faults are now 3% of a worker's time, where the kernel had 35 to 40% in all |
| **Buffers never borrow.** They keep to their share's part of three eighths of `memory`, and to a quarter of their query's limit | An operator's memory comes back with its attempt, and a buffer's only after a later stage |
| **A slot's tenure leaves out the wait for a core,** and long tiles have slots of their own | At 4% of a core, every job outlasted its 10 s, so all of them began |
| **A crowded-out attempt waits without working,** and is not retried after its 20 s | [It ran again for four minutes](bugs/a_crowded_out_query_waits_twelve_times.md) |
| **A straggler is hedged only if its worker is slow, or most workers have no queue in any tier** | Before, one slow worker anywhere allowed all hedges, and the jobs' backlog did not count |

Only the slots were tried by themselves. Each build took six minutes, and the others went in together.

| Pages a second | | Failed | Within 3 s | |
|---|---|---|---|---|
| 4 | before | 2,493 of 6,180 tiles | | 465 retries and 476 hedges of tiles. Builds took a third of the cores |
| 6 | these rules | none in 130 s | | No retry, 8 hedges, and the jobs kept up |
| 12, with faults | these rules | 565 of 1,618 pages | 61% | No wrong answer among 199. Commits had a p95 of 0.2 s, and the slowest job took 170 s |

| Not chosen | |
|---|---|
| A higher mark | It is the promise about a worker's size |
| Count links and bitmaps, and charge them to the queries that pin them | A quarter of the process is the allocator's own, which only measuring finds |
| Take buffers back by spilling them | Better than a quota, since an idle share's part is now unused. Not built |
| One arena, without jemalloc's extra page for each large block | With the first slots alone, one run stayed under 320 MiB for 140 s. That puts the loop off, and does not break it |

## Long tiles

With that mended, no page failed at six a second with faults, but 17% of the trends took over 3 s. Workers postponed a query's deadline by 30 times what it had used, so a tile of 150 ms on a worker let 4.5 s of newer ones pass.
And in the peak the gate held forty pages for up to 7 s, though all their work was little over a second of the cluster's.

We gave the simulation of overload a long tail of costs, at half the rate. Each cell is the percentage of all pages, and of trends, within 3 s, over twelve seeds.

| | At 0.7 of capacity | At 0.9 | 30 s at 1.1 | 60 s at 1.5 |
|---|---|---|---|---|
| Before | 98.0, 88.5 | 89.8, 70.2 | 90.4, 76.5 | 58.1, 45.0 |
| No gate | 98.3, 88.2 | 88.2, 60.8 | 80.4, 64.0 | 14.1, 5.8 |
| The gate lets in 0.4 to 0.6 of the goal until it sheds | 98.2, 88.4 | 90.8, 68.6 | 90.4, 75.6 | 59.9, 46.2 |
| 700 ms in the foreground | 98.0, 88.0 | 89.1, 68.6 | 90.2, 76.1 | 58.0, 44.2 |
| Postponed by 1 s at most | 98.8, 95.7 | 91.9, 86.1 | 91.2, 85.1 | 61.7, 55.7 |
| **By 750 ms at most while it can be in time;** 0.3 to 0.5 at the gate, no head start, and a cohort is passed for 4 s | 99.1, 96.1 | 93.5, 87.0 | 92.2, 87.2 | 61.9, 56.2 |

The bound on giving way is nearly all of the gain. It ends with the latency goal, so a burst of long queries holds up short ones of its own share for about 2 s at most, and other shares not at all.
**It costs the median page,** which went from 0.09 s to 0.14 at 0.7 of capacity, and from 0.35 to 0.57 at 0.9.

With cohorts still passed for 7 s, the slowest page of 100 waiting clients rose from 16.7 s to 18.5 in the worst of 100 seeds, and a test said so. At 4 s it is 14.2.

On the real cluster, at six pages a second with faults, no page failed in any of these. The builds differ in the executor too, and the last two were a seventh cheaper.

| Within 3 s | All pages | Trends | Trends' p95 |
|---|---|---|---|
| Before | 94.5% | 83% | 6.4 s |
| Postponed 4 times and not 30, with 500 ms in the foreground | 97.1% | 90% | 4.9 s |
| The bound and the gate's marks, with 500 ms in the foreground | 99.5% | 96% | 2.8 s |
| The same with the usual 150 ms, which we kept | 95.3% | 87% | 6.0 s |

In the last run every query stood still for 3.5 s soon after a worker had lost its disk, and most late pages are of that moment. We did not find out whether Berth or the host's disk caused it.
So these runs do not tell 500 ms from 150, and the simulation gives it about one trend in a hundred. One more run, on the final rules, lost 18 pages while the host's load was 200 and etcd did not answer.

## Two faults in the new slots, found by reading

An attempt that was taken for short work, and turned out to be batch work, kept its slot for as long as it was starved. Three such would have held up every tile. It now gives the slot up.
And a tile past 1.5 s of a core became batch work, whose slot it would now wait long for. That takes 5 s now. Neither change was measured by itself.

## What still stands in the way

- **The cores.** At twelve pages a second with faults, 69% were in time before the change for long tiles. The workers used 5.7 of their 6 cores: 3.7 for tiles, and about 1.5 outside queries.
- **Long tiles on one core.** The slowest trends at six a second took 2.8 s of CPU and 5.3 s, while half of the cores were idle.
- **Short overloads still lose pages.** `quick` at twelve a second lost 0 of 3,867 pages with seed 4103, and 98 of 3,969 with seed 931, where 0.3.0 lost 196 on a quiet host. The aim is under 1%.
  Three fifths were in the ten seconds in which one of three workers is cut off at the peak, and the rest came after a worker had lost its disk, on an overloaded host.
  The gate sheds once its queue has grown by 4 s, and then refuses all of that backlog. Two cures were simulated, and left out since they cost pages in time:

  | Percent in time, and refused | 12 s at 1.2 of capacity | 10 s at 1.5, then 20 s at 1.0 | 60 s at 1.5 |
  |---|---|---|---|
  | As it is | 95.5, 2.1 | 87.1, 9.2 | 61.9, 36.6 |
  | Shed at 8 s of growth | 93.4, 0.0 | 78.9, 5.7 | 57.8, 35.8 |
  | Refuse only what comes after the shedding has begun | 95.0, 1.0 | 85.8, 7.4 | 59.9, 38.1 |

- **A worker's state has no bound of its own.** If starved jobs pin versions for longer than the cache can pay for, it is overgrown again. They then get `53000` after 20 s, which frees the pins. No run here was longer than six minutes.

These rules were not run at the real size for this entry, nor were `bench/run crowding` and `overload`.
