# What a summary costs

## The problem

[Summaries](summary-store.md) saved a seventh of the workers' time on [Monday's](monday-workload.md) pages, where a model said that they could save over half. The aims were a hit of under 2 ms,
and a miss within a tenth of a scan. **Neither was reached, and a whole page gains little.** In all processes, with both builds running at once on five cores, 300 pages of `--singly` took:

| CPU ms a page | Before | After |
|---|---|---|
| `quick`, three pairs | 192, 188, 174 | 192, 185, 174 |
| `dense`, one pair | 278 | 260 |

The longer replays below show more. Their other pages repeat a few costly trends more often, and their off runs are noisy.

## How it was measured

Every tile of seed 901 ran under `EXPLAIN ANALYZE` with `berth.query_cache` on and off in turn, one at a time and under the feed: 400 pages of `quick` after 200, and 260 of `dense` after 130. Figures are the workers' CPU ms a page.
Each is one run on a host with three to five times as much work as cores, so only on and off of one run compare. Both builds stand on b2091f37.

| On, and off | `quick` before | After | `dense` before | After |
|---|---|---|---|---|
| All pages | 97, 115 | 95, 126 | 229, 266 | 232, 285 |
| **On over off** | **0.84** | **0.75** | **0.86** | **0.82** |
| Repeats with a group for each id | 4.8, 5.9 | 2.0, 6.5 | 10.2, 21.0 | 6.7, 21.5 |
| Repeats that join two tables of facts, and have a summary | 4.6, 15.5 | 7.1, 18.8 | 11.2, 38.4 | 10.3, 42.2 |
| Repeats that have none, since their rows are few or changing | 12.9, 13.0 | 9.6, 9.8 | 7.8, 9.3 | 3.0, 3.9 |
| A miss over a scan: plain stars | 1.29 | 1.24 | 1.21 | 1.24 |
| Two tables of facts | 1.40 | 1.28 | 1.48 | 1.25 |
| A group for each id | 1.43 | 1.14 | 1.46 | 1.22 |
| A hit's ms for a tile: plain stars | 10, 14 | 10, 14 | 8, 25 | 9, 24 |
| Two tables of facts | 13, 78 | 12, 46 | 20, 66 | 12, 52 |

A build with only some of the changes gave 0.78 on `quick`. If every day that a tile has read before were free, and a tile cost 3 ms, 0.38 to 0.41 would be left.

## The options

| Option | |
|---|---|
| Give every window a summary | 0.98 on `quick`, beside an earlier run's off and with a profiler attached. A hit with nothing to correct took 9 to 10 ms on three workers, and a scan of three months 12 |
| Partials by calendar and version, corrected from one list of changed rows | Not built. A hit would touch no file of facts, which I put at 9 ms a page of `quick`. But the list needs the old rows by value, about 17 kB a commit on each worker, where the real size has 20 MB for all summaries. And it ends at a restart, since the last head's parts are gone |
| One more partial for the whole window, above the others | Not built. It spoils when any file is replaced, and I put the gain at 3 to 4 ms a page |
| Months for the last seven, and not four | 0.80 against 0.79 on `quick`, together with lower thresholds. Not kept |
| **Keep naming files, and remove what the profile shows** | Chosen |

## What was done

Except where a figure is given, the changes were not measured apart.

| Change | Why |
|---|---|
| A bucket's files are listed once for each version, on a shelf | Every run cloned, sorted and digested each part, and followed three pointers for it. Names are now sums of words. Parts are fetched only to be read |
| An extreme of plain numerics survives deletes that do not equal it | It was taken for lost at any delete, since 1.0 and 1.00 differ as bytes. That spoiled every nested aggregate with a `max` of sums: the third row above, and about half of the gain on `quick` |
| A large input goes by one key, and hulls read only the files that a period cuts | A first run read two columns of all its rows once more |
| Few keys are looked up only in the files of their own bucket that may have them | The keys of all buckets together overlap every file |
| A keyed unit looks its changed keys up by itself, and its range is twice as wide | One set for all units is a hashed filter over all rows. A row group on a border is read twice |
| The tail is read once for a correction | Each narrowed input read it again |
| More loose rows are kept, in memory alone | With over 2,048, the newest units could not be corrected |
| A large joined table no longer doubles the rows that a summary needs | Its rows cost several times a star's, and its hit under twice. On `quick` the further misses take back what the further hits save |
| The planner refuses many groups of under 256 rows each | A first run by account held 113 tables, 1 GB in all, took three times a scan, and kept nothing |

## Splits by key

At the real size, a join of two tables of facts splits the giant's bucket by the join's keys, and such a split had no summary. Each coordinator's first run split it, so most repeats read it whole.
A split by key has the same rows on every replica, so it is now a table of its own: its index is in the key, and every scan of a correction goes through it.

The six tiles of one repeated trend of four years took 550 to 2,520 ms of CPU, with 300 to 925 on the slowest worker for five of them. They now take 270 to 350, with 14 to 32 on the slowest. That is one run of each build, at different loads.

The same run lost most partials of three other tiles. A first borrowing had probably filled the 5 MB that may wait for the disk, and they then left the memory unwritten.
So bulky records now leave a quarter of that room to others, and a flood of them starts the upkeep at once. In a second run those three only hit, and took 160 to 240 ms in place of 1,280 to 2,290.

## What is left

[Summaries at the real size](summaries-at-the-real-size.md) has later figures, with little memory.

- **The profile is flat.** Finding and correcting partials is 7% of the workers' time on `quick`, and no step is over 1.1%. A small hit is mostly what any tile costs.
- First runs are 30% of `quick` and 45% of `dense`, and no summary helps them.
- Tiles with too many groups or values are a sixth to a fifth. Their states are nearly as large as their rows.
- A moved window of a few months gains nothing on `dense`: its edges are half of it. An edge could be taken as a kept period less the rest of it.
- A miss of a plain star still pays for naming the joined tables, and for larger morsels.
- One keyed hit on `dense` still took 300 ms, and its newest ranges were spoiled. It read about 680,000 rows beside its runs, which I take to be loose ones: a seal puts late rows into a bucket's last
  small file, which then spans five years. If late rows had a file of their own, most of those would stay firm.
  **That was not built, since whole pages would hardly gain.** Reading, digesting and sorting loose rows is about 2% of the workers' time on `dense`, and the same on `quick` after seven minutes of its feed.
  And a firm file that each seal replaces would spoil the newest units once a minute, where loose rows are corrected. After an hour of the feed the share may be larger, which was not measured.
