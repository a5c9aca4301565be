# Sealing: one voter builds a bucket's files, and the others copy them

## The problem

At `5970c6f` every replica merged its own segments, up to 32 MB of Arrow. A worker of 4.5 TB would have had about a million, with
20 GB or more of summaries in memory. And no two replicas had the same bytes, so none could mend another's block, share a
repair, or safely leave out a deleted row. We wanted large sorted files that are the same everywhere, without slowing a commit.

Unless it says otherwise, each figure is one run on a quiet machine of eight cores.

## Who builds

Three workers sealed 1.5 million of history's rows, 251 MB on each, and then one was wiped and refilled.

| | CPU seconds of all three |
|---|---|
| The seals: one build and two copies | 9.2 |
| One copy, as the refill made it: 0.9 to receive, and 0.5 to send | 1.4 |
| So one build | 6.4 |
| So three builds | 19 |

**Each replica building was not itself built**: its row is that arithmetic. It would save the two copies' traffic, at twice the CPU.
It also needs more than equal rows. Replicas merge their tails at different moments, so rows with equal sort keys reach the
builder in different orders, and two builds of Berth may encode differently. Either would have to be ruled out for ever, and a replica that
disagreed would still need the code that copies. That code is repair's, so copying added little.

The price is that one bucket is built by one thread. In the run above, the worker that built the large bucket spent 6.0 s, and the others 1.7 and 1.8.

## A seal makes no head

A seal could have been a commit. But under a feed that touches every bucket each second, it would lose every compare-and-swap, or make
commits link again. So the catalog first names the *base*, and later publishes a manifest for it, and neither changes a head. To a replica
the manifest is one more link, from the empty head to the base, so proofs, repair and start-up stayed as they were.

Naming the base first matters. A replica's shortcuts pass over heads, and one that passed over the base could never install the seal.

## Manifests

The catalog has a generation, a head, a manifest's id and a size for each bucket. The manifest itself lies in the workers' packs, and has
a fixed-size *outline* of each file: its rows, its order's range and its dates. That is enough to start, and to prune, without opening the file.

`examples/manifests.rs` seals one real file, and gives 410 replicas hard links to it. The cache is 256 MiB, and the kernel's is dropped first.

| Stored | Files | To open the store | Resident then | After a lookup in every file |
|---|---|---|---|---|
| 4 GB | 410 | 5 ms | 2 MB | 51 MB |
| 40 GB | 3,690 | 26 ms | 6 MB | 290 MB, of which the cache has 268 |
| 4.5 TB | 65,600 | 0.45 s | 80 MB | 899 MB, of which 648 count toward the cache |

Real workers with a cache of 64 MiB were healthy after 0.12 s with 0.25 GB of history, and after 0.31 s with 2.6 GB. Four seconds later they
had 60 and 92 MB resident. No real worker of 40 GB was tried.

So manifests are **not paged**, though we had meant to: they are too small to be worth it. Directories of pages are. What lies between, a
file's list of row groups, is read on first use and then never evicted. It is most of the last figure, and pushes columns out of a small cache.
It is [evicted now](bitmap-files.md#a-start-and-the-lists-of-row-groups), and [a long tail has several threads](when-to-seal.md#a-giant-bucket).

## What went wrong

- **A disk that was two thirds full of tails never got sealed,** as after an upgrade or a load in one commit. We blamed the packs: each has
  some of every bucket, and none is rewritten until half of it is garbage. Rewriting sooner when room is short did not help. Every voter had filled its disk with
  its own candidates, which no other had room to copy. A voter now builds only while its candidates are under a quarter of its free space.
- **A seal's memory was not bounded,** though its comment said so. Rows in no order of time took in the small files of every partition at
  once, which with daily partitions could be gigabytes. We found it by reading.
- **Workers warmed their caches with every column of the oldest files.** They now do so only if all their data could fit.

## Under faults

Two runs of the harness, with 300 faults each, seals every 2 s and every 0.2 s, and a table that keeps expiring, broke no promise.
Nor did a third, of 200 faults, with changing rows and after the mends above. The surviving workers counted 6,012, 9,259 and 5,983 seals
installed. That was on a busy host. The harness's buckets are too small for memtables, which only `crates/storage/tests/seals` and the benchmarks check.
