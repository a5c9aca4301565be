# Where the time goes

## The question

On 600 workers with a core each, under Monday's pages and feed, how far is a page from the least time that the hardware needs, and where is the rest spent?

One host cannot say. There 600 workers share 32 cores, so a busy worker takes an idle one's core, no stage has a tail, and there is no network.
The brief's size is 600 workers and 8,192 buckets, so no smaller cluster answers it.

## The method

`bench/run monday fleet --url URLS --seed 921 --with feed --timeline`: a mart of a billion rows in 8,192 buckets, and a commit of 30,000 rows each second. That is the work of all four of `marts`, on a quarter of their rows.
The machines' disks of 24 GB hold no more for the judge. It is 75 GB with replicas, and so nowhere near the brief's 900 TB.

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

The question: do [copies made beforehand](large-read-replicas.md) end that tail, how soon, and what is the limit then? And what do a dead worker and its refill cost?
