# Erasing the catalog

A commit's entry has the least and greatest value of each column of numbers or times, which for one row are its values.
A purge [narrows the ranges and trims the log](bugs/g9_backup_has_an_erased_value.md). This entry is about what outlasted that.
No fix could cost durability, time in a commit, a stall, or the planner's estimates.

## A keeper's files: fixed

A keeper writes each checkpoint to the other of two files, in place. So the spare had the whole log from before, and the current file had an older one after its end.

| Way | Verdict |
|---|---|
| Zero the spare | Rot in the other's first frame would leave an empty disk, where it left an old one |
| Write both files before the reply | Twice the bytes, and up to a whole log of zeros, while commits wait |
| Write a third file, and rename it over the spare | The spare is never torn. But it needs room on a full disk, and takes the last of it from deletes |
| Truncate | It gives up the room that a full disk needs for the commit that frees it |
| **Afterwards, copy the record over the spare, one generation lower, and zero what follows in both** | Chosen |

It follows every checkpoint, so a keeper need not know of purges, and neither the messages nor the format changed. Each step holds the log's lock for a copy of 256 KiB into the page cache, and syncs outside it.
A commit's own sync may carry one step's zeros. That was not timed.

The spare is torn until the copy is synced, as a file has always been while a checkpoint is written to it. The other file is whole then.
After the copy, rot leaves a later state than it did before. If the spare is too short and the disk is full, it stays as it is, and the scrub tries again every 10 s.

## A former keeper: fixed

I had missed this one. A worker that loses its seat got no more requests, so it kept its log for good, encrypted.

| Way | Verdict |
|---|---|
| Delete its files | Its last term is what leads a restored etcd to the present keepers. With two former keepers of three emptied, one old disk could hide a change of keepers |
| Send it a later checkpoint, as a learner that no quorum counts | My first design. Every repair would have to tell a learner from a keeper |
| **Keep its term and the position of its tip, and erase the bytes** | Chosen. It claims what it did before, so no repair decides otherwise, and the proof of safety stands |

Only a fetch from it fails, and that is needed only once the store and all later keepers are lost. `--accept-loss-after` then names the worker to stop. Before, it could go on from that worker's old copy, which is just what the purge was to erase.
The leader tells eight other workers at each look, in turn and for ever, since any may come back with an old disk. It keeps no list of who has answered, and waits for no reply.
It needs feature version 8. The keepers' simulation runs it with every version taken for a purge. With looks alone it erased only 326 chains in 500 runs, so there a coordinator also tells them as soon as it publishes. Then 10,000 runs erased 7,834, and broke no promise.
The test first asked for one in each run, as those of other hazards do, and failed on that count: a run replaces only about one keeper. It now asks for as many in all, from twice the runs.

## A column's sample: fixed

A sample has 128 rows, each as a random rank, 16 bits of its value's hash, and a bin of the column's range. A purge dropped only those outside the new range.

| Way | Verdict |
|---|---|
| Clear it | It would fill with new rows alone, and the planner would take a week's window for the whole table |
| Drop the entries that match a deleted value | Many deletes match every 16 bits, and ordinary seals have dropped rows before the purge sees them |
| Draw again, up to a rank that the coordinator names | It knows no true count of rows before the seals end. Too low a rank leaves a short sample, which new rows would fill |
| Draw again, each bucket its share | Wrong for a column that has values in few buckets |
| **Draw again, each bucket its 128 least ranks** | Chosen. Merged, they are a true sample, whatever the buckets' sizes and NULLs |

The voter that measures a seal draws ranks in ascending order, and so reads only the pages of rows that get in: 128 for each column of a bucket, and more where most are NULL.
A later bucket of the same job reads only what would displace a row of the earlier ones, so 64 equal buckets cost about 600 rows and not 8,192. That bounds the replies too. It was not timed.

The catalog merges those with the samples of the commits since the purge began, and swaps at its end. Until then the planner has the old sample, and commits send what they did before.
Commits during a purge are weighed only roughly: one before its bucket's seal began counts twice, and each leaves out what would not get into the old sample.
The old sample stays whenever the old ranges do. It needs feature version 8.

## The count of distinct values: fixed

I had missed this one too. It is a HyperLogLog of 512 registers, which only grow. A value's hash picks a register by 9 bits, and may raise it to the count of its leading zeros.
So whoever had the catalog or a backup, and the live rows, could test a guess of an erased value, if that value set a register.

| Way | Verdict |
|---|---|
| Clear the registers | It would wreck the estimates of joins |
| Keep the count, and draw the registers at random | Every known value that is loaded again counts anew, so the count could double with each purge |
| Lower only the registers that a deleted value set | The holes tell as much, and ordinary seals have dropped rows before the purge sees them |
| Each sealed file stores its registers, and a purge merges those | The cost would follow what changed. But every seal and merge would hash all its values, on the path of a feed, and both formats need a new part. Not built. It becomes necessary once files lie where reading them is dear |
| **The voter that measures a purge's seal hashes all its values** | Chosen. It read every column of floats already. The registers travel with the samples, without their zeros, and without those that earlier buckets have raised |

A purge that follows no delete keeps the last one's registers and samples. The counts are also better for it: they used to include every value that a table ever had.
`VACUUM` copies a table whose dropped column had values, which the registers told, so that is now a flag of its own.

Workers' CPU for 8 million rows of 8 columns, in two alternating runs on a busy machine. Their load took 12 to 16 s.

| `VACUUM` | Before | After |
|---|---|---|
| The first | 0.56, 0.49 s | 1.44, 2.02 s |
| After one row is deleted | 0.45, 0.47 s | 0.87, 1.60 s |
| Again, with no delete | 0.21, 0.14 s | 0.21, 0.56 s |

So the count costs up to a tenth of a load, once for each `purge-after`. It was not measured on a table that is larger than memory.

## etcd's files: open

Measured on 0.2.1 with etcd 3.4.23 and three members: 200 commits of one float each, a `DELETE` and a `VACUUM`. Each member's files were searched for the values.

| Values found in | Before | 80 s after the `VACUUM` | After `etcdctl defrag` |
|---|---|---|---|
| The database | 198 | 159 to 171 | 0 |
| The write-ahead log | 198 | 198 | 198 |

The defragmentation stopped each member for up to 0.1 to 0.2 s, the client's start included, with a nearly empty catalog on a busy machine.
A commit added about 960 bytes to the write-ahead log, and the idle cluster 1.8 kB a second. etcd keeps five files of 64 MB, so by that rate an entry leaves after about two days. That was not waited for.

| Way | Why not |
|---|---|
| Round the ends | [Tried](bugs/g9_backup_has_an_erased_value.md): dates and small numbers stay as they are |
| Make etcd turn its files over | At least 64 MB of filler through the log that commits share, and a defragmentation, for each purge. Both stall. It does nothing for an etcd that Berth does not run |
| Overwrite old entries in place, with bytes of the same CRC | A torn write breaks the chain of checksums, and a lagging member would be sent the overwritten entries. The free pages belong to the running etcd |
| Encrypt whole entries, and destroy the key at a purge | The key cannot pass through etcd. With it only on the keepers, etcd alone no longer opens |
| Keep ranges on the workers | The planner and expiry would have to ask the workers |
| **Encrypt only the columns' summaries, under a key that only the keepers hold** | The best that I found. Not built |

In that design entries and checkpoints carry the summaries in a box. The checkpoint after a purge begins a new key, and the scrub above destroys the old one. Without the key, etcd alone still gives every table and row, with summaries that are *unknown* until a purge measures them again.

I traced who goes by a summary. Estimates and the console can do without. Three others need an *unknown* that differs from *no values*, which is what a missing range means today:
expiry (`writer/src/expiry.rs`), the test that a sum of floats cannot overflow (`coordinator/src/plans.rs`), and the test that a dropped column had values (`catalog/src/purges.rs`).
Coordinators would need the key from a keeper before they replay, former keepers would have to lose it too, and the registers would need the design above.
Constants in definitions, such as a dropped column's default, would stay in etcd's files all the same.
