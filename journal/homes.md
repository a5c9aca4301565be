# Placing scans of data that is not in memory

## The problem

The first run of [`deep`](../bench/README.md#tables-larger-than-memory) on the new files had a p95 of 3.5 s for `recent` and 4.2 s for `drill`, while a profiled
worker was idle for a third of the time. A wide query needed about 13 ms of each worker, and took 2 s. `system.instances` showed why: in one zone, an instance's mean time
ran from 0.04 s on one worker to 2.9 s on another, and that one worker was the last in 44 queries of 50.

On a busy cluster a scan [kept to one zone](width.md), to save fixed costs. But a zone has one voter of each bucket, so it leaves no choice, and a query
could relieve only one worker in 64. These machines differ in speed by up to 2x, and waiting clients pile up behind the slowest. The rule had been tuned on freight, whose instances
cost about as much as starting them. History's cost 25 times that.

Two more causes hid behind it.

- The planner took a lookup by an indexed id for a scan of the whole table. One with a new list of columns was therefore *heavy*: it stood aside, ran in the background, and put seconds of
  imagined work into the backlogs.
- A dashboard that cost a few times the rest [gave way](queueing.md) for up to 10 s.

## What was tried

Sixty one-core machines with 495 million keyed orders, about 4.5 GB on each, under the feed; 150 waiting clients of `recent`, `drill` and `lookup`. The designs took turns within one run,
for 11 to 15 s each, and each figure is one turn. **These answers were not checked,** unlike those of [the reported runs](deep.md). All these builds also spent a quarter of each core on
[a bug in merging](merge-policy.md), which this profile showed and which was mended afterwards.

| | Queries a second | p95 `recent`, s | `drill` | `lookup` | Busiest worker's CPU over the mean |
|---|---|---|---|---|---|
| One zone when busy | 217, 243 | 3.4, 2.8 | 4.0, 3.3 | 3.6, 2.8 | 1.29, 1.26 |
| Homes, until one is at twice the mean queue | 222, 267, 253 | 1.8, 1.6, 1.3 | 2.9, 2.4, 2.2 | 2.0, 1.6, 2.7 | 1.13, 1.10, 1.09 |
| Always the voter that would finish first | 269, 259, 281 | 1.2, 1.4, 1.3 | 1.4, 1.5, 1.4 | 4.3, 3.6, 3.1 | 1.06, 1.07, 1.06 |
| *With lookups' cost known, in a later run:* | | | | | |
| One zone when busy | 260, 243 | 1.9, 2.1 | 2.1, 2.2 | 1.3, 1.4 | 1.13, 1.14 |
| The voter that would finish first | 253, 248 | 1.8, 1.7 | 2.3, 2.1 | 1.3, 1.3 | 1.07, 1.08 |
| Homes, left for a lead of 0.1 of the queue | 240, 249, 242, 233, 244 | 1.8 to 2.0 | 2.1 to 2.5 | 1.2 to 1.5 | 1.08 to 1.09 |
| **Homes, left for a lead of 0.4** | 268, 279 | 1.7, 1.6 | 2.1, 2.1 | 1.4, 1.3 | 1.05, 1.05 |

A bucket's *home* is one of its voters, taken in turn so that every worker is home to equally many. If buckets are read at home, a cache holds a third as many of them.

## The choice

A scan that has a millisecond of work for every worker uses them all, however busy they are. Each bucket goes to its home, unless another voter would finish sooner by 0.4 of the mean
queue. Lighter scans still keep to one zone. A scan's estimate counts what partitions and indexes rule out, and a query that is not heavy gives way for half a second at most.

Nothing asks a worker what it has cached. The home is a convention that makes the answer predictable, and costs no message. A worker's wait for its disk counts in its
[slowdown](herding.md#the-slow-worker), which is how placement sees a disk's queue.

## What we got wrong

- We expected homes to pay through the cache, and took the first gain for that. But a query's CPU time hardly fell (158 to 167 ms, against 158 to 171): the gain was balance.
- We then blamed the zones for all of it. Once lookups were costed rightly, one zone was only a little worse than the rest. Much of the imbalance had been their false backlogs.
- The turns are short, and differ by 7% among themselves. That 0.4 beats 0.1 rests on two of them. Those turns took the lead from the queue plus the
  fragment's own time, and made one pass. The code takes it from the queue alone and makes two, to balance an idle cluster, and was measured only in [the reported runs](deep.md).

A bucket of over 2 GiB gets no read replicas, since its copy would take minutes. Copies of its hot partitions alone were planned, and are not built: the large bucket's three voters were
not the bottleneck in these runs.

## The threshold of heavy queries

On twice the data, dashboards over some weeks of all merchants cost 2 or 3 s of CPU, and a query was heavy from 25 ms of the whole cluster, which was 1.4 s. They stood aside for 10 s, and being about
a twentieth of their class, they became its p95 whenever a fault added a few more. One run of each, with checked answers but for the last column's second row:

| Heavy from | No fault: p95 and p99 of `recent` | Its p95 with a worker killed, paused, or on a slow disk | Its p95 beside trends |
|---|---|---|---|
| 25 ms | 1.6 s, 3.6 s | 2.6, 4.6, 7.3 s | 1.5 s, with 50 refused |
| **150 ms** | 2.1 s, 3.7 s | 2.3, 2.6, 2.4 s | 8.1 s, with 7 refused |

We chose 150 ms for the faults. **Its price is the last column:** trends of middling cost now run in the foreground, and crowd out the rest. A threshold is the wrong tool for both. A share of the
cores for each class of cost is what we would try next.
