# What a tile costs when no summary serves it

## The problem

A page of [Monday](monday-figures.md) took two to four times the CPU time that its peak allows. These are the 1,491 different tiles of 45 pages of each of six seeds, over `quick`'s rows after 100 s
of its feed, with `berth.query_cache` off. The costliest seventh of them took 69% of the time.

| Of the workers' CPU time, before | Share | ns a row |
|---|---|---|
| Scans of facts | 32% | 13 to 32, for each that passes |
| Joins of two tables of facts | 13% | 17 |
| Other joins | 13% | 2 to 18 |
| Aggregates | 21% | 11 to 22, and 72 to merge |
| Exchanges, and starting | 11% | |
| Expressions | 7% | 9 |

No function had over 5% of the samples. So the plans were looked at first.

## What each change gains

The host had two to four times as much work as cores, and one binary differed from itself by a third from one start to the next. So one build had a switch for each change, in memory that
its processes shared, and each query ran both ways in turn. Every pair of answers was equal. Figures are the workers' CPU ms. The switches are gone.

| Change | Over | Off | On |
|---|---|---|---|
| [A large dimension as bitmaps](key-bitmaps.md) | 172 tiles that name it | 6,157 | 4,976 |
| The order of joins counts the columns that each lets go, and a primary key has as many values as rows | The same | 5,385 | 4,976 |
| An aggregate is added up from a finer one of the same rows | 39 tiles of a top N that is joined back | 3,352 | 2,559 |
| A function of several coded columns runs once for each combination | 2 tiles by a pair of countries | 899 | 567 |
| A `CASE` that compares a column with constants runs once for each step | 4 tiles | 388 | 329 |
| A day's month is gathered in vectors | 3 trends | 345 | 335 |
| That, and four small ones: filters in vectors, no zeroing before a map, keys marked by bytes, and a useless runtime filter given up at once | Every ninth tile | 4,094 | 4,022 |
| **All of those** | Each third of the tiles | 12,780; 11,542; 11,411 | 10,667; 10,311; 9,802 |
| All of those, with `memory = 159MB` and `cache = 106MB` | Every fifth tile | 13,247 | 8,691 |
| A join's morsels are four times as large | Each third of the tiles | 10,667; 10,311; 9,802 | 10,625; 10,126; 9,616 |

Together that is 14%: from 2% to 22% by seed, and 7% for the median tile. With little memory, one tile is 3,830 ms of the gain, and the median tile gains nothing.

Two more were not timed. Percentiles of a small range are tallied in one table, where appending to each group's list took 27 ns a row. And calls with the same `FILTER` compute it once.

`bench/run monday --singly --pages 60 --no-reuse` counts all processes, and its runs are a minute apart, in which the host's load changed by up to twofold. In CPU ms a page, the switches
gave 293 to 235, and 226 to 175. The builds before and after gave 272 to 215, but also **195 to 219, and 193 to 226.** The later build has other work in it too, and those two losses were not explained.

TPC-H and TPC-DS at scale 1 did not move: 0.42 and 0.39 of DuckDB's CPU time before, and 0.44 and 0.40 after, in one run each. TPC-H 11 now adds its total up from 30,000 groups, and
went from 11.7 ms to 13.8: the rule counts the rows that scans read, and a runtime filter had made those cheap.

## What failed

Each of these is over every ninth tile, with the least of three runs, against 4,022 ms.

| | |
|---|---|
| Joining row groups of up to 2,048 rows into one chunk, and not 768 | 3,995 |
| Prefetching 32 lines of each column, and not 6 | 4,017 |
| Listing rows once a quarter are left, and not an eighth | 4,060 |
| Morsels sixteen times as large | 3,895, where four times took 3,917 |

- **I expected the small kernels to give 7%,** by their shares of the profile. They gave 2%.
- **My first comparison of plans showed no gain at all.** The two texts differed only in a comment, and so shared a kept plan.

## What bounds it

The goal, a third of the time, is missed.

- A long cached scan is near its floor: one picked from 280 MB of columns in 27 ms, which is about what a core gets from memory. Only reading less would help, as one scan for a page's tiles would.
- A join of two tables of facts is about eight times [its floor](joins-of-facts.md#the-floor) on this host, in a dozen passes of which none has 3% of the samples. It cannot be dropped where nothing reads it, since no key proves it unique.
- With a small cache, reading and decoding are another quarter, and as flat.
- An aggregate with a group for every few rows takes 40 to 190 ns a row in each phase, and its keys cross the exchange as Arrow.
