# Groups and distinct counts by an id

## The problem

Tiles that group by a booking or an account, or count those, took eight times the CPU time of a [bare interpreter](long-chunks.md), which indexes arrays by the id.
A partial aggregate took 14 to 35 ns for a row, the exchange 26 to 87 ns for a group, and the final aggregate 18 to 40 ns.
I expected the hash table to be the cost. It was 13% of the profile, and the lists of distinct values 4%. The exchange was a third.

## The options

| Option | |
|---|---|
| Arrays for all groups by an id | Keys of up to half a million values [index a table](group-numbers.md) already. Beyond that, a driver has a small part of the ids, and would clear and read an array of all. Not built. |
| **A hash table that inserts without a branch** | Whether a key is new cannot be predicted when most groups have a row or two. |
| **Distinct integers in bitmaps, one for each group's own range** | The ids of a month lie close together. One bitmap of the whole range for each group would be mostly empty. |
| Narrow states on the exchange | It would save 2 to 3% of a page, and needs a second form for batches on the wire and in spill files. Not built. |
| No exchange, where the id is unique or its rows lie together | The planner's work, and it removes the third rather than shortening it. |

## What it gains

With [long chunks](long-chunks.md), and measured as those are. The workers' CPU ms:

| Tiles | Before | After |
|---|---|---|
| 45 by a booking | 3,244 | 3,031 |
| 78 by an account or a consignee | 1,997 | 1,851 |

That is far from the interpreter. What is left is the exchange, and the join below the aggregate.

## Sets as bitmaps on the exchange

A count in [slices](proven-keys.md) sent 8 bytes for each value. Its slices are the blocks of [key bitmaps](key-bitmaps.md), so it now uses that aggregate, and counts the bits at the end.
Five million distinct ids in 14 million rows of `quick`: 39 MB became 4, and the fragments' 270 ms became 92. That is one run each, and the first had the busier host.
Where drivers are many, each has few ids of a block, and sends a list with its repeats: 118 million rows still sent 221 MB.

## What failed

At first each row earned its aggregate 32 bytes of bitmaps, and they were listed with the vector kernel of the scan's masks. A count by day, of 92 groups with 1,400 rows each, went from 24 to 37 ms.
Its bitmaps were nearly empty, and the kernel spends as long on an empty word as on a full one. Now a row earns the 8 bytes that it would take in a list, and a plain loop lists them.
