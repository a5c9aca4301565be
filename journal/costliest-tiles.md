# The plans of the costliest tiles

## The problem

At [Monday's](monday-workload.md) real size a tenth of the tiles take four fifths of a page's CPU. I took that for plans that move millions of rows.
So 1,617 tiles of four seeds' dashboards were replayed under `EXPLAIN ANALYZE` on 24 workers, with no feed, on a busy host.

| Share of the workers' CPU | |
|---|---|
| Scans | 28% |
| Outside fragments: I/O threads, proofs, hedges that lost, upkeep | 29% |
| Joins, borrowed or co-located | 19% |
| Aggregates, with the looking up and keeping of summaries | 15% |
| The rest of fragments, which is mostly writing to exchanges | 6% |

**The guess was a third right.** Tiles that send over 2 MB are 37% of the CPU. The other dear ones read years of rows for the first time, with the plan that anybody would choose.
Of the first 1,000 tiles, those that shuffle facts to the large dimension were 11%, those with [key bitmaps](key-bitmaps.md) 10%, and a top N of many names with "others" 7%.
On 600 workers, 53% of the exchanges' bytes were those facts, 27% groups by an id that had no [proof](proven-keys.md), and 10% one tile's bitmaps.

## Fewer runs

A worker with one core ran a fragment up to ten times, since an attempt got a driver for each eighth of its memory that it might read. Each run gave all its groups, or its own top N:
a million partial rows for 31,000 groups, and 363,000 rows for a top 1,359. The planner's costs assumed one run for each worker.

Drivers bounded hash tables before there were morsels. Now joins, aggregates and windows divide their own input, and a partial aggregate flushes. So a plan that ends in states or a top N gets drivers only for idle threads, as one with a summary already did.
Submitted plans have no morsels, and keep theirs.

Seventeen tiles that had over 15 runs on six workers took **0.80** of their CPU, from 0.45 to 1.01. That is one build with the rule on and off in turn, and the least of three runs.

## The values of a CASE

`CASE WHEN place <= 5 THEN name ELSE 'Others' END` was taken to have all the names, and so millions of groups where there were 300. Such an aggregate got no summary, and its six rows were sorted in ranges, by four more stages.
A branch now has no more values than rows. An aggregate's results also have estimates of their own, so that an outer join can say how many of them are NULL.

## What was not built

| Option | Why not |
|---|---|
| A rank that is only compared with a constant, as a top N that is joined back | It would spare the ranges of a top N with "others", which I put at 3% of a page and 5% on 600 workers. But it is a plan for one form of query |
| Groups by a unique name in place, also after an outer join | Only the group of NULL spans buckets, but it needs a second output. About 2% |
| Not reading a key that only meets a dimension with no gaps | By the scans' times, under 1% |
| Keys to the dimension and labels back, in place of a shuffle | Two trips of 6 bytes cost what one of a [narrow row](narrow-exchanges.md) does |
| Counting each block of a dimension first, and sending keys only for those that are not full | It would save the first phase of a join that only tests keys, but one deleted row in each block ends it |

## What stands in the way

The plans of a page are no longer most of its cost. Even with no exchange at all, the replay would take over two thirds of what it did.
A join to the large dimension still costs by the facts or by the dimension's keys, for every tile: only labels that lie beside the facts would end that.
A symmetric aggregate with no groups and no proven key merges all its distinct values on one worker: 2 s for 3.6 million, in 8 of 1,088 tiles on 600 workers. Each of its sums would need a shuffle by its own values.
