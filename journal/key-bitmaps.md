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

That first form had a row for 64 keys. A million keys took 8 ms, and 172 tiles of `quick` went from 6,157 ms to 4,976. But at the real size these tiles were still a quarter of the fragments' CPU time:

- The dimension is hashed, so each of 24 workers has two or three keys of a word. Nine million keys were 2.9 million partial groups, and took 310 ms.
- Each worker built a table of 140,000 rows, 200 ms in all. That was also too large a broadcast for the facts to have a summary.
- A label of more than one value did not fit, and the facts were shuffled.

## Blocks of 65,536 keys

| Option | |
|---|---|
| Codes by key that each worker keeps, and brings up from the owners' changes | The floor: a tile would pay only for its lookups. But owners cannot tell the changes since a head that no pin reads, so it needs a digest for each bucket and a protocol of its own. Not built |
| One value for a block, with a dictionary and a code for each key | The least to send for many labels, and nothing to build. But labels of any type would have to be packed into it, and unpacked by the join. Not built |
| **The same aggregate and join, with a row for 65,536 keys:** a bit for each, or a list where that is shorter | Labels stay ordinary columns. A worker turns a block's rows into a few bits for each key |

The dimension's own aggregate has a summary where its states are small enough, and a deleted row is taken out of that. A summary of the facts is corrected by the keys whose bits have flipped.

Fragments' CPU ms at the real size, summed over the same tiles, in one run of each build. The host had two to five times as much work as cores.

| | 64 keys | 65,536 |
|---|---|---|
| 36 tiles of nine weeks, with an eighth of the dimension | 11,822 | 3,144 |
| 15 tiles of six months, with two thirds of it | 9,967 | 3,579 |
| 3 of those with a further filter, which leaves a tenth of the rows that the planner expects. They were shuffled before | 234 | 502 |
| 3 by a label of 90 values, which are still shuffled | 2,904 | 2,637 |
| 108 others, most of which this does not change | 14,363 | 13,177 |

Four years of `quick` by that label went from 332 ms to 140.

**Whole pages of `quick` gain nothing that can be measured,** by this and the other changes to joins and distinct counts together. Two pairs of 300 pages took 171 and 148 ms before, and 179 and 147 after.
With dashboards never seen it was 293 and 229, against 269 and 226. With three workers the old words were nearly full, and these tiles a tenth of a page. The 82 queries of `shapes` are unchanged in their geometric mean.

## What failed

- **Many labels lost at the real size,** with 2,000 ms a tile against 950. Each worker was sent 12 MB of lists, and took 6 ns for each key to note its label. Ranks are now stored as whole bytes, and the planner counts that time, so such a tile needs about ten million facts.
- **I left the dimension's own rows out of the cost,** since any join reads them. With labels a key takes 10 to 15 ns more, and a month of `quick` took twice as long as a shuffle.
- A shift by 16 bits was one more than the quick way for stored forms allowed, and took 4 ns a row.
- The first lookup went through three tables even where no label is read. Such a join now tests one bitmap, which also filters the scan of the facts.

## Blocks that lack few keys

A tool that joins all its dimensions often reads and filters nothing of this one. Nearly every block of a surrogate key is then full, and 600 workers were each sent 4 MB of ones.
A block now travels as the list of what it lacks, if that is shortest. At the real size the broadcast of such a tile went from 1.1 MB to 10 kB for each worker. Bitmaps of a label or a filter are near their entropy, and stay as they were.

## Beside a narrow shuffle

The planner took a moved fact to cost three times what it had counted, which was about right. [Narrow exchanges](narrow-exchanges.md) ended that, and bitmaps were then chosen where they lose.
Workers' CPU ms at the real size, with no summaries, the less of two runs on a host with three times as much work as cores:

| Facts, and the dimension's columns | Bitmaps | Shuffle |
|---|---|---|
| 0.6 to 0.8 million, none | 401 to 506 | 198 to 424 |
| 1.9 million, none | 425 | 351 |
| 0.9 to 1.8 million, a label of three values | 469 to 1,041 | 285 to 465 |
| 6 million, a label of 87 | 2,946 | 939 |
| 15 million, a filter | 632 to 910 | 3,567 to 4,155 |
| 23 million, a label of three | 2,271 | 4,864 |

So a shuffled fact now takes about the 90 ns that are counted, and twice that once the shuffle spills. The ratio is now 1.5, for that and for the lost summary.
A key without labels was counted at 3 ns, and takes 12 or more with its scan and its exchange. By these costs, 24 workers choose bitmaps from about 1, 2.5 and 16 million facts, for the three kinds.
On 600 workers with 33 million keys it is about 12 million facts for none, and 35 million for a filter. Those two were not measured.

## What is left

- Each tile sends the dimension again, for about 100 ms at the real size, though all the tiles of a page want the same bitmaps.
- A worker's share of a block is a list of two bytes for each key. With many workers, a tile whose summaries of the dimension all hit still shuffles up to 13 MB ([measured later](joins-of-a-page.md)).
- One key far from the others, such as a sentinel, makes the planner expect many blocks.
