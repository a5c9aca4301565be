# Streaming results

## The problem

At 5970c6f one instance made the whole result before the client got a row. Over TPC-H's 60 million rows, the first hundred rows of a cursor took over 20 s, where DuckDB takes
0.015, and ten million rows left as Arrow in 8.3 s. A `LIMIT` stopped nothing on other workers. And a result of over 16 MiB failed with its one worker, so the 99.9% left it out.

## The options

Only the last was built, so there are no figures for the others.

| Option | For and against |
|---|---|
| Pipeline the result fragment: every instance pushes rows, and blocks when the client is slow | The first row comes soonest. But an idle cursor holds operators and their memory on every worker, and a half-sent attempt can be neither hedged nor counted by exact cover. |
| Make it all on the workers in parallel, and read it from there | Simple, but the first row still waits for the last, and `SELECT *` copies a table to the spill disks. |
| **Waves: run a few of the fragment's partitions at a time, each lot as an ordinary stage** | Retries, hedges, skew splits and the count of rows apply unchanged. A slow client costs a bounded number of buffers and no threads. |

A wave aims at 4 MiB, by what the earlier ones yielded. The first is an eighth of that, and a result that seems small is one wave, so a dashboard pays nothing.
A `LIMIT` sizes the waves by the rows that it still lacks. These constants were chosen by reasoning, and not swept.

A wave has at least one partition, and a bucket may have 110 GB. So a *preview* wave first makes 8,192 of its rows, and the full wave leaves those out.
The full wave is still made whole before more goes out: that is the weak spot of this design.

## Outliving a worker

"Make the rest again, and skip as many rows as were sent" is wrong. A second run gives a partition's rows in another order, since replicas merge their tails at different times and shuffled rows
arrive as they please. Sorting every result to fix the order would cost far more than the faults do.

So a wave is held back until it has been read whole, and losing it leaves no trace. Only one that is too large for that is passed on as it comes. The coordinator then keeps a 128-bit digest of each row that
has gone out, and takes those out of the second run, counting duplicates. If the second run lacks one of them, the query fails.

That holds only if the inputs come out the same. The planner marks each fragment as repeatable or not, and a result with an unrepeatable input is held back up to 16 MiB, as before.
[The guarantees](../docs/guarantees.md#large-results) list what can still fail. `faults/test_results.py` kills or pauses the worker that holds the next rows of a cursor, for six shapes of query,
with every row present twice. The simulation has a client that reads slowly and loses deliveries.

## What more seeds found

The 500 seeds of the test suite passed. Tens of thousands did not, in two ways.

- **A retry without a bound.** The supervisor remembered only the last output that the coordinator had failed to read. When two failed in turn, it asked again for ever, and the simulator filled 32 GB.
  It now remembers all those of the delivery.
- **Too many small waves.** Nine seeds of 15,000, all with 600 workers, had a result that took over a minute. In one it was 7,300 deliveries of one wave each. In others every wave asked all 600 producers of a shuffle.
  A delivery now takes as many waves as can be held back, and a wave grows with each 64 producers. All nine pass. The times in [Ranges](ranges.md#beside-duckdb) are from before this.

One seed of the first 50,000 still failed, because each of its waves read a large broadcast again. A wave now grows with that too:
see [the simulation](simulation.md#a-hang-that-was-5000-waves).

## Encoding

One connection's task used to encode every row. Batches are now encoded on several threads, and sent in order. [Ranges](ranges.md#beside-duckdb) has the times.
