# Scans of thousands of small buckets

## The problem

A dashboard reads about 50 rows from each of 8,192 buckets. Decoding four columns of a 1,200-row bucket from Parquet
takes 50 to 80 us, which would be half a second of CPU for one table. So columns are cached decoded, and the question
is what a hit costs.

All figures are from `examples/scan.rs`: 8,192 buckets of 1,200 rows, sorted by day, in microseconds a bucket. They are
medians of 101 scans (11 for all days) on a shared host, where the same binary varied by up to a factor of two.

## What we tried

The cache hangs off the segment, so a hit hashes nothing. It holds numbers as offsets from their least value in 1, 2,
4 or 8 bytes, and repeated strings as one-byte codes. The freight rows take 517 MB in one worker's cache, about as much
as on its disk under plain encoding. We did not build a cache of plain Arrow to compare.

1. **One bucket after another** (b71a2a1): halve the sort column, copy the slices, and let Arrow check the strings.
2. **Windows of 16 row groups** (2e5e4a0). Each pass prefetches what the next one touches, the search starts from a
   guess by interpolation, and strings that were checked when decoded are not checked again.

| Scan | One after another | Windows |
|---|---|---|
| 30 days, no column | 0.29 | 0.23 |
| 7 days, 4 numbers | 0.98 | 0.41 |
| 30 days, dates with NULLs | 0.92 | 0.37 |
| 30 days, short strings | 1.69 | 0.32 |
| 30 days, 4 columns | 2.16 | 0.53 |
| all days, 4 columns | 22.9 | 3.1 |

The changes were measured together. The last row has few cache misses for its size, so its gain must be the check of
UTF-8, at about 16 ns a row. That is one of the crate's two `unsafe` blocks; the prefetch is the other. Proving 8,192
heads takes 0.2 to 0.3 ms.

**Ranges on other columns** are applied row by row, before anything is copied. Beside 0.53 us for all 49 rows, keeping
one row in 300 takes 0.48 us, one in 6 takes 0.60, and nine in ten 0.84. We had hoped that it would make the scan
itself cheaper. It does not, but it costs at most 6 ns a row, and the plan's filter then sees only the rows that are
left. Ranges are exact, [now for text too](text-keys.md), so the plan keeps no filter for them.

**Copying a run's long strings at once** (5261b5e), instead of one by one, did nothing for 49 rows (1.2 to 1.4 us
either way), which wait for memory. For 990 rows it took 8.2 us instead of 12.1, so it stays.

## Where it stands

Under the freight traffic on 4 workers, the storage crate's own functions are 21% of a worker's samples, and hash
joins are more. The largest is the prefetch itself, at 4.9%. Misses in the TLB were the likely cause, and
[huge pages](allocator.md) have since taken about a quarter off such queries.
