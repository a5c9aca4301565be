# Thousands of tables: what idle ones cost, and how large a new one is

**The problem.** Any new version made each heartbeat's reply list every replica of every table. With 1,000 tables of 8,192 buckets and one commit a second, coordinators used 2.5 cores and sent 95 MB/s.
And every table had that many buckets on 600 workers, even one of ten rows.

## Telling workers what changed

| Option | Why not, or why |
|---|---|
| Changes since the worker's version, from any coordinator | Not built. A coordinator that compares two snapshots misses a change that was undone between them, which the worker may have heard of from another |
| An index of changes in the snapshot | Not built. Every kind of change would have to keep it, and a worker deletes data by the result |
| The map's own `diff` | Not built. It compares a changed entry's neighbours by value, and a large table is a quarter of a megabyte |
| **Each coordinator numbers the tables whose pointers differ, and a worker names the last number that it has** | A worker that turns to another coordinator gets everything once, in pages of about a megabyte |

The comparison still walks all tables' pointers, once for each heartbeat that finds a new version. The cache of inverted bucket maps is gone: it took 100 kB for each large table.

## Checkpoints

The store and the keepers got the whole catalog every 1,000 entries. Storing it by table would need new formats for both, and a collector for the parts. Instead a checkpoint now also waits for four changes for each table,
so a change pays for a quarter of a table however many there are. **A keeper's checkpoint is still one message,** of about 3 MB for the 5,000 tables below, and a repair sends it whole. A message may have 512 MiB, which is about 4,000 sealed tables of 8,192 buckets.

## Figures

`bench/run tables`: two coordinators and twelve workers on four cores of a busy host, with 16 rows in each table and four commits a second to another. One run each. The host's load was 60 to 160, so compare latencies only within a column.

| Tables of 16 buckets | Before: coordinators' cores | MB/s | Commit p95 | Restart | After: cores | MB/s | Commit p95 | Restart |
|---|---|---|---|---|---|---|---|---|
| 0 | 0.04 | 0.02 | 69 ms | 0.3 s | 0.04 | 0.02 | 25 ms | 0.2 s |
| 50 | 0.05 | 0.05 | 40 ms | 0.3 s | 0.04 | 0.02 | 21 ms | 0.3 s |
| 500 | 0.07 | 0.27 | 116 ms | 1.0 s | 0.05 | 0.02 | 25 ms | 0.4 s |
| 5,000 | The run broke off on an overloaded host | | | | 0.12 | 0.02 | 24 ms | 1.2 s |

| Tables of 8,192 buckets | Before: cores | MB/s | After: cores | MB/s |
|---|---|---|---|---|
| 3 | 0.05 | 0.31 | 0.05 | 0.02 |
| 30 | 0.07 | 3.1 | 0.08 | 0.02 |
| 300 | 0.51 | 27 | 0.29 | 0.02 |

We had guessed that heartbeats were nearly all of the CPU. They were half: the sealing loop's visit to every bucket was 95% of the leader's rest. Once that loop followed the same differences, the last row was 0.06 cores.

With both, 5,000 tables of 64 buckets and 64 rows took 0.08 cores, and a restart 3.2 s. **But a commit's p95 went from 28 to 98 ms,** where the aim is 1.5 times. Its median went from 15 to 17.
Each worker had 80,000 replicas there, fifty times what one of 600 would, and the workers used 0.9 of the few cores that the run got. We take that for the cause, and have not proved it. 5,000 tables of 8,192 buckets were not run.

Workers looked at all their replicas at each new version, to repair, install seals, compact and reclaim. A set of replicas with work would need every cause of work to keep it, and one that is forgotten leaks for ever.
So a worker still makes *whole* rounds, but rests 250 µs for each replica between them, up to 20 s. Meanwhile it visits only the tables that have changed (`replication/src/rounds.rs`).
With 80,000 replicas on each (`--tables 0,312 --buckets 1024 --rows 1024`, one pair of runs on a busy host), the workers went from 1.14 cores to 0.18. The price is that a dropped table's room may come back 20 s later.
In that pair a commit's p95 was as without tables, before and after, so it does not settle the cause of the 98 ms.

**Still growing.** DDL visits every table a few times, for views and the names of indexes.

## A table that states no layout

A dbt model was bucketed by its first column, which put 3.2 million rows into 3 of 64 buckets.

| Option | Why not, or why |
|---|---|
| Hash all columns | Not built. No column of a key can be dropped, and a lookup by the first would read every bucket |
| Deal rows out at random | Not built. It is a new kind of layout, and a delete from a table without a key finds its bucket by the row |
| Go by the planner's estimates alone | Not built. After a join or an expression they know little of skew |
| **Size by the estimate, write, and copy once more only if the real counts show a bad guess** | It reuses the change of layout, in the same transaction. The sketches that were made while writing choose the key |

A copy needs eight times too few or too many buckets, or a bucket of four times the mean and 50,000 rows. Our first version missed 600,000 narrow rows: they came through the coordinator, so no worker's receipt had their counts.
Now the copy that resizes such a table is judged in turn.

An empty table cannot be sized. It gets 256 buckets at most unless it states a key, and a notice once a load has outgrown them. Growing it unasked would fail its writers with `40001`.
