# Merge policy: few parts for a scan, and few writes for a byte

## The problem

Under a commit every second, each merge costs a write, and each merge that is put off costs every scan a visit. The aims were that a
byte is written at most five times on a replica, and that the feed costs dashboards at most 15%. Merging on disk could meet either, but not both.

Unless it says otherwise, each figure is one run on a quiet machine of eight cores.

## Writes

`examples/month.rs` feeds one replica 55 rows a second, which is 150 MB a day, with a real worker's upkeep and seals. One row in a hundred is
up to a year late. It counts all that is written, links and manifests too, over what is on the disk at the end. After ten days:

| Tail segments that gather | Files that become one | Writes of a byte | Files of their own | Parts, mean of the last day |
|---|---|---|---|---|
| 1, as at `5970c6f` | 16 | 12.8 | 56 | 69 |
| 8, with memtables | 16 | 6.4 | 56 | 76 |
| 64, with memtables | 4 | 6.1 | 41 | 65 |
| 64, with memtables | 8 | 5.4 | 43 | 74 |
| 64 | 16 | 4.6 | 56 | 123 |
| **64, with memtables** | **16** | **4.6** | 56 | 89 |

After thirty days it is **4.49**, or 3.53 for each byte that was sent: once as a commit, once merged, once sealed, and once in a larger file.
Most parts are files, which a range of time skips.

A small bucket still merges eagerly, since its scan is little else than visits. The fan-in grows by one for each 16 MiB of the bucket.

**Where five is missed.** A feed of 5 rows a second is written 13 times in its first ten days: its commits are 3.4 times as large as their
sealed rows, and its bucket is small at first. That is 2 kB a second. Upserts are written 5.8 times in ten days, and 5.3 on each later day.

## Visits

Letting 64 commits gather is what the slow feed of history pays most for. `examples/tail.rs` scans six columns of the recent rows in 42 large buckets, all
cached, under 1,024 commits. It gives the median for a bucket, beside as many rows at rest:

| Rows a commit | Recent rows before the feed | At rest | 41 parts on disk | 13 with memtables |
|---|---|---|---|---|
| 4 | 1,500 | 14.7 µs | 25.9 | **14.4** |
| 4 | 10,000 | 52.7 | 66.3 | **52.6** |
| 55 | 100,000 | 414 | 462 | **446** |

A *memtable* is a merge of the smallest segments that is never written. [We had turned that down](wide-commits.md#one-slow-query-slowed-all-the-others),
for needing a second kind of segment and memory that nothing can evict. It became cheap once only scans see it: no link lists it, so proofs,
repair and seals cannot go wrong by it, and the merges on disk bound its size. All compaction took 0.11 to 0.23 ms a second for each replica.

One more tier on disk was the other way. It is the table's second row, at 6.4 writes.

On four workers, with history at scale 1, all cached, partitioned and indexed, and 150 waiting clients, in queries a second:

| Classes | Without the feed | With it | Cost |
|---|---|---|---|
| `recent`, `drill` | 2,110 and 2,117 | 1,990 and 2,055 | 6% and 3% |
| and `lookup` | 1,765 and 1,628 | 1,550 and 1,515 | 12% and 7% |

That is `bench/run tight --cached --partitioned --indexed --only CLASSES`, with and without `--no-trickle`, in turns on one loaded cluster.
The feed only inserts. Its buckets are a seventh of `deep`'s, so they let fewer segments gather.

## Tails with changes

There order matters, so only a run of the newest segments merges, and a segment with deleted rows is in no memtable. At first a run took
in any segment no larger than itself. On sixty machines, a feed of 170 rows a second then made each worker write 7 MB a second: a merge's few
tombstones were always small enough, and dragged its rows along. The simulated month had not shown it, since it had no keys.

Even upserts of new keys, which leave no tombstones, were written 8.3 times on the third day. A large bucket now waits for fifteen times a segment's size, which gives 5.3.
It does not wait for 64, because every commit looks its keys up in each part. What that would cost was not measured.
