# Bitmap files: a seal costs what changed

## The problem

A seal put the delete bitmap of every file into its manifest. A replica writes a manifest two or three times, keeps it in memory beside the decoded bitmaps, and
sent it whole, with those of up to 255 other buckets, in one reply of at most 512 MiB. By arithmetic, a bucket of 32 billion rows would pass that with 1% deleted.

We reproduced it first. `replication/tests/peers/manifests.rs` gives a worker three buckets of identical files, which take no room, with one row in 14 deleted.
With `BERTH_FILES=2100` each has 4.4 billion rows and a manifest of 550 MB. With whole replies, an empty voter had not got them when the test gave up after a minute. With pages it got all three.
The same reply carries a seal to the voters that copy it; that half we only read.

## What we do

**Positions go into ordinary segments** of one `INTEGER` column, which follow their file in the manifest. So checksums, scrubbing, copying by range, mending from
three damaged copies and garbage collection needed no new code. The stored types did not change either: the first byte of a file's `deleted` tells the forms apart.

| Option | Why not |
|---|---|
| Roaring's own bytes as a file | A new kind of thing to check, send and mend, and it is read whole. Positions as deltas took 0.6 bytes each at one row in six, where Roaring takes 0.75. |
| One file for each bitmap, written again when it changes | A feed that changes a few old rows touches hundreds of files between two seals. At 100 kB each, that is as bad as before. |
| One file for each million rows | The manifest would grow with the rows, and not with the files. |

Those three were set aside by argument. A bitmap is instead in tiers. The *recent* rows stay in the manifest, up to 8 KiB in all or 256 bytes a file. Beyond that they become a file, which
takes in each earlier one that is at most eight times as large.

**They are read a row group at a time,** up to 32,768 positions, into a quarter of the cache at most. A scan gets those of its next window without blocking, and holds
them while it needs them, so even a cache of nothing is right. Every other reader had to say what it does when the read fails: we took away the functions that could not fail, so that the compiler found them all.

Counts, and the names of cached partials, must not need the disk. The manifest has a count and a digest between each two edges of a section, 22 pairs at most. The digest is a sum, so
a section keeps its name when its rows move from the manifest to a file.

**A reply has at most 1 MiB of manifests.** The rest are named, and come in pages unless the caller has them already, as one that missed a commit does. That also serves the large manifests of earlier builds.

## What it gains

`bench/run seals --only deleted`, one run of each build on a host of 32 cores with a load of 60 to 70. Bytes are the least and the most of five seals of one row.

| Deleted rows, one in 14 | Bytes before | After | Cold start before, s | After | MiB then, before | After |
|---|---|---|---|---|---|---|
| 0.14 million | 502,000 to 1,086,000 | 1,400 to 1,900 | 0.3 | 0.3 | 27 | 34 |
| 1.4 million | 5.0 to 7.5 million | 8,900 to 13,200 | 0.4 | 0.3 | 55 | 103 |
| 14 million | 50 million | **14,800** | 3.1 | 0.7 | 291 | 33 |

Memory is read just after the start, when a store that fits its cache may have begun to warm it. We take that for the 103 MiB, and did not check.
The first scan of the largest took 1.68 s of CPU before and 1.72 after, and the second 0.55 and 0.33.

**The line is not flat.** A manifest still lists every file, and is written whole. The floor for this seal is about 700 bytes. To reach it, links would have to share pages of their lists, which is a new format of packs.
Instead [a large bucket is sealed less often](when-to-seal.md).

## A start, and the lists of row groups

A start read the summary of every segment in the packs, one after another. Small sealed files lie there, and their manifests already say all that a start needs. They are now left unread, as larger ones always were,
unless they may be torn or there are two copies. The rest is read on 16 threads. We did not time those two changes apart.

| `bench/run seals --only start` | 750 files | 7,500 | 75,000 |
|---|---|---|---|
| Cold start before, s | 0.7 | 0.6 | 19.7 |
| After | 0.3 | 0.4 | **1.4** |
| MiB then, before | 43 | 226 | 389 |
| After | 40 | 114 | 431 |

The host's load was up to three times as high in the run before, so the gain is overstated. **Memory did not fall.** Here each file is a replica of its own, at 5 kB, and only 1 kB of that counts toward the cache.
The price of the change is that damage to such a file's summary is found by the first scan or scrub, and not by the start.

A file's list of row groups was never evicted, since scans borrow from it without a lock. A lock or a count of references would cost every scan. So a cold file gets a new `Segment`, by the path that
a repair takes, and the old one goes with its last reader. Its bucket's tail is then derived again, as after a seal.

## What went wrong

- A test held one seal to 10 kB, and saw 64. The rest was a pack that the seal before had made garbage. Our first mend waited for the packs to shrink, which they never do with under 256 KiB of garbage. It now waits until nothing is being written.
- We guessed that twelve seals of 2,000 deletes would not reach the largest tier. They did, and wrote 477 kB: 20 bytes for each deleted row.
