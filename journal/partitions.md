# Partitions: a boundary for merges, and an expiry that is a commit

## The problem

Dashboards read the last days of five years, and old rows must go after seven. Doris and StarRocks make a tablet for each partition and
bucket. For 8,192 buckets and 60 months that would be 490,000 heads in the catalog for one table, and as many things to place, commit to and repair.

The options here were weighed by argument. Only the chosen ones were built.

## Only seals know of them

A bucket keeps one head. A commit's segments mix partitions freely, and the seal deals their rows to files. Each file's range of dates is in
the manifest, so pruning is the same test of a range that row groups get, and needs no word about partitions in the planner or the scheduler.

**Tiny partitions share a file.** Freight has about 1,200 rows in a bucket, and a file for each month would be dozens of visits for them. So
neighbours under 1 MiB share one. The same rule takes late rows: they gather in one shared file, and no old month is rewritten for them.

**A load in no order of time costs more.** Each chunk then has a little of every partition, and shared files are rewritten until their partitions
are large enough to part. Sorting the whole tail first would need a second copy of it on disk.

## Expiry

| Option | |
|---|---|
| Each worker drops files by its clock | Two replicas would give different rows for one head |
| The seal leaves old rows out | A seal makes no head, so the same; and buckets would lose a month at different versions |
| A `DELETE` | It reads and names every row |
| **A commit whose one row is the first time to keep** | Chosen |

That row is a change like a tombstone, so it is ordered, replicated and repaired as any commit is. A file that lies wholly before it is
dropped unread. One that straddles it gets a delete bitmap.

Nothing remembers what has expired. The catalog already had each column's least value, and an expiry raises it; a late row lowers it, and the table is due again.

A coordinator whose clock jumped ten years would have emptied every such table for good. So it also asks a majority of one bucket's voters, and takes the earliest time.

## What went wrong

Compaction panicked on any tail with an expiry, unless the partition column was the table's first. It took the expiry for
a tombstone, and looked for its key. Storage's own test had the date first. The tests on real clusters found it, by their search of the logs for panics:
every answer had been right.
