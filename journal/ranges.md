# Ranges

## The problem

At 5970c6f whatever had an order went to one instance. Over TPC-H's 60 million rows, `row_number() OVER (ORDER BY ...)` took 36.9 s against DuckDB's 1.3, a median by group 10.9 against 1.5,
and `OFFSET 30000000` failed with `53200`.

## Sorts and windows

Sorting on each worker and merging on one would spread the comparisons, but every row would still pass through one core. We did not build it. Rows are instead shuffled to *ranges* of the order, whose bounds come from a random
sample of 7,200 keys. The 2,400 hash partitions serve as the ranges, so the width is still chosen after the bytes are known, and placement, relays and retries needed nothing new.
The sample is a broadcast input of the fragment, so that every attempt has the same bounds. It costs a scan of the keys.

A window is computed in each range, and corrected by the *totals* of the ranges before: their counts for a rank, their sums for a running sum. All of that is ordinary joins and aggregates in the plan, with no new operator.
Rows that tie stay in one range, so a sort key with one very common value is still sorted on one core. So are `lag`, `lead` and sliding frames, which need a neighbour's rows.

## Offsets and percentiles

Both want a few *positions* of an order. The counts say which ranges have them, and only those are sorted. But all rows were still shuffled. Where the first key is a number with known bounds, a first scan now counts rows
in 1,024 bins of equal width, and a second keeps the bins that matter. Stale or lopsided statistics make the bins uneven, and never the answer wrong.

A percentile used to be a list of all its group's values. It now picks the one or two that decide it, and applies the same function to those, so that rounding cannot differ.

## Shuffles that spill

A spilled shuffle of 2.3 GB was read back as 36 GB, because each block had a few rows of every partition and each driver loaded them all. Runs are now merged before they are written, and cut where a partition ends.
`exchange/tests/cover.rs` bounds the bytes that are read back.

## Repeated aggregates

Equal fragments run once. An aggregate that is finished inside its reader's fragment is shared only if it has 50,000 groups and leaves at most half of its input, since sharing sends its rows once more.
Each distinct count of many values is a grouping of its own, which reads the input again.

## Beside DuckDB

`bench/run heavy --scale 4 --rounds 1` on a quiet machine of 32 cores: 24 million rows, all cached, 12 cores and 12 GiB for each side. It is **one run** of each case after a first, and every answer was right.
The figures at the top of this page were at scale 10 with small caches, so only the ratios can be compared, and those roughly. The aim is twice DuckDB's time, or under 0.1 s, and 3 s for Arrow.

| Case | Berth, s | DuckDB, s | Ratio | Berth, CPU s | DuckDB, CPU s |
|---|---|---|---|---|---|
| self-join on other columns | 1.90 | 0.26 | **7.39** | 12.20 | 2.53 |
| two groups for each row | 1.19 | 0.46 | **2.57** | 8.39 | 5.16 |
| distinct text | 1.32 | 0.47 | **2.79** | 9.34 | 5.28 |
| three distinct counts | 0.54 | 0.30 | 1.82 | 4.58 | 3.27 |
| global row_number | 1.49 | 0.62 | **2.42** | 10.67 | 6.12 |
| running total | 3.03 | 1.02 | **2.96** | 23.22 | 9.41 |
| window and a join | 0.69 | 0.65 | 1.07 | 5.11 | 7.05 |
| median by few groups | 0.45 | 0.50 | 0.91 | 3.19 | 1.04 |
| median by many groups | 0.47 | 0.40 | 1.18 | 3.70 | 4.60 |
| left join to a hot key | 1.83 | 0.79 | **2.33** | 14.48 | 2.49 |
| left join from a hot key | 0.79 | 0.30 | **2.63** | 7.01 | 3.02 |
| huge offset | 0.42 | 1.20 | 0.35 | 3.42 | 5.87 |
| top ten of all columns | 0.09 | 0.03 | 2.73 | 0.91 | 0.06 |
| lookup on another column | 0.00 | 0.04 | 0.12 | 0.03 | 0.15 |
| ninety sums | 0.02 | 0.02 | 1.12 | 0.09 | 0.05 |
| groups of long text | 1.60 | 0.59 | **2.72** | 11.13 | 6.72 |
| TPC-H 1 | 0.13 | 0.05 | **2.34** | 1.11 | 0.59 |
| TPC-H 16 | 0.11 | 0.12 | 0.88 | 0.46 | 0.41 |
| TPC-DS 23 | 0.94 | 0.35 | **2.69** | 6.44 | 3.81 |
| first rows of a cursor | 0.02 | 0.01 | 1.52 | 0.05 | 0.05 |
| first rows under a limit | 0.00 | 0.02 | 0.29 | 0.00 | 0.07 |
| ten million rows as arrow | 3.18 | 0.42 | **7.58** | 8.66 | 2.92 |
| ten million rows as csv | 3.59 | 2.60 | 1.38 | 15.82 | 14.90 |

**None fails, but 11 of the 23 miss the aim.** Most of those shuffle every row, which DuckDB does not have to: it is sorted by partition, packed, encrypted, unpacked and copied again for its driver.
A profile of five such cases on a busy host had no one culprit: 15% in the groupings' hash tables, 10% in copying, 5% in the kernel's clearing of fresh pages. The self-join sends 40 bytes a row on both sides, for few matches.
We would next try a Bloom filter between two large sides, reading a worker's own part of a shuffle without encoding it, and giving up a partial aggregate that reduces nothing.

## Windows with many calls

Each call of a window that goes by ranges may add four levels to the plan. With 32 calls of `ntile` the plan ran to 168 lines, with 64 it was refused as too deep, and 1,500 passed a planner's 128 MiB.
So a window with more than sixteen is gathered, as all were before. The sixteen is judgement. Computing all the calls' totals in one step would remove the limit, and was not tried.
