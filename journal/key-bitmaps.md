# A large dimension as bitmaps of its keys

## The problem

BI tools join every dimension of their model, and filter by some. [Monday's](monday-workload.md) largest has a row for every 30 facts, and is not co-located. Tiles that join it were 22% of the workers'
CPU time with no stored result, and nearly half of that was in joins that read none of its columns. Both ways to join it cost far more than the rest of the tile:

- A shuffle of the facts took 200 to 280 ns a row, with the threads that send and receive. The facts lose their stored forms, and can have no summary.
- A broadcast of its million rows takes 85 MB in three tables. With the `memory` of the real size's workers, the table spilled, and every fact with it: 4.1 s for a tile that otherwise took 0.46.

## The options

| Option | |
|---|---|
| Keep the dimension's table between queries | It changes every second, and at nine million rows it fits no worker. Not built. |
| A Bloom filter before the shuffle | Most facts have a partner, so it would drop few. Not built. |
| A new kind of exchange, with one bitmap for all keys | The smallest. But spilling, retries, skew splits and sparse keys would each need a way of their own. Not built. |
| **An ordinary aggregate and an ordinary join** | The dimension is grouped by `key >> 6` and its labels, with `bit_or(1 << key)`. The join's condition tests one bit. Whatever is right for any join is right for this. |

The executor knows that condition. If no two rows of a word share a bit, it looks facts up in vectors, and otherwise it tests pairs as ever.

## What it gains

Workers' CPU ms, in one build with the rule off and on for each query in turn. The host had three times as much work as cores.

| | Off | On |
|---|---|---|
| 172 tiles that name the dimension, of six seeds | 6,157 | 4,976 |
| The same by seed, the best and the worst | 1,164; 287 | 726; 288 |
| Four years by a label of three values | 773 | 455 |
| A year, with a third of the dimension: the worst loss | 209 | 245 |
| Four years with no label, `memory = 159MB`. [The other changes](cold-tiles.md) are off and on too | 4,085 | 255 |

A million keys become 15,625 rows in 8 ms. A fact then takes 7 ns, and 18 with three labels. The floor is two gathers and the copy of the rows that stay, about 2 ns.

## What it costs, and what is left

- The keys no longer filter the scan of the facts, which is the likely cause of the loss above. So a dimension with under 150,000 rows left is broadcast as before.
- The whole dimension is read, however few facts there are. A short window is therefore still shuffled.
- A bitmap takes about 100 bytes in a join's table. The limit was first 500,000 of them. Nine million keys with three labels would then have needed 50 MB, where such a worker spills at 47.
  It is 200,000, so at the real size only joins without labels gain. That is by arithmetic: the real size was not run.
- A label of 90 values leaves two or three keys in each bitmap, and such facts are still shuffled. A byte for each key would serve, but needs one dictionary for all workers.
