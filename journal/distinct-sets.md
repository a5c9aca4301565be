# Distinct values: append, sort by group, and drop repeats

## The problem

`count(DISTINCT)` kept one hash table of pairs of a group and a value. A text was packed whole into each pair, every new pair missed the cache, and the merge did it all
again. That was a quarter of history's `reach`. Without groups it used DataFusion's set. `sum(DISTINCT)` of numerics compared strings of bytes.

## The options

| Option | |
|---|---|
| A table or a Roaring bitmap for each group | An allocation for each group, and a search for each row. Bitmaps would shrink states only where ids are dense within a group. Not built. |
| The table of pairs, with narrower keys | Still a miss for each pair. Not built. |
| **One list, sorted by group when it has doubled** | Each group's repeats are then dropped with a bitmap of its own range, or a table of its own size. The list is the state as it stands. |

Values that are not integers are numbered first, so a text is kept once. The bitmap of what each group has seen still stands before the list. States are lists as before,
and not bitmaps.

## What it gains

Measured as in [group numbers](group-numbers.md), in CPU ms for 4.5 million rows.

| | Before | After |
|---|---|---|
| 5,000 products, by channel | 47.8 | 37.0 |
| Cities, by channel | 253 | 169 |
| Customers, by product | 832 | 385 |
| Two percentiles of a float, by warehouse | 308 | 200 |
| A median of an integer, by warehouse | 349 | 332 |

The last two are counts by value. They lost their varints, tally a small range in a table, and are sorted once for all their percentiles. The writer was then 22% of the last
query. It now keeps its place in registers, which was not timed again.

Several counts of up to 8 million integers now read their input once, where each read it again from a million on. That limit is by argument from the costs above.

## Percentiles that were still lists

The planner made counts only where a percentile lay right above its aggregate. Looker and Power BI put a `LIMIT` between the two, and Tableau `HAVING count(1) > 0`.
So a median of over three million rows was refused, on 0.7% of Monday's pages. Percentiles are now moved down to their aggregate first, also out of a `HAVING`.

## What is left

`reach` takes 0.6 to 0.8 of what it did, and about as much as ClickHouse, where the goal is 0.8 of that. Of its workers' time, zstd is 15%, the kernel's reads 9%, and numbering texts 15%:
a small row group repeats so few cities that nearly every row's string is hashed.

## Sets that stay in their buckets

Many groups with a distinct text were always rewritten: one scan for the sums, one for the groups of each value, and a join of the two results. That is meant to keep sets from travelling.
But where the groups have the bucket key, sets do not travel anyway, and the rewrite shuffled both results only to join them. A count of distinct ids likewise became a group for each id, which spilled in a large bucket.
Such counts now keep their sets. Workers' CPU ms for Monday's jobs at a quarter of the real size, the least of two runs in turn, with [the quicker table](group-numbers.md#lookups-with-vectors), which is worth a fifth:

| | Before | After |
|---|---|---|
| Distinct countries beside sums, in 2 million groups; in 6 million | 4,926; 6,278 | 1,384; 2,024 |
| Distinct bookings likewise | 3,038; 5,806 | 2,348; 2,871 |

The last row's first figure is from a later run, since the pair was spoiled by the making of borrowed columns. With the old table, sets took 2,450 and 3,890 in the fragments where groups took 2,970 and 6,940.
A value that repeats the row before it, as a join's do, is no longer appended. Settling the sets is still a fifth of such a job.
Comparing up to 32 values with vectors, and settling less often, gave 0.75 to 1.1 of the time in a scratch program, and was dropped.
