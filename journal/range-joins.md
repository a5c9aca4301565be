# Range joins and ASOF JOIN

## The problem

`JOIN rates r ON r.currency = s.currency AND s.day >= r.since AND s.day < r.until` tested every rate of a currency for every sale: 21 s of CPU for 200,000 sales.
In `bench/run forms` it took 843 ms, where the same join on equal days took 6. There was no `ASOF JOIN`.

## Options

| Option | Why not |
|---|---|
| An ASOF node in the logical plan, the planner's tree and the executor | Some thirty places reason about joins, and each would have to learn that no filter may pass into its right side. A hot key that spills is joined a chunk at a time, and the nearest row of a chunk is not the nearest of all. Workers of the release before could not run it |
| Sort both sides and merge | The large side would be sorted, and spill, where it now streams past a small one |
| **ASOF as a range join over `lead()`, and a sorted lookup inside the hash join** | Chosen. The first two were not built |

Each right row holds from its own time to that of the next row of its key, which a window gives. From there on it is an ordinary join with a condition, so every
rewrite, exchange and spill is right as it stands. The executor finds the bounds in the condition itself, so no plan's encoding changed. It costs a second sort of the right side.

A running maximum of the intervals' ends would do for intervals that do not overlap, but one long interval makes every later lookup linear. A tree of minima, with eight children
to a node, gives each pair in logarithmic time. It also serves when the points are on the build side, and lets a semi join drop the rows that it has marked.

The range join of `bench/run forms` fell from 132 times the CPU of the join on equal days to 1.2 times. The ASOF JOIN takes 1.8 times.

## A wrong guess

A self-join of 600,000 rows, half of them with one key, ran out of 16 MiB. We blamed the 24 drivers, each of which takes up to 1 MiB without asking, and changed that to no effect.
The hot key had come back from the spill as one batch of 300,000 rows, and a join must hold at least one batch. It now takes such a batch in slices.
