# Join variants

## The problem

The planner picks a shuffle join's build side by estimates, and knows nothing of the hot keys of a computed or non-bucket column. At 5970c6f a left join whose build side had half its rows on one key failed with `53200`, where
DuckDB took 0.7 s. Spilling makes that finish, but on one core. Yet a stage starts only when its inputs are complete, so by then the supervisor knows both sides' bytes and their heaviest partitions.

## The options

Only the last was built.

| Option | For and against |
|---|---|
| Plan again in mid-query, as Spark does | The most general. But planning runs in another process and takes milliseconds, and the supervisor would stop being a pure state machine that the simulation can run. |
| Let each worker swap the sides of its own join | Needs no plan. But a hot key needs several workers, and all splits of a partition must agree on which side is divided. |
| Always plan for a hot key | Reads both sides of every outer join twice. |
| **Plan a few variants beforehand, and let the supervisor choose** | They are cached with the plan, and cost a small join nothing: under 10,000 estimated rows it has none. |

Every variant reads the same exchanges as the planned fragment, so choosing one repeats no work.

- **Swap** builds on the other side. It is taken if the build side has twice the bytes of the other, or has the hot key. Skew splits then divide the hot side by rows.
- **Spread** is for a hot key on the side of a left or full join that is not preserved. It is an inner join, which splits freely, and an anti join to that side's distinct keys. Those come from a
  fragment that runs only on demand. It is [the plan for hot buckets](skew.md#a-hot-key-on-the-side-that-is-only-searched), chosen later.

## What we got wrong

The random queries were thought to cover variants, since they force shuffles and splits. Counting what `EXPLAIN ANALYZE` reported showed otherwise. Small joins had no variants at all. When they had, 9 of 1,200 queries ran one:
a forced "shuffle" of small sides gathered both to one instance, as that was cheaper and bore the same name. It is a real shuffle now if splits are forced too, and a test fails unless each kind of plan has run.
Of 3,000 queries, 1,022 then ran a swapped join, 180 a spread one, 1,438 ranges and 302 bins. None was wrong.

A profile of five large shuffles had 6% of the samples in picking a reader's rows, and about as many in 128-bit division, which we put down to hashing decimals. A split hashed every column of a hot partition, decimals by their value at any scale, and did so twice: on the
producer and again on the reader. Decimals now go by their bits, and a reader with one split hashes nothing. We did not time that change alone.

## Where it misses

- Only the first join of two shuffles in a fragment has variants. A broadcast or a gather that was chosen by a wrong estimate stays.
- An outer join with a condition beside its keys is not spread.
- A key that is hot on both sides is split on one of them, and the other's rows are repeated for each split.
- Spreading reads both sides twice. [Ranges](ranges.md#beside-duckdb) has its time, as the left join to a hot key.
