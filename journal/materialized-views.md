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

FIGURES

## What was wrong

- **A name did not cover the order of the rows.** Deleted rows are positions, and another replica's copy of a merged segment may have its rows in another order.
  After a repair, an old rollup could have had the name of other rows. We found it by reading, and never saw it happen. A name now has the segment's checksum.
- **A view could fail a query that had avoided the error.** `sum(a / b)` is computed for every row of a rollup, also those that the query's join or `FILTER`
  passes over. The planner now uses such a measure only where the query would compute it for the same rows.
- **Advice made a key of every column that was compared with a constant,** since constants vary. For `total >= 119.51` that is a rollup as large as the
  table, so four of the eleven costliest trends got no proposal. A threshold that has never varied is now a key itself.
