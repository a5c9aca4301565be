# What a tile costs apart from its rows

## The problem

On the [Monday workload](monday-workload.md) a tile of one account took 12 ms of CPU, which at 80 a second is a core. We took that for the workers' fixed costs, and meant to give
fragments slots for their constants, so that a worker would decode a shape once. **That guess was wrong.** The figure was of all processes, and had the giant account's rows in it.

Milliseconds of CPU for a tile, one at a time, on `quick` after a minute of its feed, with no stored results. Each figure includes what those processes spent on idling meanwhile.

| | Workers | Coordinator | Planner, for a new text | etcd's three members |
|---|---|---|---|---|
| One account that is not among the 20 largest | 1.0, with a median of 0.66 | 1.4 | 3 | 2.7 |
| The other tiles, with their windows cut to one day | 2.3, with a median of 1.4 | 1.6 | 3 to 6 | 2.6 |

Decoding fragments was 4% and 11% of the workers' part, so slots could save 0.25 ms at most. We did not build them.

## The version

The largest part was etcd's. A paused member can answer a plain read with old data, so every read went through the Raft log, with a sync on each member.
But a read also asks half of the [keepers](keepers.md), which is there to notice a store that is behind.

| Option | etcd, ms a query | Why not, or why |
|---|---|---|
| Through the log | 2.57 to 2.81 | |
| Wait a few milliseconds, so that more queries share a read | Not built | Every query would wait |
| Ask only the keepers | Not built | A keeper that was replaced, or whose loss was accepted, may still run and answer. Only the store would tell |
| **A *glance*: a plain read, beside the keepers** | 1.43, in one run | A stale answer needs both that fault and etcd's |

A glance counts only if the store is unbroken before and after it: no failed request, no election and no silence of 2 s since the keepers last bore it out. It must also show the known term, and not be behind any keeper.
Otherwise, and before an upgrade is finished, the read goes through the log. In the keepers' simulation a quarter of the glances are old, and no read is stale.

The coordinator's own part fell from 1.41 to 1.23 ms. **Under Monday's traffic the gain did not show:** etcd took 0.18 to 0.22 of a core with and without it.
A page's tiles share a read, and we guess that a quicker one is shared by fewer. An idle etcd takes 0.07.

## Planning

Half of Monday's tiles are new to the coordinator that gets them, and 36% of those find their [shape](plan-shapes.md). Commits and seals throw no plan away. A new text takes 3.1 ms, and 5.8 with a list of hundreds of accounts.
DataFusion's analyser and optimiser take 40% of it, making the fragments 13%, lowering and parsing 9% each, and distribution 8%. No function has 4% by itself.
That is a sixth of a core, and not a worker's, so we left it.

## Many workers

With a quarter of the rows, buckets and clients of `bench/run scaling`, on four cores, a query took 12 ms on 4 workers, in one run, and 31 to 39 ms on 150. The instances alone took 14 to 18,
the workers' I/O threads 10 to 13, and the coordinator 5 to 7. So 1.75 times is out of reach without [fewer instances](many-workers.md#what-bounds-it). No copy was over 1% of the profile, and we changed nothing.
