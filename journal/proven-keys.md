# Proven keys: a verdict for each version, and the plans that it allows

## The problem

Tiles with a state for each id were a fifth of [Monday's](monday-workload.md), and 45% of its workers' CPU. Their tables' primary keys have the bucket key and the
partition column in them, so nothing told the planner that a booking's id is unique. By hand, a symmetric sum went from 1,947 ms to 231, and a count of distinct ids from 625 to 10.

[The test of locality](local-keys.md) ran in every query, at 4.7 ns for each row of the window, with both plans in the graph. It stopped at 268 million ids, and was off without summaries.
On 600 workers it took 17% of an ordinary worker's CPU to zero its bitmap, and up to 280 ms on one worker to merge.

All figures are the workers' CPU time on `quick`, seed 901, on a host with a load of 100 and more. So only pairs compare.

## The verdict

| Option | Outcome |
|---|---|
| A test in each query, as before | A join whose window is on the other table needs a verdict on all of the parent. It would cost more than the tile |
| Replicas report the new keys of each commit, and the catalog keeps the verdict | The floor, for ids that ascend: nothing at query time. Not built. It is a stored format, a cost for every commit of every table, and needs the next option too for any other id |
| The difference between two heads, as a change of layout takes it | Not built. The older version would have to stay pinned between queries, and a lost replica would mean a whole proof, just when workers are short |
| The segments that are new since the last proof | Not built. Merges and seals make old ids look new, in every range |
| **Fingerprints of ranges of ids, and a test of the ranges that differ** | Built, as two ordinary queries. What is remembered is true of a set of values, so no fault, seal or order of versions can outdate it |

The planner is optimistic, and lists its claims. The coordinator proves them after the pin, and otherwise plans again. So a graph has one plan, and every rule that asked for a declared key can use a claim.

| A proof under the feed, ms | The first | Each later one, a second apart |
|---|---|---|
| 5 million bookings are unique | about 600 | 15 to 16, of which 600 rows are tested |
| 10 million legs are local | 1,800 | 22 to 25 |
| 15 million lines are local, with 20 deletes a second | about 1,900 | 60 to 80, of which 250,000 rows are tested |

The first proofs of bookings and of lines were timed together, so those two figures are shares by rows. A later one is nearly all the hit of the fingerprints' summary, which is far from the floor of the second option.

## What each rewrite gains

Two years of rows, with no summaries and no feed, and `berth.proven_keys` off and on in turn. The better of two runs, in ms, without the proof. All answers were equal.

| Query | Off | On |
|---|---|---|
| A symmetric sum of the parent, beside a sum of its lines | 834 | 116 |
| The same by a label of the lines | 862 | 354 |
| `count(DISTINCT id)` of a unique id | 308 | 5 |
| An aggregate of groups by a local id | 581 | 206 |
| Counts of a distinct local id and of a small one, and a plain count: two passes in place of three | 649 | 168 |
| A `LEFT JOIN` that nothing reads, against [borrowed columns](borrowed-columns.md) | 37 | 22 |
| The top ten by a unique name, of a co-located table and of a large one | 319; 492 | 158; 321 |
| The newest 100 rows, inner joined to the large dimension | 163 | 3 |
| A count of distinct consignees and a sum, by month, as sets in slices | 246 | 95 |
| A top ten with "others", by day, in one grouping | 382 | 116 |

With summaries on, the old test also made local groups, so that row gains only the test's own time over the release before.

**A top N needs no proof.** That each fact has a partner could be a claim, but its proof would cost about what such tiles take in a second, and would not help under a filter on the dimension.
So the plan joins three times the rows that should be enough, and all of them only if that gave fewer than N.

**Slices:** DataFusion makes a count of distinct values one of groups, which shrink nothing and carry the other calls' states, at 36 to 52 bytes each. A set takes 8 for a value.

`costly_distinct.rs` stays. Keys that are texts, small queries and doubted claims still compute their digests.

## What we got wrong

- **Proofs were to be paid from a balance of all that a claim had saved.** Large tiles then paid for the proofs of small ones, which saved less than those cost. Now a version's own queries must cover its proof.
- **The first proof's cost counted as a debt,** so nothing was gained for hundreds of pages after it was made.
- **The test of changed ranges tried to keep a summary,** which it can never use again.
- **A declared key was taken on trust in `count(DISTINCT id)`.** But that is how people, and our fault tests, look for duplicates. It is now proved like any other.
- **A verdict went by the table's state,** which every seal replaces. It now goes by the heads.
- **Looker's `LIMIT` lies between a total and its difference,** so most of its symmetric tiles were not matched at first.

## At the real size

`monday --singly --pages 100`, seed 901, with `EXPLAIN ANALYZE` of every tile, on a host with three to five times as much work as cores. Each figure is one run.

Proofs took 69 s of the workers' CPU, of which 7.7 s came after the warm-up. So they are about 4% of a page, and not the whole of [its loss](page-figures.md).
The larger cost was a proof that came too late. The costliest tile of all groups two years of lines by booking. It took 13 s without the verdict, and paid for the proof too.

| Change | All proofs, s | |
|---|---|---|
| A group for each id | 69 | A later proof of the lines tested 7 million rows, in 1.4 s |
| `all_distinct` and `determines`, with a list for each group | 51 | |
| Flat lists that are packed by group, wider groups, a vectorised hash, and no test of a range that has only lost a row | 45 | Not measured apart. That later proof took 4.6 s once, probably since its summary had moved |
| Tests of 33 million rows at a time, and a price that is the cheaper of the last two | 41 | A later proof of the lines tested 5 million rows, in 0.5 to 0.9 s. That tile had its verdict both times |

A query now also waits for as long as it would save, since a busy cluster is as late with the other plan. With large tests spread over all workers, and on a quieter host, all proofs took 34 s.

**Whole pages show no gain beyond the noise.** In turn on five cores, beside other work, a page took 2,009 and 1,875 ms before, and 1,611 and 1,902 after. The later build also had the higher threshold of
[borrowing](borrowed-columns.md), and a [rule for the cache](cache-misses.md#admitting-at-the-second-miss) that was then taken out.

| Option for the test | |
|---|---|
| A bitmap for each range | Each worker has ids of every range, so 24 bitmaps are more bytes than the ids, and 600 far more. Nor does a bit say whose the id is. Not built |
| `count(DISTINCT id)` against the count | It cannot show that an id is local |
| **Packed lists of ids and owners, compared by way of a table of their range** | Chosen. Texts and keys of several columns go by a hash, whose collision can only doubt a true claim |

- **We expected 10 ns a row, and it is about 40.** A driver has a bucket or two, and so a few hundred ids of each group. The exchange copies long states many times over, and the fingerprints alone take 30 to 45.
- **One costly proof set the price,** and no query could then afford the next.
- **Readers costed by their bytes** would have spread the test's last stage, which ran on one worker. That changes every query with long rows, so it was taken out again.

## What is left

- The first proof is still about ten times its floor, and coordinators could share what they have tested.
- Fingerprints' sums of 64 bits go through Arrow's decimals.
- Under a feed, a tile that saves less than a proof costs runs as written, and is planned twice. With the old test, those of 50,000 groups and more were local.
- Two deletes make their range be tested again, though they cannot break a claim. Under a feed that is all the recent ranges.
- A name under a `LEFT JOIN` is still shuffled, since its NULLs are in every bucket. A `row_number()` that only picks a top N still sorts all the groups.
- Groups by an id take 25 ns a row, which is now most of those tiles.
