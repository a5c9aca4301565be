# Commits that touch every bucket

## The problem

The freight workload commits 100 rows a second, dated so that no dashboard reads them. A real feed writes to nearly every bucket each
time, and its dashboards look at just those rows. We had never measured that. With 10,000 such rows a second beside the freight traffic
(225 workers on 12 cores, 3,072 buckets), queries fell from 564 to 395 a second. Then we read one large result slowly, for a minute.

Unless it says otherwise, each figure here is one run on a busy host, where the same run varies by a tenth or more.

## Small segments are not Parquet

Such a commit makes thousands of segments of about three rows. Each is encoded, and on three replicas decoded for a scan, decoded again to be
merged, and encoded. With no queries that cost 225 µs for each replica of a segment, mostly in setting up Parquet's writer and reader. Its
delta encoder takes a buffer of 1 MiB for every column, and zeroing huge pages for those was 5% of all CPU in one profile.

Exchanges already had [a format without metadata](exchanges.md#packed-rows). A segment of up to 64 KiB now uses that (a67d010), under the same summary and checksums.

| With wide commits | Queries a second | Workers' CPU ms a query | A commit's p95 |
|---|---|---|---|
| Parquet | 395 | 25.4 | 1.09 s |
| **Packed** | 500 | 19.7 | 0.59 s |

Larger segments stay Parquet, which has dictionaries for text and packs numbers by the bit.

## One slow query slowed all the others

Compaction stopped at the floor, which the oldest running query holds back. Until that ends, every commit adds a segment to each bucket, and every scan visits
them all. With the slow reader, the 480 queries a second were 327 after a minute, and still falling. Even with no slow query the floor trails by
about six seconds.

We weighed three ways out, and built the last:

- **Let the floor pass a slow query.** Its later fragments and its redone shares would then fail.
- **Merge in memory alone.** It cannot lose anything, but needs a second kind of segment, and a limit on memory that nothing can evict.
- **Give the head a link from the empty head,** and leave the links below it until the floor arrives. That is one more immutable fact, so the proof of a head,
  repair and start-up are as they were. Only the collector had to learn that a link off the head's chain may still be read.

`python3 bench/ingest.py --workers 9 --buckets 3072 --commit-rows 7500`, in workers' CPU ms for a query. The first three rows have phases of 20 s, and the others 10 s.
Later phases also have more rows to read.

| A shortcut when the head has | Tiny segments | No commits | Commits | A slow reader | Later |
|---|---|---|---|---|---|
| never | wait until there are four | 4.4 | 11.5 | 19.1 | 52.6 |
| over 8 links | the same | 4.1 | 9.6 | 13.9 | 15.5 |
| over 2 | the same | 4.0 | 8.3 | 9.7 | 10.8 |
| over 2 | the same | 3.9 | 7.1 | 13.1 | 9.9 |
| over 2 | always merged, up to 4 KiB | 3.8 | 6.0 | 8.6 | 7.8 |
| over 1 | up to 4 KiB | 4.1 | 5.9 | 7.3 | 7.7 |
| over 1 | up to 16 KiB | 3.6 | 5.5 | 6.4 | 7.3 |
| **over 1, and no merging at the floor** | **up to 4 KiB** | 3.5 | 5.3 | 6.6 | 8.2 |

We meant the shortcut for emergencies, and guessed that merging twice would cost more than it saved at other times. But a small merge is cheap once it is packed, and sooner was better at
every step. So the head is now the usual place to merge. 16 KiB may be a little quicker, but rewrites four times as much.

**What we missed, and a second reader saw.** Replicas used to merge at the same floors, and so made the same segments. Now each merged at whatever head it had heard of, and
their segments drifted apart. No answer changed, but a worker that missed one commit would have fetched all that had ever trickled into its buckets. The merges are now
worked out commit by commit from the segments' sizes (`merging.rs`), and only the outcome is written. Replicas can still differ if commits come while a load is being merged.

The same reader saw that a refilled replica now got the head alone, and we meant to live with it. Then [the check from outside](outside-check.md) wiped four workers in turn under a query of 40 s,
which failed with `58000` where the build before had answered. A holder now fetches every link from the floor on, and only a guest takes the head alone.

**What it costs.** While the floor stays, each round's merged segment is kept with the version that it belongs to: up to a few kB for each replica every two seconds.
Upkeep still walks all those links, which is why the last column rises. A guest has no floor, and would have kept its shortcuts for ever; it now keeps about 32 links.

**Old and new in turns,** three times on another host, [gave](one-host.md#commits-to-every-bucket) 1.3 times the queries under commits, and 1.9 to 2.6 times with a slow reader.
Without commits there was no gain, and the freight workload's 4% in the quiet round is within the noise.

## Other things that the freight workload does not do

We tried these in the same way, beside its traffic:

| | Effect | |
|---|---|---|
| A new text for every query | [up to 38% fewer queries](running-a-body.md#a-new-text-for-every-query) | mended in part |
| 30 writers, with 117 commits a second between them | 577 to 455 queries a second; commits took 0.27 s | left; another process had 7% of the cores |
| 100 more tables of 3,072 buckets, all idle | about 5% of all CPU, since upkeep walks every replica | left |
