# Decoding and selecting: vectors, masks, and columns that are never decoded

## The problem

With a cache of a twentieth of the data, nearly every row group is read and decoded for one query. A scan unpacked one value at a time, listed
every row that passed, and widened those to Arrow. It also decoded columns whose values nobody looked at: the time of a trend by month, and the text
of an `IS NOT NULL`. And a partitioned table's files are small. Most of history's have about 1,200 rows at scale 0.3, and each was opened and closed for every query.

## The loops

Nanoseconds a value, for 4,096 values in the first cache, as the least of 30 runs. To copy four bytes takes 0.03, which is the floor of all but the deltas.
Theirs is the port that shuffles: seven instructions for 16 values, or six for 8, so about 0.15 and 0.25.

| | Portable | AVX-512 |
|---|---|---|
| Unpack 3 bits to a byte | 0.41 | 0.02 |
| Unpack 19 bits to four bytes | 0.43 | 0.07 |
| Add up deltas of 19 bits | 0.70 | 0.22 |
| Add up deltas of 35 bits | 0.70 | 0.34 |
| Look codes up among 16 numbers | 0.26 | 0.03 |
| Spread values over the half of the rows that are not NULL | 0.40 | 0.09 |
| Keep half of the values, by a mask | 0.40 | 0.17 |

Compiling such a loop for AVX2 gains nothing in Parquet's order of bits, so these are written by hand. Interleaved lanes would let a compiler do it,
but the files would no longer be Parquet. There is no version for NEON.

Those for AVX2 were timed later, on a busier host. Values of over 25 bits, deltas into eight bytes and dictionaries of over 16 entries still take the portable loops.

| | Portable | AVX2 | AVX-512 |
|---|---|---|---|
| Unpack 3 bits to a byte | 0.46 | 0.23 | 0.02 |
| Unpack 19 bits to four bytes | 0.49 | 0.13 | 0.08 |
| Add up deltas of 19 bits | 0.80 | 0.31 | 0.22 |
| Look codes up among 16 bytes | 0.30 | 0.02 | 0.02 |
| Spread values over half of the rows | 0.45 | 0.16 | 0.10 |
| Keep half of the values | 0.44 | 0.12 | 0.14 |

## What each change gains

Each row takes one mechanism out. The figures are the workers' CPU in ms a query, on history at scale 0.3 with a cache of 5%: the least, middle and
greatest of three passes in turn. The host had six times as much work as cores, so differences under a tenth are noise, as the first two rows show.

| | A trend by month | A week's breakdown | A search of text |
|---|---|---|---|
| **Chosen** | 66, 76, 80 | 3.2, 3.4, 4.3 | 43, 44, 47 |
| The same again | 75, 80, 80 | 2.5, 2.9, 2.9 | 40, 42, 43 |
| Arrow in place of stored forms | 120, 120, 122 | 5.0, 5.1, 9.5 | 42, 42, 66 |
| Every column decoded, whatever its readers tell apart | 85, 101, 110 | 3.6, 4.2, 4.3 | 38, 38, 44 |
| The portable loops | 93, 97, 224 | 4.4, 4.9, 60 | 46, 46, 47 |
| Files opened for each visit | 86, 87, 101 | 3.4, 3.4, 3.8 | 37, 39, 45 |
| Every mask turned into a list at once | 80, 82, 85 | 3.3, 3.6, 5.0 | 45, 45, 45 |
| A new buffer for each read | 73, 81, 86 | 3.3, 3.5, 5.1 | 42, 44, 44 |
| A row group is its own chunk from 256 rows, not 768 | 76, 82, 89 | 3.3, 3.5, 3.6 | 40, 41, 43 |
| From 2,048 | 75, 78, 83 | 3.0, 3.2, 3.3 | 39, 43, 45 |
| From 5,000 | 91, 92, 95 | 2.7, 3.1, 3.5 | 42, 44, 45 |

We had expected more of masks. Kept buffers show no gain here, and stay because zeroing was 3% of the profiles.

Three things were chosen by argument:

- **A chunk's narrow columns are copied,** and not shared with the cache. The copy is 0.03 ns a value, and any filter or deleted row forces one anyway. Sharing would
  add an allocation to each of the cache's tiny columns, and let a chunk pin what the cache has evicted.
- **A dictionary of numbers is expanded** to offsets from a base. That costs as little, sums want it, and a small range groups as well as codes do.
- **A kept file is asked whether it still has a name,** once for each visit. Without that system call, a file that was deleted under a worker would go unnoticed until the next scrub.

A lookup's scans no longer copy their columns' names or make a schema before they have a row. That was 6% of its profile, and was not timed alone.

## Where it stands

With the executor's work on the stored form, history's mix takes 0.39 of ClickHouse's CPU at this scale, where it took 0.66 in the same run. A trend by month takes 28 ns for each row
that passes, where it took 73. The loops above are 5% of that. The rest is mostly done once for each row group or page, and row groups are small here: the kernel's reads are 13%,
the scan's own bookkeeping 13%, allocation 10%, and zstd, for floats, 9%.

## Tried since

**A gather by hand, for sets of keys, lost.** I thought that the compiler made none, since that test was 8% of Monday's tiles. Timed alone, in ns a row, for bitmaps of 1,024 and 2 million bits:
the compiler's loop takes 0.45 and 0.56 with AVX-512, and 1.04 and 1.09 with AVX2; mine took 0.60 and 0.91. TPC-H 17's scans went from 15 ms to 21, and it was taken out.
From memory every one is 0.2 to 0.6 slower, so that loop is near its floor.

**A list of bucket keys is divided among the buckets,** so that rows are compared with a few keys, or searched for if the table is sorted by them. I wrote the search first, and only then saw that
Monday's files are sorted by time. The gain is not shown: 200 merchants over cached history take 10.3 ms before and after, and history's two portfolios take 0.84 to 1.04 of what they did, as its other shapes do.

**A column that only a filter reads** is no longer copied for a chunk that the scan has signed for. A sum under `street NOT LIKE ...` went from 242 ms to 188.

**LZ4 in place of zstd** was measured and not built. Bytes, and ns to decompress, for each of history's rows, in pages of 2,000 rows through pyarrow:

| | zstd 1 | zstd -1 | LZ4 |
|---|---|---|---|
| `review` | 14.4, 38 | 21.8, 29 | 21.9, 19 |
| `city` | 4.5, 30 | 6.9, 10 | 6.8, 6 |
| `risk_score`, a float | 2.8, 23 | 2.9, 16 | 3.8, 4 |
| All 17 columns of floats or many texts | 102, 344 | 170, 204 | 166, 129 |

It would take a quarter off a search of text, and add about a third to the table. For long text a core would need 400 MB/s more from the disk to gain. For floats
and small pages it would pay, by perhaps 4% of the mix, for a new codec in the format.

## What to try next

- Fewer, larger row groups: neighbouring small buckets' months side by side in one file.
- Floats as scaled integers, and dictionaries without zstd. Both change what a seal writes.
- Zstd is over a third of a search of text, and nothing short of another codec will lower that.

## What a miss costs at Monday's size

Shares of the workers' profile at the real size, one tile at a time, from the kernel's cache. A missed column has about 5,000 values and 12 kB.

| | Share | Floor, and what stands in the way |
|---|---|---|
| The kernel's copy, and finding its pages | 5.8% | 1.5 µs and 0.25 ns a byte, which a C program takes too. Only mapping the files would be less, and [that blocks](disk-queue.md#the-options) |
| zstd: floats, and the names of the large dimension | 1.7%, 1.5% | A quarter of that with LZ4 |
| Deltas | 1.9% | 0.22 ns a value. It made a call for each 64 values, and now makes one for up to 256 of a width. That was not timed alone |
| Asking whether a kept file still has a name | 1.0% | Nothing, if a deleted file's loss could wait for the scrub |
| Allocating and zeroing | 0.8% | About half |
| Checksums | 0.3% | There |

With another seed zstd was 0.4% in all. **So the floats were a wrong guess:** they are 13% of a trend of floats, but few tiles are.

**LZ4 for floats was weighed again, and not built.** It would spare 1.3% of a page at most, and add 4 to 5% to the files of two tables. No released build reads it, so every path by which a file reaches
an older build or an outside reader would need a guard. Parquet has no encoding of floats as scaled integers that other readers know, and plain floats would add 12 to 18%.
The cache [prefers compressed columns](cache-misses.md#counting-reads) instead.

What was left is done once for each column of each row group, and [those are now larger](file-format.md#row-groups-of-8192-rows).
