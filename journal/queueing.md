# Where queries wait, and in what order

## The problem

Admission began as a guard against overload. It lets in 2 s of estimated work over all coordinators, in three classes of
cost with a ceiling each, and refuses with `53000` past a bounded queue or wait. 150 clients never reach that, so all of
their waiting happened on the workers, which shared their time evenly.

On 600 workers on one host, `network` had a p95 of about 2.4 times the mean of all queries. `system.instances` showed why. A stage
ended with its slowest instance, typically at three times the median. Dashboards of two stages took twice as long as those of
one, and being a sixth of their class, they were its p95. And ad hoc queries, 3% of the traffic, used about 40% of the CPU
on equal terms.

With waiting clients the mean is fixed by the throughput (Little's law), and the machines that we measured on changed speed
by up to 2x within minutes. So to compare orders we use **p95 × queries a second**: lower is better, and 150 would mean that
every query took the same time.

## What we do

- **A query is due** some slack after it arrives (`supervisor/src/pacing.rs`). The slack is next to nothing for a query that would meet
  the 3 s goal on an even share of the cores, and up to 10 s for one that would not. It goes by the present crowd, so there is none on a quiet cluster.
- **The coordinator holds queries back** while the workers have 30 ms of its work unfinished, and lets the one that is due first go. No
  query is held more than 1 s past its due time, so a bad estimate or a stuck query cannot stop the rest.
- **Workers run what is due first** (`worker/src/cpu.rs`), so a second stage does not queue behind younger queries.
- **Costs are learned for each shape of query** (`coordinator/src/costs.rs`), since most texts are seen once.

## What was tried

**Slack alone** (`afaa971`), with only costly queries held. 150 workers on 8 cores, two runs each:

| | Queries a second | p95 `account` | p95 `network` | p95 `adhoc` |
|---|---|---|---|---|
| before | 499, 471 | 403, 426 ms | 721, 742 ms | 1.2, 1.3 s |
| slack, and workers in order | 511, 535 | 267, 254 ms | 552, 519 ms | 10.6, 10.6 s |

We expected the order on the workers to spare two-stage dashboards their second wait. It did not: on shared cores the wait is
for the kernel's turn, and the kernel knows nothing of our order. The gain was the ad hoc queries' loss.

**Holding every query** (`f4018e5`). 4 workers on 32 cores, three runs each, in turn. "Off" has no slack at admission either.

| Window | Queries a second | p95 `account` | p95 `network` | p95 `adhoc` |
|---|---|---|---|---|
| off | 625, 763, 718 | 300, 289, 279 ms | 466, 454, 420 ms | 1.6, 2.2, 1.3 s |
| 60 ms | 622, 696, 701 | 174, 147, 168 ms | 296, 275, 281 ms | 9.8, 10.0, 9.2 s |
| 20 ms | 551, 928, 713 | 492, 208, 173 ms | 635, 239, 243 ms | 5.1, 6.2, 10.3 s |

On 150 workers that shared 8 cores it first *lost*: 660 queries a second without it, 510 at 60 ms and 445 at 30 ms, for a worse p95.
A worker that wakes for one instance pays for cold caches each time, and a long queue had been hiding that. So the window is
never less than a few instances for each worker.

**How steep the slack is.** It first grew with the square of the cost. That made two-stage dashboards wait 150 to 180 ms where
others waited 45, though they were already the slowest. 600 workers on 32 cores, 12 s a run, beside a compiler:

| Slack grows as | Least window for each worker, and window | `network` p95 × queries a second | Workers' CPU ms a query |
|---|---|---|---|
| cost² | 16 instances, 30 ms | 341, 388 | 57, 50 |
| cost⁴ | 16 instances, 30 ms | 324 | 52 |
| cost² | 6 instances, 20 ms | 336 | 52 |
| **cost⁴** | **6 instances**, 20 ms | 248, 252 | 50, 61 |
| cost³ | 3 instances, 10 ms | 273 | 52 |
| cost⁴ | none, 10 ms | 266 | 57 |

Neither change does much without the other. We kept 30 ms and not 20, since on a real network part of the window is in transit.

**A guess is not a reason to wait.** The first query of one dashboard stood aside for 7 s on the planner's estimate. Who waits is now
decided by a low estimate: a quarter of the guess until a run has shown better.

**Costly for whom?** Slack first went by cost alone. On 4 workers with 6 cores in all, the ordinary dashboards then counted as too costly for the goal: the `network` p95 was
1.6, 2.0 and 10.2 s in three runs, at a mean of 0.8 s. The rule asks how long a query would take if the whole crowd were like it, but most of a crowd are lookups.
A query now stands aside only if it also costs two to four times what nine in ten recent ones did (5483376). One run then gave 1.5 s.

**What is left in the order.** On 225 workers, 12 cores and three coordinators, `network` p95 × queries a second was 250 to 290 with every window from 3 to 12 instances,
and with body threads at niceness 0 or 3. Sharing the window by queued work and giving two-stage queries a head start made the two classes equal, at 259, by slowing `account`.
Running whole workers at niceness 5 or 10 cut the wait for etcd's version from 21 to 19 and 8 ms, but took `network` to 334 and 422. We changed nothing.

## Before and after

`fc319a9` against `fdf6160`, in turn on a host that ran nothing else; medians of [three runs](../bench/results/ordering.txt). The later commit also has
[our own operators](own-operators.md), which gave the throughput on 4 workers, and [more relay sites](exchanges.md).

| | Queries a second | p95 `account` | p95 `network` | p95 `adhoc` |
|---|---|---|---|---|
| 600 workers | 306 → 318 | 467 → 541 ms | 1,107 → 841 ms | 6.4 → 4.0 s |
| 4 workers | 706 → 1,064 | 70 → 166 ms | 506 → 196 ms | 10.4 → 3.2 s |

## With a core for each worker

The window was tuned where workers share cores. On a real network part of it is in transit, so we feared that 30 ms would starve
the workers. We restarted only the coordinators of [two fleets](fleet.md), with `--workers-queue 1s` and then back, for 60 s a run:

| Workers | Window | Waiting clients: queries a second | p95 `account` | p95 `network` | At 100 a second: p95 `account` | p95 `network` |
|---|---|---|---|---|---|---|
| 60 | 30 ms | 2,261 | 81 ms | 250 ms | 22 ms | 53 ms |
| | 1 s | 2,117 | 85 ms | 210 ms | 23 ms | 55 ms |
| | 30 ms | 2,076 | 88 ms | 210 ms | | |
| 600 | 30 ms | 1,459 | 431 ms | 178 ms | 75 ms | 90 ms |
| | 1 s | 1,542 | 264 ms | 189 ms | 67 ms | 89 ms |
| | 30 ms | 1,499 | 266 ms | 192 ms | | |

It makes no difference that we can tell from the drift between runs. Without the third run we would have credited the long window with the fall from
431 to 264 ms. On 600 workers, 150 clients hardly fill it: dashboards waited under 1 ms at the coordinator. So it neither costs nor earns
anything there until arrivals near the capacity. At 1,900 a second queries did wait, and ad hoc ones gave way (a p95 of 13 s, against 1.6 s for `network`), but we did not try that rate
with the long window. We kept 30 ms.

## The price

- Ad hoc queries wait up to 10 s on a saturated cluster. So would a rare dashboard that costs four times the others, and more than
  about a fiftieth of a second of the whole cluster among 150 of them.
- Lookups queue with everything else. On 4 workers their median went from 17 to 80 ms.
  Both classes have the same target, so we served the slower. Part of that gain exists only because a waiting client sends nothing meanwhile.
  With scheduled arrivals at under half of the capacity, the window changed nothing (84 against 85 ms).

## A flood of a query that has never run

`test_overload.py` failed once on a busy host: a worker with 512 MiB for queries reached 900, against a bound of 768. With eight of those clusters on 12 cores
it happened in one round of two, and a few queries failed with `53200`. There were two causes.

- The low estimate, which is meant to decide who goes first, also decided how many run at once. So admission let in at least four times the work that it should. It now counts the best estimate.
- A worker puts back whatever has used CPU time. In a flood that means every attempt begins before any ends, and each holds its groups, a scan's window and a part of its output.
  With more than eight begun for each thread, a worker now takes them in the order in which they were due.

With both, six clusters beside two of the old build peaked at 247 to 321 MiB against 841 to 884. Their slowest query took 9 to 12 s against 54 to 56. We did not measure the two changes apart.
