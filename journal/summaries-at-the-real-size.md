# Summaries at the real size

## The problem

Half of [Monday's](monday-workload.md) pages repeat an earlier one and 30% move its window, and yet repeats took 60% of the CPU. With little memory, summaries filled their fifth of the disk in three minutes,
and tiles that found "none kept yet" took 60% of the pages' time. So we suspected eviction, partials that are never used, and dear first runs. **All three guesses were wrong,** and what is left to gain here is about a tenth of a page.

## How it was measured

Each tile ran under `EXPLAIN ANALYZE` with `berth.query_cache` on and off in turn, with little memory, on fc8dd05a with a few fixes. *Quarter* is 68 million rows on 6 workers.
The host had three times as much work as cores, so each column is one run, and only its pairs compare. A tile is classed by its dearest scan.

| Workers' CPU ms a page: on, off | Real size, seed 4101, 130 pages | Quarter, seed 4102, 150 pages | Quarter, 50 trends | Quarter, 50 others |
|---|---|---|---|---|
| Commits between a page's visits | as they fall, one for 6 pages | the same | 20 | 20 |
| Only misses: first runs and moved windows | 212, 228 | 64, 67 | 421, 461 | 74, 76 |
| Hits and misses | 74, 113 | 23, 33 | 123, 265 | 11, 12 |
| Only hits | 103, 205 | 30, 98 | 80, 260 | 26, 37 |
| Some or all were spoiled | 25, 45 | 38, 38 | 235, 428 | 22, 25 |
| Some were too large | 21, 16 | 20, 26 | 112, 130 | 10, 13 |
| No summary: too many groups | 151, 152 | 42, 43 | 186, 208 | 66, 74 |
| No summary: shuffled | 143, 144 | 6, 6 | 32, 24 | 12, 13 |
| No summary: few or changing rows, and the rest | 138, 143 | 47, 54 | 59, 75 | 48, 55 |
| **All** | **866, 1,046** | **270, 363** | **1,249, 1,849** | **269, 305** |

In the last two columns each dashboard was opened, repeated, moved and repeated, so that no few of them weigh most. At the real size, 38% of the time was outside all fragments: idle workers, seals, reads and messages.

- **A first run costs no more than a plain one.** It has fewer drivers and splits, which pays for its slices.
- **Nothing was evicted that a page wanted.** At 4 pages a second for 150 s, a worker wrote 19 MB of partials, 16 of joined tables' values and 22 of borrowed columns. Of 4,600 lookups of a slot that had been filled, 17 found nothing.
  Beside jobs and analysts it wrote 70 to 80 MB of *borrowed columns* in two minutes, and 8 of partials. So those fill the disk, and they have the least merit, and go first.
- **"None was kept yet" is mostly true.** It is said of every first run, and of every moved window's edges. Exact repeats that missed on another worker were 1 to 2.5% of the time, and those whose plan had changed about 1%.
- **Windows of under 200 days are half of all CPU time, and gain a tenth.** The feed changes 3% of the last ten weeks' rows each minute, and so every page of every file in them.
  A correction reads those pages as a scan does, and the rows' new versions are in files that seals keep replacing.

## What a hit costs

A hit's floor is its tail, and one visit to each file that has lost a row or has a partner of one. A visit reads a directory and a page of 4,096 rows for each column, which is about half of what scanning a small file takes.
Old rows change seldom, but evenly: after a minute a third of the files of history have lost one, and after five minutes most.

| 70 tiles of trends that only hit | CPU ms |
|---|---|
| Without summaries | 4,448 |
| One commit after their last run | 796 |
| A hundred commits after it | 2,050 and 2,335 |

So a trend that comes back after two minutes costs half a scan. `--singly` makes one commit for twelve pages, and shows too little of that.

## What was changed

Two clusters ran the same tiles in turn on the same cores, one with all these changes and one with none. **Whole pages did not gain:** 20 trends, each opened four times, took 1.01 times as long.
Three pairs of `--singly --pages 80` on the quarter, each pair at once, took 662, 367 and 461 ms a page before, and 713, 365 and 444 after. The two builds also differed in a little other work, and the later had the change that was taken out.
The changes bound some bad cases. No build had just one of them, so each figure is of the tiles that only that change reaches.

| Change | Why | Before | After |
|---|---|---|---|
| A correction gives up once two more units have had too many touched rows than have not | It read most of each unit to learn that, and then computed it anyway: 1.5 to 1.7 times a plain run | 7 such tiles, 120 commits later: 1,153 ms | 847. After 10 or 15 commits: 3,288 and 3,290 in four rounds together. Two of those lost a tenth, and had more misses |
| A fragment stays at its summaries if they have a sixteenth of its rows, and not only half | Of a short window only the giant bucket has partials. That counted as a poor run, so the next went elsewhere, and missed | 40 such tiles' third run: 24 misses, 1,413 ms | None, 1,313 |
| A joined table's loose rows are digested by columns, and are not sorted | After six minutes of the feed, naming them was a quarter of the tiles that join two tables of facts, at about 180 ns a row. They grow with the feed | | Not timed alone. Three such tiles took 554 and 485 ms |
| A unit of late rows reads just its partners, and a table as it was just the files that may have them | Such a unit meets all of history: 11 million rows were read for 850,000 partners | | Not timed alone |
| A deleted row's visit reads only its own pages | The scan's filters read their whole columns first, and could put them in the cache | | Within the noise, since a small file has two or three pages |
| A partial may take a sixteenth of the store's memory, and not a thirty-second | At the real size, a worker's bitmaps of the large dimension's keys take 750 kB where 625 fitted. That was 87 ms for each tile that has them, and 1% of a page | | Not run at that size |
| A file's history takes a mark without a search for each row | It showed in the profile of a giant bucket's copy, on 600 workers | | Not timed |

**One that failed.** Where a join hands the other table a filter of its own, we looked up the files that have its keys all the same. A hit of one such tile read 53 MB without that and 58 with it, so it was taken out.

## Not built

| | Would gain | Why not |
|---|---|---|
| Sharing the values of deleted rows, and not only their positions | The visits for them: a third of a late hit | It is one more cache, with its own rules of erasure |
| Partials that hold late rows too, named by their values as [keyed](local-keys.md) ones are | An old row in the tail is joined again by every hit, and after some minutes such rows lead to every file of the other table | A period would need the time of each row, and a hull that grows. It is the next thing to try |
| A summary below a small dimension that changes fast, by its key | 4 trends in 50 filter by a label of which one row in 400 changes each second, and are always spoiled. About 2% of a page | Their groups would be 400 times as many, and a plan does not know how fast a table changes |
| One partial for a whole window, where groups are by account | About 2% of a page | Only exact repeats would hit, and distinct values cannot be corrected |
| Finding that a deleted distinct value is still in the tail | About 1.5% | One true delete still spoils the unit |

The gains are estimates from the shares above.
