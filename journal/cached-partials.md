# Cached partials

[The store of summaries](summary-store.md) has replaced the partials that are described here. Kept results are as they were.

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

| Queries a second (p95 of `trend`) | Neither | Views | Cache | Both |
|---|---|---|---|---|
| `--only recent,trend`, an earlier build | 286 (13.8 s) | 495 (7.8 s) | 1,390 (3.5 s) | 1,377 and 968 (3.1 and 2.6 s) |
| **The same at about `de98c7c`** | 700 (11.2 s) | 1,006 (0.32 s) | **8,810** (0.07 s) | **7,957** (0.08 s) |
| All classes, at that build | 500 (11.9 s) | not run | 1,327 (0.66 s) | not run |
| `--only drill,lookup`, which never repeat, in turns | 722, 816 | | 788, 678 | |

Runs measured 12 s (the first row 15, the last 6), after 25 to 50 s of warm-up with the cache (20 for the 968) and 2 to 5 s otherwise.

- **The aim of ten times is met for dashboards, at 11 to 13, and missed for all the traffic, at 2.7.** The 28% that never repeat cost 10 ms each, half
  of it on the coordinator, and that alone caps this machine near 2,800 a second. Distinct counts of thousands of values hardly shrink, so `adhoc` gains little.
- **Much of the gain is kept results.** With `result-cache` at 0, partials and overlapping queries gave 2,691 (0.22 s), or 3.8 times. The rest grows with the load, since more queries fall between two commits. Do not expect it of traffic that is far from saturating.
- **Beside the cache, views add nothing here:** rebuilding them takes CPU. They are for the first run of a dashboard, for constants that vary, and for a worker that has just started.
- Traffic that never repeats was 4.7% slower on average, where the aim is 5% at most. The runs differ by more than that, so this shows only that the price is not large.
- **A lost worker.** One of the four was killed for 10 s, with the cache alone. Of every other second, the p95 of `trend` was 0.21 s at the kill and 0.08 s two seconds later.
  Its return, with empty caches, cost more: 1.6 s, and back to 0.10 s within 8 s. The aim is a minute. Queries a second then stayed near 6,000, against 7,500 before; we do not know why.
- The earlier build merged each tail again and again under a feed of updates. Upkeep, with the views' builders, took 58% of the CPU, and we first took that for the limit of these designs.

## Trust

`tests/sql/views_and_cache.py` compares random queries with both on and both off, under inserts, upserts, updates, deletes, changes to dimensions,
`ALTER TABLE`, expiry and seals. No answer differed in either run.

| Seeds | Queries | Changes | Rewritten (with ragged ends) | Runs that hit partials | Runs that took another's rows | In a transaction |
|---|---|---|---|---|---|---|
| 0-399 | 100,000 | 5,878 | 33,686 (4,660) | 9,836 | 1,157 | 9,349 |
| 400-799 | 100,000 | 5,971 | 34,405 (4,771) | 30,672 | 11,572 | 10,672 |

The first had few hits, since most dashboards met a change before their third run. In the second, half of the queries ran twice with both on.
