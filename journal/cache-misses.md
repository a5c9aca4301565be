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

We would rather have used the library's reader. Ours is 450 lines, reads only the encodings that our writer chooses, and leaves
pages and decompression to the `parquet` crate. It wins because it writes the cache's narrow form directly.

No stored byte changed, so there is nothing to carry over. That is also the limit of the Bloom filters: they are made from a decoded column
and live in the cache, so the first lookup after a start still decodes the whole column.

[Performance](../docs/performance.md#a-cache-of-a-twentieth-of-the-data) has the result on a quiet host: without lookups, history went from 572 to 3,001 queries a second.

## What failed

- We first called the cache full at 95%. With entries that are large beside the cache it never got there, and admitted everything. The test
  is now whether this entry fits.
- Freight is still slow with a cache of 5%: 96 ms of CPU a query against 12.6 cached, and 16% of the queries a second. Its buckets have about
  1,200 rows of a table, in one row group, so a dashboard that wants a month of them reads and decodes them all. The profile is flat: the kernel's
  reads are a quarter, decoding integers a sixth, and Snappy a twentieth. No tuning of those makes up a factor of seven.

## What to try next

Encodings from which a range of rows can be decoded alone, as deltas and Snappy cannot; a cache of such encoded chunks, which would hold
more rows; files cut by month, so that a read fetches only the rows that are wanted; Bloom filters or an index in those files;
and reads ahead of the scan, which nothing here needed because the files were in the page cache.
