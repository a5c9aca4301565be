# What Monday's jobs cost, and why little memory made them dearer

## The problem

On a quarter of the real size, the 66 jobs took 3.4 of 6 cores with little memory, and 1.4 with plenty. They are `MERGE` and `CREATE TABLE AS`, so I expected to work on
spilled joins of facts and on the write path. Both guesses were wrong.

## Where the time went

Seconds of the workers' CPU for one statement at fc8dd05a: 68 million facts, six workers, 80 MB for a query. Single runs, on a host with two to three times as much work as cores.

| Statement | In the list | Plenty | Little | Mostly |
|---|---|---|---|---|
| `billed`: lines with bookings, and a distinct count | 21 | 2.7 | 4.3 | Two aggregates |
| `carried`: legs with bookings, and a distinct count beside sums | 21 | 3.5 | 5.7 | Three aggregates. Its plan reads and joins twice, and then joins the groups |
| `partners`: bookings with the large dimension, grouped and ranked | 21 | 6 | **20** | A broadcast that spills, an aggregate by text, and a window |
| The three that write millions of rows | 3 | 11.6 | 17 | Three quarters is writing |

- **Writing is about 6% of the list.** A table of 50,000 rows costs 0.18 s. The large writes take 1.5 to 4 µs a row, with a flat profile: `memmove` is 11%, and checking UTF-8 5%.
- **One plan is four fifths of the difference.** `partners` broadcast 98 MB, which no worker could hold. Each level of morsels found that out for itself, so 19 attempts spilled it 76 times: 4.3 GB.
- Borrowed columns cost the jobs more than they save. Eight took 52.5 s with them and 40.6 without, since each makes its own columns over all history and reads them once.

## The floor

By the figures of [joins of facts](joins-of-facts.md#the-floor), `billed` needs 45 million rows scanned at 3 ns and joined at 2, and 34 million grouped at 5: about 0.4 s. `carried` is alike.
`partners` moves 11 million rows twice at 20 ns, groups them at 30 and sorts 9 million at 15: about 1 s. So the list could take 40 s, or 0.13 of a core. None of it needs more than one bucket in memory.

## A broadcast that is too large to hold

| Option | `partners`, plenty | Little | |
|---|---|---|---|
| As it was | 6 | 20 | With plenty, each worker holds 418 MB |
| Spill it once for each attempt | | | The rows would leave the join in no bucket's order, so the aggregate and the window would spill too. Not built |
| A table in the least room, 27 bytes a row | | | 61 MB still do not fit. Not built |
| Hold a bucket, and read the broadcast again for each | | | 128 readings are 4 s. Not built |
| Tell the planner the workers' memory | | | The catalog would have to store it, and a plan would change with the smallest worker. Not built |
| **Charge a row of a table over 32 MB 120 ns in place of 25** | 7.3 | 13 | The facts are shuffled, as they already are at the real size |

The limit is the one that key bitmaps have, and follows `berth.query_memory` if that is set. It is a cost and no rule, so facts that are far larger still stay in place.
Beside them a broadcast that does not fit is still spilled up to four times for each attempt.

## Rows at their narrow size

A join held its rows in their stored forms, but reserved twice their width in Arrow, and a word for each key though they are packed into one. That was 145 bytes for a booking that takes 50.
It then kept all that, and room for a table on the side that got none, until it ended.

`holding.rs` now counts what the chunks take and what their joined copy will, from the ranges and dictionaries so far. Text of many values is joined by putting its dictionaries end to end, so that the count is a bound.
A join gives back its chunks' part once it has indexed them. Small slices are copied, since no slack covers the buffers behind them any more.

Sorts hold their rows in the same way, rank the narrow keys as they are, and give chunks. A run that is spilled is put together by ranges and no longer merged.
A window that only counts rows never widens them. It finds partitions by comparing narrow offsets, and no longer copies each batch to put the last partition's start before it.

The operator's own CPU ms, the least of three alternating runs, with plenty of memory. The new build also has narrow exchanges, which feed all but the second and third rows.

| | Before | After |
|---|---|---|
| The window of `partners`, one run with little memory | 872, in 20 MB | 673, in 13 MB |
| `lag` of a text, by two columns | 248 | 168 |
| The top 5,000 of all columns | 258 | 151 |
| A running sum | 217 | 180 |
| `rank` by a text of many values | 266 | 287 |
| Lines with bookings, the least of five | 366, in 369 MB | 304, in 156 MB |
| The join of `carried`'s groups, one run with little memory | 611, and 40 MB spilled | 182, and none |

I had expected 35 ns a row for that window, and it takes 75. The passes of the radix sort are a third of that.

**What failed.** I took the bytes of `bits::bytes` for ones and zeros, and they are only zero or not. So rows with a value differed from each other wherever a column had a NULL.
Every test against DataFusion passed, since its inputs are plain. The new test of forms failed at once.
And a partition that ended in the batch that made it large was streamed, where it used to be computed at once. Streaming reserves its batch, so a test with a limit of 1 MB failed. It streams again only if it goes on.

## Smaller things

- A join whose NULLs match, as Tableau's do, is a plain one if its build side has no NULL. It then has packed keys and runtime filters. It also no longer copies the text of its keys.
- A join with an inequality sorted its whole table if any one key had over eight rows. It now goes by the average row's key, and by the longest only from 48. Such a join of 2 million groups with as many went from 226 ms to 123, with narrow exchanges too.
- A union passes its arms' forms on.

## A `MERGE` that matches

My first profile was of empty targets. With rows to update, the three large statements took 23 s, and a sixth of that was in two places, which every replica runs.

| | Share of the three | |
|---|---|---|
| Marking a deleted row | 9% | Roaring's `try_push` first searches a dense block from its end for the last row. A plain `insert` does not |
| Sorting a change's keys | 7% | It compared iterators of 128-bit ranks. Their leading bits are now sorted as one integer with the row |

The shares are from before. I did not profile it again.

## The whole list

`--rate 0.2 --with feed,jobs --warm-up 15 --duration 120` at 5a52dbe2, which also has narrow exchanges and smaller buffers. It still had borrowed columns, and lacked the cheaper plan of `carried`.

| Workers' cores, of 6 | Little | Plenty | Ratio |
|---|---|---|---|
| fc8dd05a, a longer run on another day | 3.4 | 1.4 | 2.4 |
| 5a52dbe2 | 1.43 | 1.16 | 1.2 |

**That is one pair of runs, and no proof of the ratio.** The host's load was 200 on 32 cores, so jobs took up to 93 s, and some of their work fell after the measured time: more of it with little memory.
Commits failed in both for want of the catalog, so the feed's share is missing too. None of 305 checked answers was wrong.

## What stands in the way

- **The giant's splits by key.** In `billed` each of 16 reads all of the bucket's keys, so a seventh of the rows take a third of the time. That bucket has a fragment of its own, and placement divides it as if nothing ran beside it.
  Stripes of the key would let a split skip row groups, but need a histogram that all its inputs share.
- **The plain join** takes 9 to 12 ns for each row of either side. Lookups are a quarter of that, building 30%, picking the build side's columns 10%, and packing keys 10%. Nothing else is over 5%.
- Aggregates were over half of every job.
- The rest of a large write is flat: hashing and comparing keys through Arrow, sorting segments, and the shuffle of their rows.
