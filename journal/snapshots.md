# Snapshots are held heads, and no pin

## The problem

A trial of moving in from another warehouse listed "no way back from a mistake" among five reasons to say no. A wrong `UPDATE`, a `TRUNCATE` or a mistyped
`retention` was final, short of the last backup. Snapshots had to be on by default, so they had to cost next to nothing beside a commit each second, and to leave the promises of erasure whole.

## What a worker keeps

Only the last was built. The others were weighed by reading the code.

| Option | Why not, or why |
|---|---|
| Pin the version for a day, as a long query does | The watermark would stand still. Every key written since would be kept for conflict checks, no drained worker could leave, and one table's purge could not pass the pin |
| Exempt some of a replica's links from collection | Replay, compaction, thinning and repair all take "below a compacted link" for garbage, and their quick paths assume one chain |
| Clone each table under a new id, with hard links | Repair and moves would come free. But tails and small files lie in shared packs and would be copied, and every pass would visit 25 times the replicas |
| A second store of hard links on each worker | A link to a pack keeps all its garbage, and nothing would repair or move it |
| **Flatten the head's chain to one link, and hold that beside the chain** | The chain's logic does not change. Packs, scrubs and transfers already deal in links and segments |

No call to the workers is needed to take one. A head can be lost only by acting on a desired state that has a later head, and every such state names the snapshot.

The catalog copies on write too: a table gets an image at its first change after a snapshot. Copying all tables' heads would have made checkpoints grow with idle tables.

## What it costs

Two clusters ran side by side, each of three workers with one thread, 100 idle tables and a table of 2 million rows in 64 buckets. Each second both got an upsert of 1,000 rows,
mostly of recent keys, and ten aggregates, whose answers were compared. One had 24 snapshots, and every bucket had changed between each two. The host was overloaded,
and `replication` and the coordinator were not optimised, which inflates the fixed costs. Three runs of 15 s:

| | No snapshots | 24 snapshots |
|---|---|---|
| Coordinator's CPU, s | 1.08, 0.97, 1.07 | 1.08, 0.94, 1.07 |
| Workers' CPU, s | 1.67, 1.51, 1.70 | 1.90, 1.56, 1.88 |
| Workers' memory, MiB | 515, 536, 542 | 569, 577, 608 |
| Disks, MiB | 35, 39, 39 | 67, 70, 73 |

That is 1 to 5 ms a second on each worker, or 3 to 14% of this light load. No query visits a held head, so we put it down to upkeep, which visits every segment; it was not profiled. Taking a snapshot took 9 ms.
A held tail of dozens of small segments is merged into three at most, since each segment takes memory. The gain of that alone was not measured.

## Purges

A snapshot's files have rows that were deleted before it was taken, and only masked. So a purge must cost a table every earlier snapshot. For a fed table that would
have been once a week, at a moment that nobody chose, perhaps a minute after a mistake. The purge therefore begins a day early, and the images go at the promised time, when the hourly ones have expired anyway.

Two holes were found by reasoning, before any test:

- A replica that is slow to install the purge's seal could hold a later head on the old files. So an image names the least generation for each bucket.
- The sweep of the packs comes with the purge, when the images still keep the rows alive. So the catalog counts a *late purge* when the last such image goes.

## Room

A first rule, a fifth of the disk, would have lost the way back from truncating a large table on a half-empty disk. "No more than is still free" allows more, and falls to nothing as rows fill the disk.
Dropping whole snapshots would let one table's change of layout take every table's way back, so single images are erased. Their definitions stay: otherwise the search path would find another table of that name.

## Rights

Today's grants on an old definition can show too much: a grant may have been made because a column had just been dropped, or a view narrowed. Those are left to their owners.
A policy that reads a table of entitlements would read its old rows, and is refused. Reading that one table at the present would need two versions of a table in one plan.

## Restoring copies

Heads are digests of a table's own commits, and files are named by their table. Restoring without a copy would need a second way to make rows visible. A restore is rare, and the copy of a change of layout was there.

## What failed

Two new fields of the desired state were left out when empty, as is safe in the catalog. But nodes of one build encode by position, so every heartbeat failed once a table existed.
Queries and commits went on, and 25 of 29 new tests passed. Only those that wait for garbage to go showed it.
