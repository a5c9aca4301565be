# Where the time goes

The newest figures are those of [the second run for 0.3.1](#the-second-run-for-031).

## The question

On 600 workers with a core each, under Monday's pages and feed, how far is a page from the least time that the hardware needs, and where is the rest spent?

One host cannot say. There 600 workers share 32 cores, so a busy worker takes an idle one's core, no stage has a tail, and there is no network.
The target is 600 workers and 8,192 buckets, so no smaller cluster answers it.

## The method

`bench/run monday fleet --url URLS --seed 921 --with feed --timeline`: a mart of a billion rows in 8,192 buckets, and a commit of 30,000 rows each second. That is the work of all four of `marts`, on a quarter of their rows.
The machines' disks of 24 GB hold no more for the judge. It is 75 GB with replicas, and so nowhere near the target's 900 TB.

Eight workers shared each of 75 machines of eight virtual EPYC cores, each pinned, with 1.8 GiB of `memory` and 1.2 GiB of `cache`. There were three coordinators of eight cores, three members of etcd, and TLS.
The network was tunnels that use the machines' own cores, with a round trip of about 2 ms, and machines' speeds may differ twofold. There were no jobs, analysts or faults. **Each column is one short run.**

Tiles are a sample, followed through the coordinators' records of their attempts (`bench/monday/timeline.py`). Only the chain of stages that a tile waited for counts. Machines' time is from `/proc/stat`.

**The limit.** A mean page's windows have 2.2 GB of narrow columns. A core reads and sums those at about 7 GB/s, so a page needs 330 ms of CPU, or 0.6 ms of all 600 cores. Three round trips are left: the client's, the version's and one stage's.
So the limit is **about 7 ms** for a mean page, and 4 cores for 12 pages a second. While the giant account's bucket, with 12.8% of the rows, is on three cores, it is 20 ms.

## Before: 1dec5f87

| | 1 page a second, 60 s | 12 a second, 90 s |
|---|---|---|
| A page: typical; slowest 1% | **370 ms; 27 s** | **76% were refused or took over 60 s** |
| Typical page over the limit | 53 times | |
| A commit: typical; p95 | 0.40 s; 0.51 s | 0.51 s; 1.43 s |
| Answers wrong, of those checked | 0 of 129 | 0 of 40 |

| ms of a tile: typical; slowest 1% | Of 144 tiles | Of 74 that were answered |
|---|---|---|
| In all | 91; 24,842 | 15,075; 59,630 |
| Planning | 7; 8 | 10; 35 |
| Waiting for admission | 0; 0 | **12,779**; 17,874 |
| Version and placement | 17; 34 | 1,944; 499 |
| Until half of a stage's workers had finished | 21; 10,629 | 262; 246 |
| From half to 90% | 8; 88 | 18; 39 |
| **From 90% to the last** | **35; 14,078** | 61; **40,934** |
| Between stages, and the result | 3; 6 | 2; 2 |
| A typical tile's attempts up to the 90%: computing; waiting on the worker; in messages | 7%; 26%; 67% | 3%; 33%; 63% |

| Of the workers' machines' time | | |
|---|---|---|
| Computing, in Berth | 3.5% | 8.4% |
| The kernel and the tunnels, which is mostly sending; MB/s sent | 3.6%; 294 | 6.6%; 783 |
| Waiting for a disk; MB/s read and written | 0.1%; 62 and 145 | 0.1%; 34 and 83 |
| Stolen by the hosts | 1.3% | 1.5% |
| **Idle** | **91.5%** | **83.3%** |
| The median worker is busy | 4% | 10% |
| **The three busiest** | **52 to 69%** | **85 to 97%** |
| Coordinators' machines are idle | 90% | 70% |

| Why the last was last, by share of all tails | | |
|---|---|---|
| More rows | 45% | 60% |
| It was a hedge or a retry, of such a one | 45% | 31% |
| It waited on its worker | 8% | 8% |
| Its messages were slow | 2% | 1% |
| A slower machine; a fault | 0%; none | 0%; none |
| **It was one of the giant bucket's three voters** | **90%** | **99%** |

## What that says

1. **It is the tail, and three workers are all of it.** A bucket of over 2 GiB gets no read replica, since queries would wait for the copy. So an eighth of all work stays on three cores, while 597 idle. Even the slow tiles'
   halves wait for them: a stage that reads a shuffle fetches its rows from those three. The cluster's capacity is under 3 pages a second.
2. Then the work itself. A tile takes 1.1 s of the workers' CPU, so a page takes 21 times its floor.
3. Then the messages. Two thirds of a typical attempt's time pass outside its worker, and 17 ms before the first one starts.

We had guessed that coordinators and wide stages would be the limit on 600 workers. They were 70% idle.

The load took 638 s with its seals, in 12 streams of 120,000 rows a commit. Workers were 82% idle and coordinators 54%, so each stream mostly waited for its own commits.

## With read replicas of the giant bucket

The question: do [copies made beforehand](large-read-replicas.md) end that tail, how soon, and what is the limit then?

It was a second cluster of the same shape, on far busier hosts: **they stole 14% of the workers' time, up to 32% of a coordinator's, and about half of the driver's.** So these columns compare poorly with those above.
Each is 90 s at 12 pages a second, after 300 s of warm-up where the first had 30. The second build came after the first on the same disks. It adds borrowed columns, proven keys, percentiles by bins, joins in parts and the gate.

| | Before | The copies alone: 0180225c | 5bfa3fbe |
|---|---|---|---|
| Pages that failed | 76% | **0 of 1,188** | **0 of 1,188** |
| A page: typical; slowest 1% | | 1.9 s; 22.6 s | 1.9 s; 20.5 s |
| Within 3 s | 14% | 60% | 62% |
| The same in the last minute, once the queue had gone | | 82% | 81% |
| Typical page over the limit of 7 ms | | 270 times | 280 times |
| **A commit is late by: typical; p95** | 0.5 s; 1.4 s | **38 s; 45 s** | **122 s; given up** |
| Answers wrong, of those checked; undecided | 0 of 40; 0 | 0 of 77; 1 | 0 of 84; 2 |
| Workers' cores in use | 71 | 245 | 198 |

| ms of a tile: typical; slowest 1% | Of 179 tiles | Of 191 |
|---|---|---|
| In all | 705; 22,425 | 849; 18,999 |
| Planning | 8; 12 | 7; 8 |
| Waiting for admission | 18; 14,427 | 156; 12,605 |
| Version and placement | 38; 342 | 55; 269 |
| Until half of a stage's workers had finished | 90; 4,079 | 131; 1,800 |
| From half to 90% | 218; 1,567 | 223; 2,293 |
| From 90% to the last | 327; 1,991 | 271; 2,008 |
| Between stages, and the result | 6; 7 | 6; 16 |
| A typical tile's attempts up to the 90%: computing; waiting on the worker; in messages | 5%; 32%; 63% | 5%; 47%; 48% |
| Workers' CPU for a mean tile | 2,428 | 1,840 |

| Of the workers' machines' time | | |
|---|---|---|
| Computing, in Berth | 40% | 35% |
| The kernel and the tunnels; **MB/s sent** | 18%; **6,225** | 17%; **5,752** |
| Waiting for a disk | 0% | 0% |
| Stolen; idle | 14%; 28% | 14%; 35% |
| The median worker is busy; the eight busiest | 46%; 83 to 91% | 39%; 74 to 79% |

| Why the last was last, by share of all tails | | |
|---|---|---|
| More rows | 37% | 26% |
| A hedge or a retry | 29% | 33% |
| It waited on its worker | 31% | 29% |
| Its messages were slow | 3% | 13% |
| The largest share of any one worker | 8% | 18% |

The sample takes as many tiles from each half second, so it has too few of those that came in a peak.

## What stands in the way

1. **The feed falls behind, and we do not know why.** One session commits each second, so a commit of over a second is a debt that grows. It began at about the time when most copies were ready.
   The suspects are the giant's voters, which now also send each commit and seal to 29 copies; workers that are four times as busy; and the stolen time. Time a commit's steps, with `berth.read_replicas` on and off, before anything else.
2. **Workers send 6 GB a second, which is 500 MB a page,** and the median one is 40% busy where the floor is under 1%. We did not measure what is sent. The plans that we read shuffle facts to a large dimension,
   or send it to every worker as bitmaps. Borrowing its labels would end both.
3. **The copies take four minutes to come,** and until then half of the pages fail. A restart of the coordinators begins that again, even if the workers still have the copies.
4. **The gate did not help in those minutes.** It refused 10 tiles early, while 7,000 waited out their 20 s, and about 2 pages a second were in time with it or without. Here three workers were the limit, and not all of them, as in its simulation.
5. A third of the tail is hedges, and one coordinator sent 12,000 in four minutes. Half of an attempt's time passes outside its worker.

Not run: faults, a refill, jobs and analysts.

**Loads.** In commits of a million rows, which are staged, the same 12 streams loaded 0.5 million rows a second, and a `COPY` took 4 to 13 s. In commits of 120,000 and 24 streams they loaded 1.2 million on those hosts, and the first cluster's 12 streams 1.7.
A coordinator was two thirds idle in the slow case, so it is the wait for each flush, as was suspected, and not CPU. A stream whose coordinator's machine was replaced waited for good: the driver sets no TCP keepalive.

## The question for 0.3.1

Three things above have no known cause. In which step of a commit is the time lost, and is it lost with `berth.read_replicas` off too? What are the 500 MB of a page, and which tiles send them?
Where do the first four minutes go? And once those are mended, do the feed and the pages hold, also while workers and a coordinator fail?

The feed does not fall behind with 12 or 33 workers on one host, and an exchange's bytes and messages grow with the number of workers. So it takes the same 600 cores: one run to measure, and one after the fixes.

## The first run for 0.3.1

The layout was the same, with seed 4111. The build was 0.3.1 before its work on speed, with the logs of commits and `berth_call_bytes_total`. **Each figure is one run.** Of 217 answers that were checked, probes among them, none was wrong, and 3 more were undecided.
The hosts stole 9% of the workers' time, and about half of one coordinator's.

| Seconds from the first page | 0 to 60 | 60 to 150 | 150 to 240 | 240 to 330 | 330 to 420, with the peak |
|---|---|---|---|---|---|
| Pages that failed | 71% | 41% | 2% | none | **37%** |
| Within 3 s | 18% | 18% | 28% | 83% | 30% |
| Read replicas that a coordinator has ready at the end, of any bucket | 7 to 16 | 32 | 45 | 45 | |

1. **The feed** [waited for the slowest of all workers](slowest-of-600.md). Read replicas were not the cause.
2. **The first four minutes** were the copies' coming, one in about 5 s. With 32 of them, 20 were still over 90% busy, and the median worker about a third: an eighth of the rows were on a twentieth of the cores.
   Of 135 wide scans of facts, 116 did not split the giant at all. Its attempts took up to 18 s for 1 s of CPU.
3. **Of the 6.4 GB that workers sent a second, 6.2 were exchanges.** Copies' files were 0.2, and replies 0.04. Coordinators sent 0.09 of plans, and 0.01 of commits.
4. **A second collapse was new to us.** The relays of broadcasts were always the same 32 workers. In the peak they sent up to 460 MB/s each, where the 41st sent 23.
   Their machines fell silent for seconds, and workers were taken for down 159 times. There were 1,060 retries and 2,420 hedges a second, and each fetched its broadcast again.

| Exchanges of 1,321 sampled tiles | Share of the bytes, as Arrow | Tiles' share of the CPU | How many | MB each |
|---|---|---|---|---|
| Facts' rows, shuffled to `consignees` over relays, and so sent twice | 36% | 15% | 149 | 214 |
| Partial groups of facts. A few tiles have millions | 32% | 73% | 905 | 32 |
| Key bitmaps of 4 MB, broadcast to about 500 workers | 15% | 3% | 7 | 1,963 |

**The load took 310 s with its seals, where it took 638.** Thirteen of the workers' machines made the rows, and each sent its part in one transaction. Two coordinators had finished theirs after 180 s, and the starved one after 280.

## The second run for 0.3.1

The build was a1ef2755, with all the work on speed, on a new cluster of the same layout, and the seed 4112. A slightly earlier build loaded it, in 236 s, and the giant's copies came meanwhile.
All workers and coordinators were then restarted, and the pages began 30 s later: so caches and summaries were cold, and the copies and the kernel's cache were there.

`bench/run monday fleet --url URLS --with feed --warm-up 300 --duration 300`, where the benchmark's own times are 600 and 1,800 s. Each half has a peak of 24 pages a second.
**Each column is one run, and their seeds and hosts differ:** this one's stole half as much, and starved no coordinator. The gains of single changes were not measured here.

| | The first run's last 120 s | The first minute | **The last 300 s** | All 600 s | Must; aim |
|---|---|---|---|---|---|
| Pages that failed | 457 of 1,601 | 0 of 726 | **0 of 3,953** | 0 of 7,911 | under 1%; none |
| Within 3 s | 43% | 97.2% | **99.1%** | 99.0% | 90%; 99% |
| A page: typical; slowest 1% | 17 s; failed | 0.40 s; 6.2 s | **0.31 s; 2.9 s** | 0.30 s; 3.1 s | |
| Typical page over the limit of 7 ms | | | 44 times | | |
| A commit is late by: typical; p95 | given up | 0.47 s; 1.28 s | **0.42 s; 0.91 s** | 0.42 s; 0.91 s | p95 2 s; 0.5 s |
| Workers' cores in use | 193 | | 121 | | |
| MB that workers send for a page | 640 | | **120** | | |

**The musts hold, and the aim for commits does not.** Of 53,438 answers, 104 tiles and all 548 probes were checked, and none was wrong.

| ms of a tile: typical; slowest 1% | The first run, 247 tiles | The second, 1,101 |
|---|---|---|
| In all | 769; 38,557 | **130; 1,889** |
| Planning | 14; 8 | 12; 18 |
| Waiting for admission | 291; 6,201 | 0; 3 |
| Version and placement | 40; 1,929 | 18; 314 |
| Until half of a stage's workers had finished | 112; 17,625 | 23; 542 |
| From half to 90% | 111; 4,972 | 10; 310 |
| **From 90% to the last** | 196; 7,804 | **63; 683** |
| Between stages, and the result | 5; 18 | 3; 17 |
| A typical tile's attempts up to the 90%: computing; waiting on the worker; in messages | 7%; 34%; 60% | 13%; 14%; 74% |
| A mean tile: the workers' CPU; the attempts that it waits for | 1,279; 321 | 884; 217 |

| Of the workers' machines' time | | |
|---|---|---|
| Computing | 21% | 18% |
| The kernel and the tunnels; MB/s sent | 18%; 8,590 | 8%; 1,570 |
| Waiting for a disk | 0.1% | 0.1% |
| Stolen; idle | 9%; 52% | 4%; **70%** |
| The median worker is busy; the busiest | 25%; 62% | 18%; 55% |
| The most that one worker sends, MB/s | up to 460 in the peak | 28 over the whole time |
| Hedges; retries, a second | 2,420; 1,060 | 253; 48 |
| Coordinators' machines are idle | 59% | 68% |

| Why the last was last, by share of all tails | | |
|---|---|---|
| It waited on its worker | 27% | 45% |
| More rows | 15% | 38% |
| A hedge or a retry | 52% | 11% |
| Its messages were slow | 7% | 7% |
| The largest share of any one worker | 8% | 9% |

### With faults

The same command again on that cluster, with 300 s and 150 s, so most of its pages had been seen before. Figures are of what was due while each fault lasted.
**No page or commit failed.** Of 39,990 answers, 99 tiles and all 402 probes were checked. None was wrong, and one more was undecided.

| | Pages | Within 3 s | p95; slowest | A commit's p95; latest |
|---|---|---|---|---|
| Before the faults | 749 | 99.9% | 1.2 s; 3.3 s | 0.52 s; 1.0 s |
| A coordinator is killed for 30 s, half of which is a peak | 537 | 98.9% | 1.8 s; 4.5 s | **2.7 s;** 3.0 s |
| A machine's eight workers are killed for 30 s, with a voter of the giant | 369 | 98.6% | 1.7 s; 7.9 s | 1.8 s; 2.5 s |
| The next 90 s. That voter came back on an empty disk, and was full within 40 s | 1,285 | 98.6% | 1.8 s; 6.1 s | 0.71 s; 1.0 s |
| 40 workers of one zone, with a voter of the giant, are cut off for 60 s from the start of a peak | 888 | 99.0% | 1.5 s; 5.3 s | 0.75 s; 1.0 s |
| All 450 s | 5,929 | 99.0% | 1.5 s; 7.9 s | 0.84 s; 3.0 s |

### What stands in the way now

1. **A page takes 9.5 s of CPU, which is 29 times its floor.** Half of the tiles' CPU is in those for which no summary was kept yet, and 15% in shuffled facts. After ten minutes a third of the rows that could have one were still read.
2. **Half of a typical tile is its tail,** on a cluster that is 70% idle. The last attempt mostly waited on its worker, or had more rows. Three of the six workers that were most often last shared one machine.
3. **Three quarters of a typical attempt pass outside its worker.** We have not divided that between the coordinator, which starts 200 attempts for a tile, and the tunnels.
4. **A page still sends 120 MB.** Two thirds of the exchanges, as Arrow, are facts on their way to `consignees`. Broadcasts of bitmaps are now 3%. The giant's copies take 130 MB/s to follow the feed, half of it in lists of links.
5. **A commit takes 410 ms of its second** ([its steps](slowest-of-600.md#what-is-left)). With two coordinators for a peak's pages it took over a second, mostly in its `COPY`s, and the feed was 3 s late. A coordinator that is short of CPU would still hold a feed back.
6. **The first seconds are slow.** The first page's tiles took 9 to 12 s, and one symmetric aggregate 51 s. We did not find out why. Coordinators counted about half of their read replicas as ready at once, and the rest within a minute.
7. **The copies take 200 of the workers' 290 GB.** Two machines had four each, and used over 90% of their memory with the kernel's cache. One of those had syncs of up to 4 s.

Not run: jobs and analysts, the benchmark's full 40 minutes, other seeds, higher rates, and a start at which the copies are yet to be made.
