# Operators that work on the stored form

## The problem

On long scans Berth took 1.6 to 2.6 times ClickHouse's CPU time, and was about 20 times above the floor. A trend by month cost 47 ns a row.
By call stack, 57% of the workers' time went to widening columns to Arrow, truncating each timestamp, packing and hashing keys, and adding
16-byte decimals. Decompression was 9%. The cache already held what the operators needed: narrow offsets from a base, and codes into dictionaries.

## The options

| Option | |
|---|---|
| Fused loops for whole shapes, such as scan, filter and sum | Nearest to the floor, but a second executor, with a cliff beside every shape. Not built. |
| Arrow's dictionary and run arrays in ordinary batches | No plumbing. But they have no base or range, a batch's schema would change with each row group, and most functions would unpack them. Not built. |
| Shared columns with a selection | It copies nothing. But every kernel needs a form for runs, masks and picks, and must not fail for a row that is left out. Not built. |
| **Dense chunks, with a form for each column** | A filter copies the rows that it keeps, which is cheap while they are narrow. Each kernel is one loop, and Arrow is the general case of every step. |

The first three were judged by argument, and not measured. The copy is the price of the last: a filter with an OR, and a sum, take 2.1 ns a row, where the sum alone takes 0.2.

## What was built

- **An expression** goes part by part (`exec/src/operators/narrow`). A function of one column runs once for each entry of a dictionary, each number of a small
  range, each day or month, or each bin of a histogram. Arithmetic, comparisons and CASE run in 8, 32 or 64 bits, once the ranges have ruled out an overflow.
- **No error for a row that is not reached.** To find the entries in use would cost a pass over the rows. So all are computed, and a failure sends the part the general way.
- **Grains.** An operator tells its input how finely it reads each column. A row group within one month is then a constant, and its timestamps are never read.
- **Groups.** Up to 256 combinations of a chunk's codes are *slots*, of a byte a row, and only each slot's first row is hashed. More go through a table that is
  indexed by the keys' places in their ranges. `count(DISTINCT)` has a bitmap of what each group has seen. Both only remember what the hash table said, so they are
  dropped when memory is short, and spilling is as it was.
- **Subtotals** of 64 bits are merged into DataFusion's accumulators as states. So no state's type changed, and overflow is still judged in one place.
- **Percentiles** keep counts by value (`sql/src/functions/aggregate/counts_by_value.rs`), where a list of three million values was refused. A large group of few
  different values is read once, where ranges read it three times. Ranges stay for large groups of many values, and lists for intervals, text and long numerics.
- **Instruction sets.** One macro compiles a loop for AVX-512, for AVX2 and for the baseline, with one line of `unsafe`. It wraps a loop where it stands, so no crate was added.

## Each kernel by itself

`cargo run --release -p berth-exec --example stored_forms`: uneven keys, chunks of 8,192 rows from memory, the best of nine, in ns a row. The host had a load of 30 to 130.
"Arrow" is the same build over plain columns, which are given to it free. It still narrows them where that pays, so it is quicker than the operators were before.
The floors are estimates: 0.1 ns for each byte read, 0.4 for each update of a table in the first cache, 1 in the second, and 10 for a miss of both.

| Query | Arrow | First version | Now | Floor |
|---|---|---|---|---|
| `sum(price)` | 1.25 | 0.17 | 0.18 | 0.2 to 0.4 |
| `sum(coalesce(tip, 0))` | 2.2 | 0.94 | 0.88 | 0.2 |
| `sum(CASE WHEN status = ... THEN price ELSE 0 END)` | 3.2 | 1.3 | 1.3 | 0.5 |
| by month: a sum, a count and a max | 3.7 | 1.2 | 1.1 | 0.6 |
| by a zone's day: a sum and a count | 2.8 | 5.3 | 1.5 | 1.2 |
| by 6 texts: a sum | 8.2 | 2.9 | 1.3 | 0.9 |
| by day and text: a sum and a count | 16 | 13 | 2.6 | 2.1 |
| the shape of TPC-H's Q1 | 25 | 17 | 5.6 | 3.3 |
| by a CASE of three texts | 3.7 | 4.4 | 2.0 | 0.8 |
| by 1,500 texts | 9.7 | 6.0 | 6.0 | 2.6 |
| by 20,000 integers | 8.2 | 6.7 | 6.6 | 2.6 |
| by 5 million integers | 36 | 38 | 36 | 13 |
| `count(DISTINCT)` of 20,000 integers by text, a sum and a count | 18 | 11 | 8.5 | 2 |
| `count(DISTINCT)` of 1,500 texts by text | 19 | 9.7 | 7.6 | 1.5 |

A later run, with a load of 280, was 1.3 to 2 times slower throughout. In it, a key of `floor(price / 1000) * 1000` took 8 ns by bins, where it had taken 96. A cast to a float,
a division and a `round` together took 5, where they had taken 27. Keeping results for earlier periods, and one lookup for keys with the same codes, were not measured by themselves.

## In the whole system

History at scale 0.3 with a cache of 5%, CPU ms a query, from `bench/run versus OLD NEW --variants 8 --peer clickhouse`, on a host with a load of 300. The new build has the
first version of these kernels, **together with** the same day's changes to scans, joins and planning. The mix's three passes took 10.8 to 11.6 before, and 6.7 to 7.3 after.

| | Before | After | ClickHouse |
|---|---|---|---|
| `market_by_month` | 188 | 75 | 96 |
| `reach` | 171 | 119 | 86 |
| `merchant_tiles` | 1.25 | 1.29 | 6.7 |
| The mix | 11.1 | 6.7 | 17.5 |

The operators alone, while scans still gave Arrow, took the mix to 0.93 and `market_by_month` to 0.85. Three smaller shapes were 8 to 12% slower, where one binary differs from itself by 6%.

## Wrong guesses, and a trap

- **A loop without a branch is not always quicker.** The one that finds each code's first row took over 3 ns a row on sorted days, since each row waited for the store
  of the one before. With few codes a branch is nearly always right.
- **Few groups were slower than I expected,** for the same reason. Slots, and four tables for neighbouring rows, took Q1's shape from 17 ns to 5.6.
- **I expected the table by range to serve all keys.** Days drift, so it was cleared again and again: 13 ns. A chunk's own slots need no table.
- **DataFusion's accumulators take every group to have a value** until they have seen a NULL or a filter. A group that only subtotals had seen would sum to 0, and not
  to NULL. So they are first given an empty filter.

## What is left

- History's row groups have about 1,300 rows at this scale, so what is done once for each outweighs the loops. Of `market_by_month`, the operators and narrow loops
  were 22%, storage and zstd 27%, the kernel 18%, and allocating, clearing and copying 14%. It missed its goal of 10 ns a row: it takes 27 for each that passes its filters.
- `count(DISTINCT)` is four to five times its floor, and `reach` is still slower than ClickHouse. Each new pair is hashed in every driver and again in the merge, and text that
  a small row group stores without a dictionary is hashed row by row. States that are bitmaps would mend the first.
- Keys of floats go the general way, as does a `NUMERIC` column that is stored as text. So did a function of two coded columns, such as `a || b`, at 29 ns, [until later](cold-tiles.md).

## How it is checked

`exec/tests/forms` gives 1,500 random statements the same rows in random forms and in small plain batches, and wants the same answer or error.
`tests/sql/stored_forms.py` holds a cluster to DuckDB, with sealed files, tails, deletes and altered columns. Both run only the instruction set of their host.
