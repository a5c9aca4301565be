# Group numbers: keys packed by their ranges

## The problem

Aggregates of aggregates and distinct counts were a quarter of the CPU time of [Monday's](monday-workload.md) tiles, with stored results off. A grouping had three ways.
Few combinations of codes were slots, up to half a million indexed a table, and anything else was widened to Arrow and packed by its types: 64 bits for a
month, up to 48 bytes for a text. A decimal key, such as `extract(year ...) * 100 + extract(quarter ...)`, fell to DataFusion's table. Every new group also copied its keys to Arrow.

## The options

| Option | |
|---|---|
| Add decimals to the packing by types | Mends one cliff. Keys stay several words wide, and a new group is still looked up in two tables. Not built. |
| Hash the slots when they are too many for a table | Each new group is hashed twice. Not built. |
| **Pack by ranges, and intern what is no narrow number** | Nearly every key is one word, which indexes a table or is hashed. The words are the only copy of the keys. It replaces both tables. |

The price of the last is that groups are packed again when a range grows, and that a text of many values beside another key takes two lookups. I expected a loss there, and the fourth row below shows none.

With it, an aggregate gives stored forms to the one above it. Its subtotals serve however small its groups are, and are the results themselves if no row reached the accumulator.

## What it gains

`bench/run versus OLD NEW --cached --sql ...`: history at scale 0.3, 4.5 million rows, CPU ms, the median of three passes in turn, on a host with four times as much work as cores.
Each query was chosen for one change. But the new build also has that day's changes to exchanges, which rows 2 to 4 go through.

| Keys | Before | After |
|---|---|---|
| A quarter as a decimal, and a product | 368 | 206 |
| A month and a customer: 3.9 million groups | 765 | 684 |
| An email address | 1,406 | 1,221 |
| An email address and a product | 2,267 | 1,833 |
| A city and a channel | 352 | 223 |
| The month of a time that is not the partitions'. A function of months now runs once for each, and not for each day | 46.6 | 38.4 |
| Two texts of six values each | 30.3 | 32.5 |
| A day and a text, over 25 rows | 1.29 | 1.30 |

Two small texts may have lost, since each chunk's slots are now interned key by key. One binary differs from itself by 6% here.

Three smaller changes were not timed alone. A run of equal keys is looked up once. Slots are prefetched, also while the table grows. And a partial aggregate
flushes a large table whose older half gets no more rows, unless it has four rows for each group: otherwise keys that come round again in every file would all be sent again.

## In the whole system

These are **together with** [distinct sets](distinct-sets.md), [digests](costly-scalars.md) and that day's changes to joins and fixed costs. The host's load went from 270 to 120 meanwhile.

| In turn | Before | After |
|---|---|---|
| `bench/run monday --singly --no-reuse --pages 80`, CPU ms a page | 365, 475, 229 | 353, 164, 173 |
| History's mix over ClickHouse's at scale 0.3, `bench/run versus --cores 4`, with 8 and 12 variants | 0.42, 0.49 | 0.40, 0.40 |
| `market_by_month` in those, ns a row | 30, 48 | 27, 40 |

The goals of 0.33 and 10 ns are missed. Of the trend, the kernel's reads are a fifth, decoding a quarter and copying a sixth; grouping and sums are 13%.

## Wrong guesses

- I took a lookup's branchless append to stop the processor from overlapping its misses. A loop with a mask instead was no quicker: 3.9 ns against 3.7, in a table of 4 MiB.
- I expected more for millions of groups. There, the table is a fifth of the query, and the exchange between the two phases about half.

## Lookups with vectors

Aggregates were over half of the CPU time of Monday's jobs, and the hash table a fifth to a third of it. A key that was there, in a table that fitted a core's cache, took 15 ns.
The floor is two dependent loads, which overlap between rows: about 1 ns. The loop had sixty instructions for a row, since its iterators and its loop over words were not compiled away.

| In a scratch program on a busy host, ns a key of one word | 300 keys | 7,000 | 50,000 | A million | 80,000, all new | 300,000, all new |
|---|---|---|---|---|---|---|
| Before | 4.5 | 5.5 | 7.5 | 29 | 12 | 20 |
| Lines of eight slots, compared at once | 7.0 | 7.7 | 10 | 38 | 16 | 19 |
| **Passes over 256 rows: hash, gather the slots, gather and compare each word** | 1.3 | 2.0 | 4.2 | 17 | 13 | 10 |

I expected lines to win, since they spare the branch of a collision. The compiler did not make one comparison of them, and they were not tried with intrinsics. The passes are safe code, which is vectorised where the processor has gathers.

With it came two changes to subtotals. A sum no longer counts its rows: it keeps a byte for each group, and only once some group may have no value. That halves what a group takes, and the cells are the result as they stand.
And states are merged by the same loops, in the forms in which they come. Before, they were widened to Arrow for DataFusion's accumulators.

Workers' CPU ms on a quarter of the real size, the least of three runs in turn, for these three changes together:

| | Before | After |
|---|---|---|
| Lines by account, two labels and booking: 11 million groups | 2,452 | 1,921 |
| Legs by account and two labels: 2 million groups; with two ids, 6 million | 748; 1,107 | 617; 822 |
| Lines by account, currency and status | 579 | 463 |
| Three tables of facts, two of them grouped by booking | 2,804 | 2,649 |
| A tile by account and currency; one by booking | 438; 1,521 | 339; 1,420 |

Pages gain about 1%: by call stacks, aggregates and expressions are 11% of a tile's samples, and no function of theirs has half a percent.

## What is left

A new group still takes about 10 ns in the table, a third of it for growing. A table could start at the size that the last morsel's reached. The greatest of numerics whose scales differ has no subtotal.
