# The store of summaries

## The problem

[Cached partials](cached-partials.md) saved nothing that we could measure on [Monday](monday-workload.md). The arithmetic says why.

- A bucket has 50 bookings a day, and a file has 5,000 to 10,000 rows of three to five months. One file's rows by day and label, or by month and any foreign key, are hardly fewer than its rows.
- The feed deletes a row of every file within minutes, and each delete made a new name.
- Over half of the tiles join a table that the feed changes every second. A fifth join two tables of facts, and those are the costliest.
- They were in memory, and were filled only by the second run. Most pages come back once or twice.

## The designs

| Option | Outcome |
|---|---|
| A partial for each file | Not built. A trend would merge 1,000 to 2,900 of them, and each has most of the groups |
| One partial for a whole query, kept up from a log of each commit's old and new rows | Not built. It would be blind to seals, and would cover the tail. But the log costs about 3% of a core whether or not anybody asks, would fill the budget in 20 minutes, and breaks where a worker is killed |
| **A partial for a slab of time in all of a worker's buckets, corrected when it is read** | Built. Nothing runs in the background, and a partial that is a day old can still be corrected |

**Deleted rows.** A partial cannot hold its files' bitmaps: those of a trend would take 50 to 700 kB, beside 5 to 50 of states. So all summaries share each file's deleted
rows in the order in which they were seen to go, and a partial holds a count.

**Joined tables.** The sub-plan is linear in its scan. So we find the scan's rows whose keys are among a joined table's changed rows, take out their states beside the old table, and add
those beside the new. That needs the old rows. Of a small table we keep the values that are read, bucket by bucket. A large one is its firm files, which are still there, and a
few loose rows. A sum of those rows' digests shows that an update has only moved a row, which on Monday is the usual case.

**The disk.** Packs that are only appended to, with an index in memory and GreedyDual-Size-Frequency. We did not use `redb`, which the project has: it leaves erased values in
free pages. The rollups of views are pinned records in packs of the same kind. They are still built in the background for each section of a file, and are not corrected.

## What it pays

Monday's `quick` mart under its feed, 420 pages, of which the first third warm up. Each of the 1,055 tiles that may have a summary ran under `EXPLAIN ANALYZE` with
`berth.query_cache` on and off, in turn. Figures are the workers' CPU time in milliseconds. They are single runs on a host with a load near 100, so only the pairs compare.

| All those tiles | Off | On | Saved |
|---|---|---|---|
| Every window has a summary | 18,919 | 18,408 | 3% |
| None for under 12,288 changing rows a bucket | 17,964 | 16,101 | 10% |
| The same with a `cache` of 86 MiB, a seventh of the data | 24,484 | 20,670 | 16% |
| Default `cache`; a page's tiles share the naming of a large table, the tail is read in the correcting run, and the aggregate has a table for each slice | 17,265 and 16,599 | 14,993 and 14,617 | 13% and 12% |

The last three changes were not measured apart. Of the first of those two runs:

| A tile, off and on | Hit | Moved window, mostly | First run |
|---|---|---|---|
| Trend | 7.1, 2.4 | 18.6, 12.9 | 13.8, **18.8** |
| Trend that joins two tables of facts | 50.8, 20.6 | 72.0, 40.9 | 85.3, **107.7** |
| Up to a year | 13.4, 4.0 | 22.6, 14.4 | 10.4, **13.4** |
| The same with two tables of facts | 31.6, 22.1 | 36.4, 33.1 | 34.5, **43.6** |

**This is far from the three times that we expected.** A hit is a third of a scan, and a first run costs 30% more than one. Three tiles in five read too few rows to gain.
And in a run of 1,625 pages, trends that can have no summary took a third of all CPU time: most have a group or a distinct value for each booking.

- **A restart.** After all three workers were killed, the first run of 240 tiles had 7,062 hits and 38 misses. It took 7.3 ms a tile, and 18.5 with two tables of facts, against 4.8 and 12.6 before, and 14.7 and 53.7 in the first round.
- **Little memory.** With 145 MB of `memory` and 96 of `cache`, about as `monday` has, over 900 pages, the tiles that used summaries took 31% less. A repeated trend over two tables of facts went from 219 to 33 ms, and its first run from 330 to 417.
- **Size.** Those 1,625 pages left 63 MB on a worker that stores 617.
- Not measured: twice the history, eviction on real traffic, and more than five minutes of the feed.

## What we got wrong

- **We counted rows, and the cost is in files.** We took a scan for 20 ns a row and a correction for its few rows. But a hit visits every file that has lost a row about five times: to name it, to find its
  history, and to read that row. Each visit is some misses in the processor's cache, and the profile is flat, with no step over 9% of the lookup. A hit broke even at about 4,000 rows in each bucket's window.
  Below that it cost up to twice the scan, and that was most tiles.
- **Slabs of whole files make thick edges.** A file spans months, so each end of a window cuts two or three slabs, and the files that reach into the feed's ten weeks cover half a year. Where two tables of facts are joined, units
  are now calendar quarters and months. A moved trend went from 138 to 69 ms and a repeated one from 91 to 57, while a first run went from 231 to 287, since it visits each file more than once. Those were two runs, and not pairs.
  Cheaper sub-plans keep whole files.
- **Narrowing a large table to the scan's keys** is what makes a correction cheap, since the join would otherwise build a table of all its rows. On a first run it read the keys twice, which was much of a rise from 58 ms to 108. It is now done only if most rows have hit.
- **Sorting a large table's loose rows to name them** would by our estimate have cost as much as joining the recent months, which therefore had no partials. Digests that add up need no sort, and no copy of the rows unless one has changed.
- **Giving that narrowing a range for each edge,** so that the row groups between them are skipped, gained nothing: 12.1 ms before and after. It was taken out. The second of the last two runs above had it.
- **We dropped the stamp that ties a rollup to its key,** since a record has a checksum. But a scan reads a rollup in place, and never compares that. One rollup's bytes in another's place then gave wrong sums. The test that
  would have shown it had been rewritten for packs, and no longer did that. Both are as strict as before again.

## What is left

[What a summary costs](cost-of-a-summary.md) has later work and figures.

- Only the replica that ran a query has its partials. When a worker is lost, the others keep theirs, and its buckets are cold for one run of each summary.
- A set of many distinct values is spoiled by any deleted row under it. Matching that row with its new version in the tail would save most of those.
- A hit could visit far fewer files if all summaries shared the newly deleted rows themselves, and not only their positions.
