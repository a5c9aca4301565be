# What a commit costs in thousands of buckets

## The problem

A commit of 30,000 of Monday's rows took 0.3 s of CPU in 64 buckets and 3.1 s in 8,192, on 24 workers. We wanted a third of that, and half of the 93 ms that
1,000 rows take in `quick`. **We got three quarters in the wide table.** [The rest](#what-is-left) needs another stored format.

Every figure below is one run on a host with four or five threads for each core. That doubles them all, so compare only within a table.

| Share of the workers' CPU, before | 8,192 buckets, 24 workers, 60 commits | `quick` |
|---|---|---|
| Looking keys up, and bitmaps | 16% | 30% |
| Staging, verifying, linking, calls | 10% | 23% |
| Merging tails | 36% | 21% |
| Reclaiming | 13% | 6% |
| Collecting | 10% | 5% |
| Warming | 7% | 4% |
| Seals | 2% | |

That wide run took 2.5 s a commit, so it had a round of upkeep for each. At one commit a second, upkeep is nearer a half.

## Why merges did not wait

[A fed replica waited](fed-tables.md) for its scans to pay for a merge, unless its head had not changed since the last round. In a wide table most commits pass a
bucket by, so most replicas seemed to have paused. Each was also collected and warmed in every round, and every segment was counted twice for reclaiming.

Now a *table* is fed or not (`replication/src/maintenance/feeds.rs`), and each round begins with an agenda (`storage/src/agenda.rs`):

- A small tail that no scan reads waits for seven commits, or one to two minutes. One that is read is merged when it was before.
- A replica that has only grown by one link on another is not collected. It counts the segments that no link lists, so what a lost commit leaves goes in the next round, as before.
- What a seal has replaced goes as soon as the watermark passes, without a merge.
- Reclaiming waits for up to 20 s, unless a file is to go, a pack needs care, a purge is under way, or half of the packs may be garbage.

## What each gains

Three workers, 1,024 buckets, 3,750 rows a commit: each worker has what one of the 24 has. All five ran side by side, for 60 commits after 30, with their seals.

| | Workers' CPU ms a commit | Merges | MB written | A worker's MB |
|---|---|---|---|---|
| Before | 849 | 846 | 5.8 | 555 |
| Merges wait for 16 commits | 741 | 264 | 5.1 | 625 |
| and collecting, warming and reclaiming wait | 677 | 296 | 4.3 | 601 |
| and keys are compared in memory | 670 | 278 | 4.3 | 584 |
| **The same with 8 commits** | **646** | 529 | 4.4 | 559 |

We kept seven commits, which with the merged segment is the old bound of eight links. The fourth row is within the noise: a change that finds its keys in a tiny segment
now takes that segment's cached keys, and does not search it. It came after a profile in which such searches had doubled.

As it was kept, beside the old build again: the workers took **457 ms for 620**, and the coordinator 55 for 62.

**What pages pay.** In `quick`, with its feed and two pages a second, a tile's attempts took 20.9 ms for 23.2, which is noise. Pages were not measured in the wide table. There the first scan
of a replica that nothing has read meets up to six segments that are not decoded, and then it is merged. While dashboards read every replica, only collecting and reclaiming are saved.

On coordinators, a flush looked at every bucket's quorum each 50 ms, which was 16 to 26% of their CPU in the wide runs. It now looks at each once, and again only while a worker is out.
Reducing a feed's rows no longer copies those that all stay. Its share was 9 to 15% there, and is about 4% in a table of 2,048 buckets. Both are shares of profiles, and were not timed apart.

## Wrong guesses

- **That a merge is mostly a fixed cost.** Half of it is decoding each source and dropping its link, which waiting does not save.
- **That a longer tail is nearly free for commits.** With 16 links, lookups rose from a fifth of the old cost to a third: each commit copies the list of parts, and visits each.
  So 8 and 16 cost the same, and we had expected 16 to halve the whole.
- **That a purge could simply turn the waiting off.** After the load's `VACUUM`, that merged every tail in every round for 25 s. A purge now only has every replica collected.

## What is left

| Share of what is left, with 16 links | | With one segment for a table and its voters |
|---|---|---|
| Reading the change's keys, verifying and linking it | 18% | Once for each segment, though each bucket keeps its link |
| Searching older segments | 22% | Searches of sealed files stay, which are about half |
| Copying and naming the list of parts | 10% | Stays, unless a head shares its parent's list |
| Merges | 18% | Gone, if tails stay in memory until the seal |
| Collecting, reclaiming, scrubbing, warming, the agenda | 15% | Mostly gone |

By arithmetic, that format would leave a little under half of this, and so about a third of where we began. That holds on 24 workers, where many buckets share their voters. On 600 few do,
and the segment would have to be one for each worker.

Not tried:

- **Deriving a blind change's bitmaps only where it is read or sealed.** Lookups are two fifths of what is left, and every voter makes them. But a replica that takes over would then start cold.
- **Letting tails that only grow wait.** They are still merged in every round, so that replicas have the same segments.

`quick` gains little. Nearly every commit reaches each of its buckets, so its merges waited already: there are 81 a commit, before and after. And etcd and the coordinators are over half of its cost.

## Later: looking keys up in `monday`

The shares above are of small buckets. With `monday`'s 270 million rows and a cache that holds few of them, looking keys up was 47% of the workers' CPU under the feed alone, and merges 23%.
A key took about 11 µs on each voter. Its row group's fences left some hundred rows, or for the giant account all, and each was tested against the change's keys. What passed was copied to Arrow, hashed and compared.

**A commit now takes a sixth to a quarter less there, and about a seventh less in `quick`. We wanted half.** Nothing that is stored or sent has changed, nor when it is synced.

| By itself, in samples of one profile of 24 commits, before and after | | |
|---|---|---|
| A few keys of numbers are [bisected](../crates/storage/src/changes/seek.rs), column by column, in files that are sorted by them. What a small change finds in cached columns is not cached again | 1,984 | 1,336 |
| A derivation prefetches its bucket's sixty parts together, and the digest of what a change has hit is made once | 171 | 101 |
| A merge gathers each column from all of its sources, and takes tombstones' keys from the cache of lookups | 1,017 | 667 |
| Not changed: the coordinators, which show the host's noise | 641 | 710 |

Three smaller savings came after that profile, and were not measured apart: one `interleave` for a merge's tombstones, one key for each segment in `run_start`, and no comparator for a change that has no hash twice.

The feed alone, on five cores of a busy host, in turns. Each cell has three runs, in milliseconds of CPU for a commit. Processes whose work has not changed show how slow the host was in each.

| | Workers, until it is confirmed | Coordinators and etcd meanwhile | Workers, until the next |
|---|---|---|---|
| `monday`, before | 447, 404, 437 | 62, 54, 66 | 208, 202, 235 |
| **after** | **323, 451, 325** | 54, 81, 54 | 165, 221, 165 |
| `quick`, before | 44, 42, 56 | 31, 29, 44 | 25, 22, 31 |
| **after** | **34, 35, 29** | 34, 34, 26 | 23, 22, 18 |

Against those processes the workers take a sixth less in `monday`, and a quarter less in `quick`. `bench/run monday quick --singly` did not show it: two runs gave 80 and 72 ms for 79 and 68, but its older binary was compiled in
fewer units. `bench/run upserts`, with 20 million rows and a cache of 64 MiB, took 7.8 µs a row for 9.1 with recent keys, and 51 for 53 with old ones, in one run. The table of 8,192 buckets was not measured again.

What we weighed and left:

- **Bisecting only cached columns** was the first version, written from `quick`'s profile. In `monday` half of a search is reading and decoding pages, so it would have missed most.
- **Keeping the recent months' keys in a full cache.** Reading them is still two fifths of a lookup. By arithmetic that takes about 28 MB of each worker's cache to save 4 ms a second, and dashboards have better use for it.
- **One read of the version for a transaction's `COPY`s.** Each reads it, so the feed's commit has seven reads, which we estimate at a fifth of its cost in `quick`. But a `REVOKE` binds the next statement, and only a read can tell.
- **Decoding only the wanted rows of a page** would save 2% by the profile.

In `quick` half of what is left is etcd and the coordinators. Among the workers' functions none has over 6%: most of the time goes to misses of the processor's cache, for each link of each bucket.
