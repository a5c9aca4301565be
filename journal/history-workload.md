# The history workload: checking answers that change, on data that no reference can hold

## The problem

Freight fits in memory, and its commits are dated where no dashboard reads, so DuckDB can compute every answer beforehand.
A workload for tables larger than memory loses all three comforts. Its rows are too many for one DuckDB, its answers change
every second, and its drills and lookups have parameters that nobody knows before the run.

## The options

Only the last was built. The others were set aside by argument, not by measurement.

| Option | Why not |
|---|---|
| DuckDB beforehand, as for freight | It cannot know parameters that never repeat, and needs all the data on one disk. |
| Checking a sample, or only counts | A wrong sum in a rare path is what a new storage format is likely to give. |
| Evaluating each query as it is sent | The client would need as many cores as the cluster, and would disturb it on one host. |
| **Recording the answers, then one pass over the generator** | Chosen. |

A query is data, from which both its SQL and its expected answer are made, so the two cannot drift apart. The price is that
queries keep to one form: filters, joins to dimensions, and then groups or leading rows. Freight and TPC-H cover the rest of SQL.
There are no sums of floats, so every comparison is exact.

Each column is a function of the row's id. The pass makes only the columns that some question reads, and makes text only to
search or print it. What the loaded rows add to an answer is kept apart from what each batch of the feed adds, so trying another
version is a merge and not a scan.

## What was seen

These are from a trial on a busy host, with one million orders on `5970c6f`, and are only good for sizing.

- Four workers stored 835 MB, which is 278 bytes a row on each replica. The first guess of 20 million rows for 3 GB a worker
  was too high, and scale 1 became 15 million.
- The pass over those rows, for a run of 8 seconds, took 0.9 s of CPU.

## What to keep in mind

- A feed of thousands of rows a second would outgrow the days that it lands in, since a day has about 12,000 orders at scale 1,
  and a second run on the same cluster would have far more to read than the first. It commits four rows a bucket, which is
  still about 18,000 orders in a run of 80 s on four workers.
- On four workers, a bucket at 50 times the rest is 47% of the table, and one worker has no replica of it.
