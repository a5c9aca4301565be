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

## Counting reads

At Monday's real size, one tile at a time, scans were 34% of the workers' profile, and misses' own work 16%: the kernel's reads 7, zstd 3.3, and other decoding 5. None of that is far from its floor
([decoding](decoding.md#what-a-miss-costs-at-mondays-size)), so the way to less is fewer misses. A run with [little memory](little-memory.md) also lends much of the cache to other uses and takes it back,
and each time whatever came first filled the room.

We recorded every visit of one worker to a row group, 252,000 in about 300 pages, and replayed them against models of a cache of 85 MB. Each figure is the cost of the misses, as a share of that with no cache,
over the last two thirds. The costs are estimates: 3 µs for a column, and the rest by its bytes and values. *Jobs* adds a scan of five columns of everything after each 8,000 visits. *Loop* reads 1.5 times the cache again and again.

| | Pages | Jobs | Loop |
|---|---|---|---|
| CLOCK, and one miss in 32, as before | 0.407 | 0.574 | 0.346 |
| That, without the columns that zones make needless | 0.400 | | |
| That, and one miss in 8; in 2 | 0.400; 0.388 | | |
| Counts, and each miss is compared with one victim; with four | 0.351; 0.341 | | |
| **Counts, and a bar** | **0.351** | **0.517** | **0.337** |
| With a lower bar, and epochs half as long; twice as long | 0.370; 0.354 | 0.548; 0.518 | 0.338; 0.345 |
| With a lower bar, and counts of three bits | 0.371 | 0.519 | 0.347 |
| With a lower bar, and all columns weighed alike | 0.347 | 0.498 | 0.338 |
| The best fixed choice, known beforehand | 0.301 | 0.457 | 0.325 |
| As before, with 55 MB; with 120 | 0.523; 0.306 | | |

**I had expected a better rule to halve the misses.** No rule can: the last year's columns are about as large as the cache, and are read about equally. Counts gain half of what there is to gain, as much as a fifth more memory would.

Each row group has a count of four bits for each column, cached or not. The bar spares a miss the lock and the four cache misses that looking at a victim would cost. Weighing columns by their size lost in the model, and was left out.
Compressed ones count three times. That is by argument, since this trace has few: a float costs over four times as much for each byte that it takes in the cache.

A full cache also no longer takes columns that the scan could do without, such as the eight bytes of a time in a month that lies inside the window. Such a row group goes the way of a miss, and reads nothing.

Two clusters at a quarter of the size ran the same tiles at the same time, 250 to a line, on a host with three times as much work as cores. The builds also differ in [longer runs of deltas](decoding.md#what-a-miss-costs-at-mondays-size), and in a few changes of other parts.

| Columns decoded, before | After | Workers' CPU ms, before | After |
|---|---|---|---|
| 356,547 | 353,894 | 22,996 | 22,061 |
| 237,403 | 199,296 | 14,149 | 13,826 |
| 136,109 | 111,980 | 7,990 | 7,555 |
| 172,094 | 156,934 | 7,854 | 7,762 |

So it is about an eighth of the misses once the cache has filled, and 3% of the CPU time, which is near the noise. Neither workload's `tight` was run again.

**History's short windows first got slower.** A miss counted by the share of its rows that it wanted, so an hour of a month hardly did, and trends took the cache. But a miss decodes whole pages, and now counts for at least one.
These are CPU ms from `bench/run versus` at scale 0.1 with a cache of 5%, on the same files, as the medians of seven passes. The last build has other parts' changes too.

| | Before | Counted by rows | **By pages** |
|---|---|---|---|
| `market_by_hour` | 3.84 | 4.13 | 3.83 |
| `market_breakdown` | 4.06 | 4.45 | 4.01 |
| `market_leaders` | 5.28 | 5.49 | 4.94 |
| The mix | 4.08 | 4.16 | 3.96 |

The figures of Monday above are of counting by rows.
