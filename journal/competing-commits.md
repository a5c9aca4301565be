# Commits that compete for the same buckets

## The problem

A commit is linked to its buckets' heads, and must be linked again when another wins the swap first. Some commit
always wins, but the winner starts its next one while the losers are still linking. A replicated table is a
single bucket, so there every commit competes.

## Races alone, and turns

Both ran in the commit simulation (`crates/writer/src/commit/simulation`): three writers commit back to back
with one bucket in common, and the first one's links are slower than the others'. Times are simulated.

| First writer's links | Races alone (3 commits) | With turns (100 commits) |
|---|---|---|
| as fast | median 11 ms, longest 23 ms | median 42 ms, longest 59 ms |
| 3 times slower | all failed after 120 s | median 78 ms, longest 98 ms |
| 10 times slower | all failed after 120 s | median 197 ms, longest 253 ms |

Races alone starve a writer outright at a difference that a larger commit or a farther machine makes. So a commit
that has been relinked twice joins a queue in the catalog, and others hold back their swaps for it. The queue is
only advice, and a turn that is not used is passed over, so a dead coordinator costs 0.5 to 5 s once. Setting
`RELINKS_BEFORE_QUEUEING` to `u32::MAX` gives the first column. Random back-off was not built: it slows the loser,
which is the one that is starving.

Turns cost throughput, since commits go one at a time with two appends each: 61 to 78 commits a second in that
simulation, against 110 and more without. Group commit wins it back. Small transactions that wait at one coordinator
become one commit, so the queue holds about one entry for each coordinator. Measured with 600 idle workers,
3 coordinators and etcd on one busy 32-core host (load about 250), for 5 s each:

| Writers | Each inserts | commits a second | p50 | p95 | fewest and most by one writer |
|---|---|---|---|---|---|
| 1 | 100 rows over 8,192 buckets | 48 | 18 ms | 37 ms | |
| 1 | a row of a replicated table | 102 | 9 ms | 18 ms | |
| 3, one on each coordinator | the same | 137 | 19 ms | 45 ms | 181, 255 |
| 30 | the same | 493 | 59 ms | 100 ms | 65, 92 |

A move needs its buckets to stand still for a round trip too, and takes a turn in the same queue.

## Does the simulation find bugs?

It passed 10,000 seeds in each of its four kinds of weather. Two planted bugs each failed it within 20 seeds:
counting a late vote for an earlier parent, and counting a newcomer's vote.
