# Materialized views

## The problem

A trend over five years reads every row. On [history](../crates/history/README.md), the 2% of queries that follow the whole
market by month are the costliest of all, and no placement changes that. A view must be exact and fresh under upserts, deletes, expiry and changes
to a dimension, and must not slow a commit that touches every bucket each second.

## The designs

- **A hidden table, kept up in each commit.** This was the plan. A commit would need the old values of the rows that it replaces, which a blind
  upsert does not read. A deleted minimum cannot be taken back without reading its group again, and a changed dimension rewrites the view.
  It was not built, so we have no figures for it.
- **A rollup beside each file.** Files never change, so neither does what is derived from one. A rollup is named by its file and the file's
  deleted rows, and a query computes from the rows whatever has no rollup of that name. Joins are done above it. Nothing can be stale, a commit
  does no work, and there is nothing to replicate, repair or back up.

We built the second. It has three prices. Every replica builds its own. A group has a row in each file of each bucket, so a view shrinks only
what one file has in common: see below. And one deleted row outdates a whole rollup, so the files that a feed keeps changing are always read
from their rows.

**Sections** bound the last. A file of 131,072 rows or more is divided into up to eight runs of row groups, each with a name and a rollup of its
own. We chose both numbers by reasoning, and did not measure others: with a section for each row group, the cost of a trend would grow with the rows again.
We also thought of taking deleted rows back out with negative counts and sums. That does not serve extremes or distinct counts, and was not built.

## What it pays

These are single runs on one virtual machine of 8 cores, which 4 workers, the coordinator and the client share. The views are the first five that
[advice proposed](../crates/history/src/views.sql) for the class `trend`. [Cached partials](cached-partials.md#what-each-pays) has the queries a second.

| | Without views | With five | Aim |
|---|---|---|---|
| Loading 4.5 million rows | 10.4 s | 11.4 s, and all built 16 s later | 30% slower at most: met |
| CPU for the market's trend by month, 0.45 million rows | 17.6 ms | 3.1 ms | |
| The same with ten times the rows a day | 192 ms | 8.3 ms | the same cost: **missed** |

The last two are medians of five on an idle cluster, while a compiler ran. With ten times the rows the view gave 45,000 rows in place of 26,000, since
there are more files, and each has every group. So the cost follows the number of files, and would stop growing only if rollups were merged across them.

At scale 1 an ordinary bucket has 2,400 rows a month. The view with only flags for keys is 75 times smaller than the table, and those by merchant and two or
three labels only 4 to 6 times. Ten views took 3.3 GB beside 9 GB of table and index. Small buckets are the bad case for this design.

## What was wrong

- **We built the newest files first, 2 s after their last change.** Under the feed with updates, the files of the last days were outdated every few seconds
  and took all of the builders' time. Old files that had lost one row were never reached, and after a minute a trend read 4.8 of the 15 million rows, for 396 ms of CPU.
  Now the largest come first, a rare change waits for nothing, and a file that changes twice in 10 s must be still for as long. With that, and five views in place of ten,
  the same trend read 1.5 million rows, for 108 ms. With no feed it reads 83,000.
- **A name did not cover the order of the rows.** Deleted rows are positions, and another replica's copy of a merged segment may have its rows in another order.
  After a repair, an old rollup could have had the name of other rows. We found it by reading, and never saw it happen. A name now has the segment's checksum.
- **A view could fail a query that had avoided the error.** `sum(a / b)` is computed for every row of a rollup, also those that the query's join or `FILTER`
  passes over. The planner now uses such a measure only where the query would compute it for the same rows.
- **Advice made a key of every column that was compared with a constant,** since constants vary. For `total >= 119.51` that is a rollup as large as the
  table, so such trends got no proposal. A threshold that has never varied is now a key itself.
