# One appender: every change that is ready in one append

**The problem.** Only plain `INSERT`s were grouped. Any commit that had read, any DDL and every seal raced for the log's tip alone. Each loser cloned the whole snapshot and tried again, so n writers cost about n² tries.
128 writers, each updating one row of its own table, made 52 commits a second, fewer than 16 writers did. Of 48 sessions that created tables, some lost 100 races and got `53000`.

## Options

| Option | Why not, or why |
|---|---|
| Let more kinds of transactions join a group commit | Not built. A group is one commit, so one member's conflict fails all, and a replica's check of keys does not see the other members |
| A log for each few tables | Not built. A version would no longer be one number, and a transaction over two logs would need two phases |
| Send all changes to one leading coordinator | Not built. It ends the race, but premises would have to travel, and a lost leader would put every coordinator's commits in doubt |
| Several entries in one transaction of the store | Not built. Keepers count on a fork being one entry long |
| **One appender in each coordinator, and one entry, `Change::Batch`, for all that is ready** | Keepers and the store see an ordinary entry. Each change keeps its own outcome |

Until `FINISH UPGRADE` a batch has one change, since the earlier build could not read more. The queue alone then ends the races within a coordinator.

## Choices within it

- **A commit names what it relies on, and not a version** (`writer/src/commit/basis.rs`): its buckets' heads and recipients, their starts, its premises, its label and its place in the lock queue. Of two commits to one bucket, the second links again as before.
  The commit simulation appends through the real `Batch`, and checks that a replay gives the same snapshot.
- **Other changes are decided in turn, by their callers, on the batch so far.** A draft takes the next table's id, so it cannot be decided beforehand. A caller that does not take its turn within 100 ms waits for the next batch.
- **A refusal waits for the batch too.** "The table exists" may rest on a change that then loses.
- **The winner yields.** It is ready for its next append before the losers have applied the last. A swap that fails writes its coordinator into one key, and a winner that finds another there pauses for half an append.
  We built that from reasoning, and did not measure without it. With it, the unluckiest of three coordinators made 25 to 32% of the commits.
- **Snapshots share their maps** (`imbl`). A change is tried on a clone, so that a refusal leaves the batch whole, and a clone of 5,000 tables would have cost more than the change.

## What it gains

`bench/run commits`: three coordinators, six workers and etcd, confined to four cores of a host whose load was about 100, so that they got about one and a half. One run of 5 s each, so trust the CPU times more than the rates.

| Writers | Before: a second | p95 | CPU of coordinators and workers, each | After: a second | p95 | CPU | In a version |
|---|---|---|---|---|---|---|---|
| 1 | 52 | 42 ms | 5.2 + 3.6 ms | 64 | 26 ms | 4.7 + 3.1 ms | 1 |
| 16 | 80 | 665 ms | 9.4 + 4.1 | 220 | 138 ms | 3.4 + 2.0 | 2.8 |
| 128 | 52 | 7.0 s | 28.5 + 6.4 | 479, 489, 444 | 0.39 to 0.57 s | 2.0 + 1.0 | 13 |

The appender and the shared maps were built together, and we have no figure for either alone. Beside 30, 300 and 3,000 idle tables, the coordinators took 1.9, 2.0 and 2.7 to 3.2 ms.
Of that growth, 0.5 ms was the search for the tables that a statement may name (`Job::may_name`). It now rules tables out by their keys, though it still visits each.
In two pairs of runs beside 3,000 tables, that took a coordinator from 2.15 to 2.15 ms and from 2.07 to 1.47, while the host's load swung. Over the workers' CPU, which it cannot change, both are 16% less.

On an idle host of 32 cores, one run of `bench/run commits --tables 0,3000 --writers 128` made **2,782 a second, and 2,648 beside 3,000 tables.** The aim was 2,000. The p95s were 74 and 89 ms.

**What is left.** Planning is 30% of a coordinator's part, since the plan of a change is never kept. The columns' sketches are about 4%, and the rest has no peak.
