# Cache misses: what a scan costs when its columns are not in memory

## The problem

With a cache of a twentieth of the data, 5970c6f answered a fraction of the queries that it did with everything cached. The disk
was not the reason: the files were in the page cache, and the workers' cores were full. A profile of
[the history workload](history-workload.md) showed four causes.

1. Every miss opened Arrow's Parquet reader, which parsed the footer, made Arrow arrays, and left us to narrow them again.
2. A miss decoded every wanted column, even where the first check then passed no row.
3. Every miss entered the cache, so one trend over five years flushed what the dashboards read.
4. A lookup by an id that the table is not sorted by decoded that whole column.

A fifth showed only after those were mended. All 16 skew splits of the largest bucket often land on one worker, and each
decoded and hashed every row to keep a sixteenth. From the cache that had been cheap enough to overlook.

## The options

Each row takes one mechanism out of the chosen design. The figure is the workers' CPU for a query, in two runs, on history at scale 0.3
with a cache of 5% and 12 clients. The host was busy with other work, so queries a second varied twofold and are left out.
Commit `31e95fc` has the losers behind a switch, and `a86a9b3` removes them.

| | CPU ms a query |
|---|---|
| **Chosen** | **9.7, 8.8** |
| Arrow's reader, given a footer made from the segment's summary, in place of our own decoder of pages | 15.7, 16.5 |
| All wanted columns decoded at once, in place of late materialisation | 16.4, 16.2 |
| Every miss admitted to a full cache | 17.6, 18.1 |
| One miss in 8 admitted | 10.0, 10.8 |
| One miss in 128 admitted | 8.8, 8.6 |
| No Bloom filters in the cache | 77.9, 79.8 |
| Each skew split reads every row group | 20.8, 21.3 |

One in 32 was chosen over one in 128 although it may be a little dearer. At 128 a dashboard that has just become popular
needs four times as many runs to get its columns in, and this workload's favourites never change, so it cannot show that cost.

We would rather have used the library's reader. Ours reads only the encodings that our writer chooses, and wins because it writes the cache's
narrow form directly.

On a quiet host of 32 cores, history without lookups went from 572 to 3,001 queries a second. No stored byte had changed by then. The
[file format](file-format.md), [the disk's queue](disk-queue.md) and [indexes](indexes.md) came afterwards.

## What failed

- We first called the cache full at 95%. With entries that are large beside the cache it never got there, and admitted everything. The test
  is now whether this entry fits.
- Freight kept only 18% of its queries a second. Its buckets have about 1,200 rows of a table, so a dashboard that wanted a month of them read and decoded
  them all. Packed pages of 128 rows are the answer to that.

## Thousands of tiny buckets

With packed pages, a freight query still makes some 5,000 reads of about 3 kB. We expected a better cache to spare most of them. Each figure is the workers' CPU
for a query in one run of `bench/run tight --workload freight`, on 8 cores. With everything cached it was 17.9 and 21.0 ms.

| | CPU ms a query |
|---|---|
| **Chosen:** decoded columns, of which those of tiny segments are always admitted | **35.9** |
| Those are admitted only while each segment fits its share of the cache (`8828645`, removed by `5e8dbfb`) | 38.2, 34.4 |
| That, and the packed pages themselves are cached (`f5ffaf0`, removed by `8828645`) | 37.6, 34.3 |
| That share, and one miss in 128 is admitted | 35.6 |
| That share, and nothing else is admitted | 34.5 |

Nothing made a difference beyond the noise, not even giving up. A query goes to one zone, and over time to every zone, so each worker is asked for all its
replicas. The months that dashboards read are then several times its cache, in any form. A cached page also saves less than it seems to: it is
not in the processor's caches, while one that the kernel has just copied is.

## Admitting at the second miss

At [Monday's real size](little-memory.md), ten times the cache about halves the scans' time. So we tried admitting a column when it is missed again before misses have decoded half of the cache's size,
with one miss in 32 for the rest. The commit "Admit a column to a full cache when it is missed again soon" has it.

Over 150 pages, with both builds side by side on a busy host, a worker's misses went from 196,000 to 145,000. But the scans of tiles that are not trends took 271 ms a page, where they had taken 261, and those of trends 277 in place of 290.
We think that an admission, which decodes every wanted column whole, costs what its few hits save. It was taken out again.

## A top N

A cutoff skipped nothing for `ORDER BY time DESC LIMIT n`, the commonest case, because a scan met ever later rows. It now takes the best files first, and reads them
backwards. `the_latest_rows_are_read_first_and_the_rest_are_skipped` checks that under 20,000 of 400,000 rows leave the scan. No time was measured.

## Where it stands

History [keeps 73%](one-host.md#a-cache-of-a-twentieth-of-the-data) of its queries a second with a cache of 5%, and kept 72% and 80% in two earlier builds.
Freight keeps 63%, and is five times as fast with that cache as at 5970c6f. Its profile is flat: the kernel's reads
are about an eighth, and decoding about as much.

With everything cached, freight's dashboards cost 9.8 to 11.1 ms of CPU at `a00b6f2`, against 7.7 to 8.7. Of the 2.1 ms between two profiles, 0.45 was a cache miss in adding up
each bucket's rows, which `b58f6c0` mends, and 0.45 was on the I/O threads. We did not find the rest. Parts, row groups and cached columns have all grown, and such a scan
mostly waits for memory. At `588ff6c` the whole mix was level with 5970c6f again, on a noisy machine: the workers took 23.7 ms against 24.9, and the
coordinator 2.9 against 1.8. Linking at a fixed address made no difference on these 4 workers.

## What to try next

- Placement that keeps a tiny bucket on one replica would triple the cache, but a query would then need all zones.
- Sealing the same month of neighbouring buckets side by side would let one read serve many.
- Smaller `Part`, `Group` and `Decoded`, for the cached case.
- A wide top N decodes every column of each row that beats the cutoff at the time. Fetching those columns after the sort would spare most of that.
