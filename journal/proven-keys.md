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

## What we got wrong

- **Proofs were to be paid from a balance of all that a claim had saved.** Large tiles then paid for the proofs of small ones, which saved less than those cost. Now a version's own queries must cover its proof.
- **The first proof's cost counted as a debt,** so nothing was gained for hundreds of pages after it was made.
- **The test of changed ranges tried to keep a summary,** which it can never use again.
- **A declared key was taken on trust in `count(DISTINCT id)`.** But that is how people, and our fault tests, look for duplicates. It is now proved like any other.
