# Changing a layout beside writers

## The problem

[A change of layout](changing-a-layout.md) failed if anybody committed during its copy, so a table under a feed could never get one. StarRocks lost confirmed rows in both of its
designs for this: once a load was planned before the double write began, and once it was committed and not yet visible at the swap. Both relied on *when* things happened.

## How the copy catches up

Only the last option was built, so the others have no figures.

| Option | Against |
|---|---|
| Writers write to both tables | Every writer must know of the change, and its deletes would come before the copied rows that they are about |
| Replay the commits | Replicas do not keep them. Tails are merged and sealed, and a commit's record keeps only keys, and nothing of appended rows |
| Copy again the keys that the records name | A table without a key has none, and nor has an expiry |
| Copy again the buckets that changed | A feed changes all of them |
| **The difference between two heads** | A seal between the heads makes it read what was sealed, twice |

Both heads are pinned, so a replica has both lists of parts. For a segment in both, the bitmaps differ by the deleted rows. The rest is compared by digests of whole rows.
The result is the same three lists for every kind of write: rows to remove, markers, and rows to add. Nothing has to know about late upserts, `MERGE` or partitions.

**The trap:** a feed deletes a key at version 5, and SQL inserts the very same row again at version 0. The rows cancel, the marker is new, and the copy would lose the row.
Cancelling less does not help: sealed files are named by their bytes, so both heads may have the *same file*. So each new marker's key is looked up at the later head, and a row that is found is sent again.

Digests are held a million at a time, and zones say which row groups to read for each lot. A bucket with neither partitions nor a sort order has no zones, so after a purge of n million rows it is read about n/2 times.

## Why no row can be lost

The copy and each round are ordinary commits *to the draft*. One transaction for all would have the replicas verify the whole copy while writers wait.

The switch has no rows, and two premises that the log itself checks: the old table is unwritten since the last round's version, and the draft since the last round's commit.
Each round has the second premise too, so a round of unknown outcome can be tried again. The pause is a place in the advisory lock queue, and writers pass it over after 0.7 s.

The simulation's changer pauses at random, and tries the switch whether or not it has caught up. In 110 worlds, 473 switches won, 155 were refused, 129 steps were in doubt, and every replica matched the books.
**It found one bug:** when a step in doubt had won, its second try met its own keys, and `23505` would have ended the change.

## Writers at the switch

- A `COPY` cannot be run again, as a statement can. But blind rows mean the same in any layout, and a small transaction still has them, so its commit writes them again. Larger ones keep theirs while a draft exists.
  The feeds of the fault test got no `40001` in 86 changes.
- Each queued writer of the old table would fail and leave its request behind, and hold the next up for half a second. So the switch clears the table's queue.

## Figures

`bench/run relayout`: three workers of two threads, three replicas, a keyed table with versions, and two feeds of up to 10,000 changes a second each, mostly of recent keys. Every table was checked.
The host's 32 cores had a load of up to 139. The last three columns are a feed's longest commit, in ms.

| Rows | Change | Seconds | In the 3 s before | During | In the 3 s after |
|---|---|---|---|---|---|
| 1 million | `buckets` | 0.7, 0.9, 1.0 | 91, 215, 72 | 144, 142, 118 | 337, 206, 257 |
| | `bucket_by` | 2.6, 2.1, 0.3 | 514, 425, 183 | 235, 216, 50 | 456, 766, 306 |
| | `sort_by` | 1.1, 2.2, 0.9 | 530, 168, 73 | 174, 258, 156 | 174, 612, 1,038 |
| | all three | 3.7, 0.7, 1.2 | 562, 340, 380 | 208, 65, 139 | 60, 137, 236 |
| 10 million | those four, once each | 4.8, 10.6, 10.2, 7.1 | 98, 144, 181, 206 | 268, 631, 565, 236 | 273, 994, 403, 311 |

An earlier run of 10 million rows, at the highest load, was stopped after three changes. Their first rounds had 221,000 to 773,000 rows, and took 1.1 to 3.1 s. The paused rounds took 321, 353 and 355 ms.

## What is left

- **The slowest commits come after the switch,** and one passed a second. A draft is not sealed, so the table starts as one tail, which is then sealed all at once. Sealing drafts is the next thing to try.
- A round's rows follow the changes, but the pause grew with the table. The likely cause is the same: each key is looked up in all of the draft's segments. Nothing larger was measured.
- The change ends with its coordinator. To go on, the catalog would have to keep the draft, and the version that it has reached.
- Rounds pass through the coordinator, as feeds do. A large `UPDATE` or an expiry during the copy therefore does too.
