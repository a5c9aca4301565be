# Spilling

## The problem

At `5970c6f` a join's hash table did not spill. A driver that ran out of memory was given half of its partitions and run again, which
cannot divide one key. An aggregate that outgrew its memory was handed to DataFusion's, which read the input again. On TPC-H SF10, a left join with
a hot build key and `ORDER BY ... OFFSET 30000000` both failed with 53200.

## What we do

Each operator that holds rows has a *share* of the query's memory, and asks whether more fits (`exec/src/memory.rs`).

| Operator | When its share is full | Read back |
|---|---|---|
| Join | Both sides go into 64 partitions by their keys. The smaller side of each pair becomes its build side | Once. For a key that fits on neither side, the probe side once for each chunk of the build side |
| Aggregate | The groups' states go into 64 partitions, which are merged one at a time | Once |
| Partial aggregate | It emits its groups and starts again | Nothing is written |
| Sort | What it holds is merged into one run, in blocks small enough for dozens of runs to be merged at once | Once |
| Window | It streams one partition, and stores that first only if a call must know all of it | Once |

A partition or a run that is still too large is written and read once more. Changing a pair's sides is what handles a hot key: it is nearly always
hot on one side only. `exec/tests/sql/spilling.rs` holds each operator to these figures, with states of ten times the limit, and
`tests/test_spilling.py` does so on a cluster.

Anything that can spill may grow until the query has used five eighths of its limit. After that an operator may have only an equal part of another quarter.
No operator takes memory back from another, which would need every operator to be able to spill at any await. The price is that one which
grew early keeps what it has, and a later one spills sooner than it need have. That was not measured.

Not built: a hybrid hash join, which keeps some partitions in memory. It would save writing up to half of a build side that only just fails to fit, and little for one of ten times the limit.

## What the operators' tests did not find

Each operator passed by itself. On a cluster, with 16 MB for a query, two of four queries still failed with 53200, and a third spilled 180 MB with a limit of 128.
The figures for each operator in EXPLAIN ANALYZE showed 205 runs of 172 drivers. We mended three things together, so we do not know each one's part.

- When one driver runs out of memory, the others are stopped and the attempt runs again alone. But a stopped driver is freed in its next quantum,
  so the second try could begin while the first still held its memory. It now waits for the last of them.
- Each exchange buffer could take an eighth of the limit, whatever else the query held. Buffers now stop at five eighths in all.
- Sixteen drivers at once had half a megabyte each. Now each needs 16 MiB of the limit, and fewer run at once.

Halving a driver's partitions is gone. With operators that spill, it only read the same rows again.
