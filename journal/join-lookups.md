# Joins on stored forms, and the heavy queries

## The problem

Scans and aggregates now work on [stored forms](stored-form.md), and a join between them would widen every column again. It also walked chains and picked every
probe column, though a dimension has one row for each key. And each driver built its own table of each dimension: 15 times for one week of history.

Figures are CPU ms of one operator in `EXPLAIN ANALYZE`, or of all workers, at scale 1. The host had a load of 60 to 190 on 32 cores, and one binary varied by a third.

## The join

- **Unique keys are looked up.** The build finds out whether any two rows have one hash. If not, a probe row stops at its first match and keeps its place, so an outer join,
  or an inner one whose runtime filter was exact, passes the probe's columns on untouched. Dense keys are looked up from their narrow offsets, and a dictionary's once for each entry.
- **The build side's text comes out as codes** into its rows, and its numbers narrow.
- **A broadcast or replicated side is built once for an attempt.** The first driver builds it, and the others wait. It is not shared if it is preserved, spills, or was read
  through other runtime filters. It stays reserved until the last driver ends, so an attempt that runs again for want of memory shares nothing.

| TPC-H 9, over 319,404 rows | Before | After |
|---|---|---|
| The broadcast join with 10,000 suppliers, by a dense key | 9.1 | 2.5 |
| The broadcast join with 42,656 rows, by two keys | 27.9 | 13.4; 22.5 in a later run |
| The co-located join that builds 1.5 million orders | 55.3 | 37.6; 51.4 in a later run |

The first two have both the lookup and half the builds, which I did not measure apart. The last is all cache misses of its build. It cannot run in morsels, since a broadcast input lies below it.
With shared tables it could, but a table that turned out not to be shared would then be built for every morsel. [It now does](joins-of-facts.md).

I thought of open addressing over distinct keys, which saves one miss in three. Large joins run in morsels that fit the cache, so the chains stayed.

**Alone it was no gain.** While the scan still gave Arrow, TPC-H took 10% more of the workers' CPU with this join and the new aggregate (43.7 against 39.8, geometric mean).
With the scan's stored forms, and runtime filters that are exact and tested in vectors, it took 22% less (34.5 against 44.1).

## Sorts, windows and ranges

- **A running sum** made three scalars for each row. It is now one loop, for counts and for sums of integers and decimals. Floats and moving frames go the old way.
- **Keys that are all numbers** are packed into one word with the row's position, and sorted by digits.
- **A row finds its range** by a binary search of its first key, which all rows of a batch take in step. Only ties with a bound are encoded as bytes.
- **A top N** compares its first key before it widens the other columns.
- **The bucket hash** of numbers runs in vectors, and a decimal's needs no division of 128 bits. The bits are the same.

| Workers' CPU ms, side by side, one run | Before stored forms | Now |
|---|---|---|
| Running total | 7,950 | 2,570 |
| Global `row_number`, which has the sort and the ranges | 2,770 | 2,330 |
| A window and a join, which has the sort | 1,310 | 1,040 |
| Top ten of all columns, mostly by the scan's cutoff | 216 | 14 |
| Self-join | 2,380 | 2,330 |
| Left join to a hot key | 2,920 | 3,080 |
| Groups of long text | 2,780 | 3,120 |
| Huge offset | 790 | 880 |

The quicker hash cannot be seen in any of them.

## Beside DuckDB

These are at scale 1 on four cores, with the coordinator's crates not optimised, so they are no substitute for a quiet run at scale 10.

| Geometric mean over DuckDB's | Host's load | Time | CPU | Worst time |
|---|---|---|---|---|
| `bench/run heavy`, without exports and first rows | 55 to 90 | 0.95 | 0.99 | 2.5 |
| The same | 90 to 330 | 1.67 | 1.11 | 9.5 |
| TPC-H | 55 to 90 | 0.68 | 0.53 | 3.2 |
| The same | 280 to 330 | 0.71 | 0.61 | 2.1 |
| TPC-H before stored forms, fully optimised | over 45 | 0.71 | 0.59 | 2.0 |

TPC-H misses its goal of 0.45. Query 20 groups and shuffles 900,000 rows for a semi join with 366. Query 16 gathers 118,000 groups on one core, by an estimate of 9,000.
Query 18 takes 21 ns a row to group by order, and 13 copies a comment that it has already tested.

## What bounds the heavy queries

The shuffle. In a join of six million rows with six million, the join is 211 ms of 1,400, and the scans 65. The rest is copies: a row is concatenated, sorted by partition,
sliced into a page, packed, framed, encrypted, decrypted, unpacked and concatenated again, with its decimals in 16 bytes most of the way. `memmove` is 13% of all samples, and nothing else
of the exchange is over 4%. DuckDB moves no row. Keeping an exchange's blocks narrow from the scan to the reader is the next step, and was not tried.
