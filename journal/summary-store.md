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
