# Monday at its real size: 24 workers with little memory

## The problem

One tile at a time, a page of `monday` took 2,507 ms of CPU, where the peak allows about 850. A row cost twice what it does in `quick`.
Workers have 160 MB of `memory` and 105 MB of `cache`, so we blamed the cache.

## Where the time went

069de347 with later fixes, seed 902, 38 pages after 30, with the feed. The host had five times as much work as cores, which about doubles every figure, so only shares are given.
They are from `EXPLAIN ANALYZE` of each tile and a profile of the workers, and are rounded.

| Cause | Share of the workers' CPU |
|---|---|
| Exchanges: routing, sorting by partition, spilling, packing, sending and reading back | 30% |
| Scans | 14% |
| Aggregates | 12% |
| Joins that spill. All are of the giant account's bucket | 10% |
| Hedges of that bucket's attempts, whose loser's work is lost | about 10% |
| Other joins, and expressions | 7% |
| Upkeep and the scrub, which go by the clock | 8% |
| Other: switching between threads, and the allocator's thread | 9% |

- **Misses were the wrong guess.** A scan takes about 2 ns for each value that it reads from the kernel's cache. Reading, checking and decoding are about 5% of all.
- Trends of the whole network are 80%, and 13 tiles of 330 are three quarters. Each of those shuffles or spills millions of rows, which in `quick` fit in memory.
- **A tile that only hits its summary took 22 ms.** A worker has 1,300 files of a table, and each was cloned and classified, whatever the window. Nine such tiles are half of what a page may cost.

## Joins in parts

The giant has 5.4 million bookings, and a query may hold 80 MB. So its joins spilled both sides, at about 190 ns a row, on one core. That attempt was then ten times later than its siblings, and was hedged twice.

| Option | |
|---|---|
| A narrower spill | It would still write and read every row. Not built |
| One run for each range of the key, chosen beforehand | It needs the keys' spread, and an exact filter on both sides. Not built |
| **Stream one side in parts, and read the other again for each,** through the part's runtime filters | The filters and the zones were there already. Any side that is not preserved can be read again |

A join goes this way only when it would have spilled, and when the chunks of its build side each span a small part of the keys. That says nothing of the other side, so the time of reading it is
counted, and the rest is spilled once that passes what spilling would have taken. Parts have 96,000 rows, so that their tables stay in a core's cache. That size was not tuned.

Four years of lines with their bookings, without summaries: the join itself went from 6,450 ms to 610, the tile from 9,300 to 3,500, and its busiest worker from 3,700 to 440. The host's load was 150 before and 85 after.

## Spills

Each spilled block was written by a call to another thread, so that a hung disk can be abandoned. A shuffle's blocks have about 6 kB once packed, so that was two switches for 460 rows, and 7% of the profile.
Blocks now share writes of 256 kB.

Reading packed text checked each value's UTF-8 by itself, and made its view through a builder: 9% of a tile that shuffles 1.2 GB. A column's text is now checked at once. That tile went from 22 to 24 s to 14 to 19 s, two runs each,
and the host's noise is part of that.

## Splits that keep summaries

A first run split the giant's bucket, which left no summary. So the second missed on one core, and was hedged.

| Option | |
|---|---|
| Never split a fragment that has a summary | Every first run then waits for one core |
| A summary for each split of each file | The key would need the split, and every file would be opened by all |
| **Each of up to three splits takes whole files,** and reads them as if they were the bucket | Summaries do not change. Chosen |

Five years of lines by month and charge: the second run takes 40 ms in all, and 4 on its busiest worker.

It applies only where one table is divided by rows. A join of two tables of facts is split by its keys, and [each such split now has a summary too](cost-of-a-summary.md#splits-by-key).

## What a miss costs

Three plain trends of four years, with `cache` at 105 MB and at 1,000: the scans take 3,000 ms and 1,500 to 1,700, and the tiles 4,850 and 2,530. So where a tile does little else, a miss still doubles it.
Decompressing floats is 13% of that profile, and the kernel's reads 11%.

| Floats | Bytes a value | ns a value |
|---|---|---|
| zstd, level 1, as now | 3.5 | 14.8 |
| Snappy | 5.2 | 12 |
| LZ4 | 4.9 | 3.2 |

LZ4 would be a new format, and is not built.

## With proven keys, borrowed columns and long chunks

Seed 901, 100 pages after 50, on a host with three times as much work as cores. The workers took 1,855 ms a page, of which 1,243 were in fragments. No function is over 4% of their profile, and repeated pages are 60%.

| ms a page, which overlap | |
|---|---|
| 350 | Scans. Ten times the cache about halves them, and [another rule of admission](cache-misses.md#admitting-at-the-second-miss) does not |
| 320 | Joins of two tables of facts that miss their summaries, mostly under new filter values |
| 310 | Tiles that join the large dimension |
| 190 | Groups by an id that are shuffled, two thirds of them for want of [a proof](proven-keys.md#at-the-real-size) |
| 180 | [Borrowed joins](borrowed-columns.md), with their scans |
| 175 | Exchanges within fragments. About as much again is on the I/O threads |
| 160 | Joins of two tables of facts that hit, wholly or in part |

Only three tiles of 618 were hedged. Idle, all 24 workers take 0.08 of a core, of which the scrub is about half.

## What is left

The same 40 pages went from 7,050 ms a page to about 5,200, with borrowed columns and joins in parts, on a host that was overloaded both times. That is far from 850.

- Exchanges widened their rows, and carried a dictionary's text once for each. [They no longer do](narrow-exchanges.md).
- The costliest tiles shuffle the facts to the large dimension, some only to learn that a row has a partner.
