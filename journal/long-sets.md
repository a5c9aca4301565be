# Long sets of distinct values

## The problem

One tile in 100 pages of `monday` got `53200` ([page figures](page-figures.md)). It counts distinct bookings by country, and one country has over a million. An aggregate spilled by group, so one group's set had to fit.
The planner expected 1.1 million rows in 87 even groups. There were 4.7 million, and most were in one.

## The options

| Option | |
|---|---|
| Tell the planner the workers' memory, and allow for one group with all values | The rows were misjudged four times, so it would still have failed, or else every middling count would pay for slices. Not built |
| Spill by group and by a hash of the value | A partition's result is then a count beside the other calls' states, which needs a second form of states. Not built |
| Read the spilled states again for each part of the values | The reads grow by the square. Not built |
| **The table keeps its groups, and sheds the values by their own hash** | Counts of the partitions add up, and no other call knows of it |

A table sheds only where it would have spilled or failed, and only if sets are most of it and average 64 KiB. With more groups it spills by group as before, and the hot group's partition sheds at the next level.
If a table that has shed fills with groups after all, each shed value becomes a state of its own.

That was not enough. A partial aggregate gave a set as one row, which its reader had to take whole, and one without groups could not flush. Now it can, and states are cut into chunks with 2 MiB of sets.
A further piece of a row has the other calls' states of no rows. Counts of `numeric`, `uuid` and `bytea` used DataFusion's sets, and now use ours.

`sum(DISTINCT)`, `avg(DISTINCT)` and `array_agg(DISTINCT)` still need one group's set to fit, unless the planner has made groups of it.

## What it gains

The tile, eight times on one cluster, with no summaries or proofs: 7 failed before, after 430 to 800 ms of the workers' CPU. None fails now, and the last six take 390 to 450 ms.
With a proof that a booking's lines share a bucket, the tile has another plan, which never failed. That is why it failed only now and then.

## Whole sets for many groups

Since a set can now spill, the planner may choose sets more freely. [Slices](proven-keys.md) pay if each run has several values of a slice. By day, a year of consignees made 48,000 slices, and the partial aggregate
gave 2.9 million rows for 4 million, each with the other calls' states. With still more groups it made a group of each value, which is no better.

So with 64 groups or more, up to 8 million values, and under 128 values in a slice but more in a group, each group has one set. Workers' CPU ms for distinct consignees and a sum, over 4 million rows of `monday`, three warm runs each:

| By | Before | Now |
|---|---|---|
| Day (344) | 1,280 to 1,330, in slices, with 168 MB sent | 430 to 470, with 30 MB |
| Port (800) | 940 to 1,000, as groups | 450 to 490 |
| Week (50), which stays in slices | 530 to 560 | 620 to 660 |
| Month (12), likewise | 230 to 240 | 300 to 320 |

The last two rows have the same plan on both sides, so they show how noisy the host was. Forced to whole sets, a week took about as long as in slices, and a month over twice as long.
The rule takes values to be independent of groups. An id that grows with time has fuller slices by day than it expects.

## Pages

Both changes together, in turn with the build before, with seed 901, on five cores of a busy host. CPU ms a page, in all processes:

| | Before | Now |
|---|---|---|
| `monday --singly --only distinct`, 100 pages | 86, 65, 79 | 75, 53, 57 |
| `quick --singly`, 200 pages | 105, 125, 157 | 115, 102, 134 |

The first is about a hundredth of a whole page of `monday`, and the second is within the noise.

## What was left alone

Groups by a label and a consignee shrink 12 million rows to 9, and take 3.2 s. The profile is flat: copies 8%, the hash table 9%, and packing, sorting by partition and hashing about 3% each.
Rows are already packed on the wire, so no one change would gain much.

`partials/src/others/large.rs` was to go once columns were borrowed. It still serves the joins that do not borrow, and summaries of groups by a local id.
