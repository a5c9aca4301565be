# Groups for each id, and what else kept summaries from paying

## The problem

[Summaries](summaries.md) saved a tenth of the workers' time on Monday, though half of its pages repeat. `bench/run savings` runs each tile with
`berth.query_cache` on and off, under the feed. All figures here are the workers' CPU time, from **single runs of seed 1 on a busy host**, so only pairs compare.

With `--pages 400 --one-in 3`, 25 of 806 tiles took 42% of the time. They were trends with a group for each booking under an outer aggregate. That share is
this seed's: such tiles are one in a hundred of all dashboards'. Then came joins of two tables of facts over recent months (18%), symmetric aggregates (11%) and joins to the large dimension (8%).

## Local keys

[Proven keys](proven-keys.md) have since taken the place of the test in each query.

A booking's rows are all in one bucket, but no constraint says so, and so nearly every row was shuffled.

| Option | Outcome |
|---|---|
| A summary after the shuffle, by ranges of ids | Not built. Ranges small enough to stay unchanged would number 20,000, each with all the groups |
| A coordinator keeps a proof up to date | Not built. It is state for each table and column, and a round trip for each commit |
| **Each query tests that no id is in two buckets, and the answer lets one of two plans run** | Built. It has no state, and so holds at any version and in any transaction |

The summary has a partial for each range of ids. A change takes out all that an id's rows gave, and adds what they give now.

- **The test is far from its floor** of about 1 ns a row. A tree of blocks took 10, and a flat bitmap takes 3.3 to 4, beside 1.4 for the scan. That is a third to a half of a hit.
- It also reads the rows that filters drop. At 24 rows for each group, selective tiles lost (88 ms became 115). At 8, repeated ones took 53% of the time without summaries, and at 16 they take 29%.
- The plan that does not run had a summary of its own, of no rows, which cost 10 to 20 ms a run. It now has none.
- One `count(DISTINCT id)` becomes such groups. Repeated trends with distinct bookings gain only 17%, since the costliest count two columns.

## What each change gained

| Change | Tiles | Time with summaries over that without: before, after |
|---|---|---|
| Local keys, with the tree of blocks | Repeated trends by booking | 95%, 24% |
| The flat bitmap, a run for each range, and no summary of the idle plan, not measured apart | The same, with `--pages 700 --only trend` | 48%, 28% |
| Broadcasts of up to 160,000 rows are corrected | Trends that join the large dimension | 109%, 104% |
| A summary for each filter of a broadcast, on a build that sends [bitmaps](key-bitmaps.md) | The same | 113%, 95% |
| A run for each unit where a bucket's join would spill | First runs of three trends, with 8 MB for a query | 135%, 176% and 134%; 43%, 69% and 111% |
| All, with other gains of the executor on both sides | `--pages 400 --one-in 3` | 91%, **65%** |

Of that last run, repeated pages took 57%, moved ones 65%, those with new values 92%, and those never seen **120%**. All trends of 700 pages took 78%.

Three changes were not measured. A lookup takes up to 1 MB even of a busy worker, where it used to give up. Runs that miss together no longer count as spoiled.
And a large joined table's loose rows are named for each team, so that taking over a peer's buckets spoils nothing.

## What we got wrong

- **We took 400,000 corrected rows for a popular key.** They came from another filter. A broadcast's constants are in another fragment, so all its filters shared one summary, and each took the last one's rows for a change.
- **A touched row costs 230 to 350 ns,** some thirty times a scanned one. Correcting a sixth of a unit's rows took three times as long as reading them all. The limit is now one in 32.
- **A run for each unit is no gain where memory is ample.** First runs took 5 to 30% longer, and moved windows up to twice as long. So only groups by id and joins that would spill get one.
- **We expected one step to dominate a hit.** Finding changed rows is 20%, joining them 14%, adding up states 14%, and naming joined tables 9%. We left that alone.

## What is left

- Windows of the last ten weeks gain little. By our estimate a page comes back after 100 s or more, by when a twentieth of those rows have changed.
- Symmetric aggregates would be local only if we assumed that digests never collide. Joins that are shuffled, and a percentile's second pass, have no summary.
- Skew splits have none. They would have to be dealt by hash, so that each reads the whole bucket.
- Filters as keys were not tried.
