# Cached partials

## The problem

Dashboards ask the same things all day, and nobody declares a [view](materialized-views.md) for each of 2,000. A cache of results by version is
emptied by every commit, and so is one of partial results by bucket, since the feed reaches most buckets every second.

## The design

A worker keeps the states of an aggregate's groups for each *unit*: a file, a section of a large one, or a few small neighbours. Nothing is invalidated.
The key names all that the computation could read, so a change makes another key.

| Input | How the key names it |
|---|---|
| Constants, parameters, the time zone, `now()` | The planner has written them into the plan's bytes or the scan's ranges. A worker has no session and no clock |
| `ALTER TABLE` | The scan carries each column's type, and the value of one that was added |
| The file's rows | Its id, the checksum of its bytes, and a digest of the positions that are deleted |
| The range of time | Only the ends that cut the unit, so "the last 90 days" hits again tomorrow |
| The other side of a join | A digest of the rows that are read of it, or of its files' names if it has over 100,000 |

Structures are hashed whole, so a field that is added later is in the key. A computation that opens an input which its key lacks fails.

Three rules keep the price down. Nothing is stored until the coordinator has seen a fragment twice. A unit that changes before it is hit is not admitted
again until it stands still. And a partial must have eight times fewer rows than its unit. We did not measure other values.

**Results.** Partials cannot help with the last days, which the feed keeps changing, nor with a top N of rows. But in the second between two commits a
popular dashboard is asked for many times. So identical queries that overlap run once, and a coordinator keeps small results until one of their tables changes.

## What each pays

Single runs of `bench/run tight --keyed --partitioned --indexed --views=5` on one virtual machine of 8 cores, which 4 workers, the coordinator and 150 waiting
clients share. A third of the feed updates or deletes. No answer was wrong and no query failed.

| `--only recent,trend`, queries a second | Neither | Views | Cache | Both |
|---|---|---|---|---|
| While upkeep of the tails took much of the machine | 286 | 495 | 1,390 | 1,377, 968 |

**The aim was ten times, and it is missed.**

## Trust

`tests/sql/views_and_cache.py` ran 100,000 random queries with both on and both off, under 5,878 changes: inserts, upserts, updates, deletes, changes to dimensions,
`ALTER TABLE`, expiry and seals. None differed. 33,686 were rewritten, 4,660 of those with ragged ends; 9,836 hit partials, 1,157 took another's rows, and 9,349 ran inside a
transaction that had written. One in ten is few hits, because most dashboards changed before their third run. The test now runs each twice.
