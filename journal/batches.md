# A driver's batch of changes

## The problem

Change feeds such as Debezium's JDBC sink send one prepared `INSERT ... ON CONFLICT` or `DELETE` for each row. Each was planned, given a view of its transaction and
run as a query: 125 to 270 rows a second, where PostgreSQL does 40,000.

## Options

| Option | Result |
|---|---|
| Recognise the upsert's text in the frontend, as for a plain `INSERT` | Not built. It has no counts for a `DELETE`, no expressions, and would be a second binder |
| One query over a `VALUES` list of the parameters | Tried by hand, with five columns: 21,000 to 25,000 rows a second at 4,096 rows. Every cell is an expression for the optimiser |
| **One query over `unnest` of one list for each parameter** | The same way: 94,000 to 150,000 at 4,096 rows, and 19,000 to 54,000 at 256 |
| Fetch the rows once, and evaluate the statement on the coordinator | Not built. It alone would make `n = n + 1` quick on a hot key, but it needs a second way to run a change |

## A key that repeats

Runs with different keys commute, so the batch is dealt into rounds, in which each key keeps its order. Cutting the batch at the first repeat would be simpler, but by the
birthday bound 1,000 even keys then give pieces of 40 runs.

Under Zipf's law the hottest key has 7% of the runs, which is still hundreds of rounds. So the common statements take repeats in one round, by a window over the key:
the first run wins for `DELETE` and `DO NOTHING`, and the last for whatever reads none of the columns that it writes. An overwritten row is still converted, so its error is still raised.

The frontend must tell keys apart without evaluating casts. It may take different keys for equal, which only adds rounds. So it compares only the parameters whose casts keep values apart,
and ignores trailing spaces. A key of numerics alone is one key to it.

psycopg sends an integer as the smallest type that holds it, so one `executemany` alternates between prepared statements. Widening them would change what overflows.
Each list of types therefore has rounds of its own.

## Errors

A round that fails is undone and halved, until one run fails alone. Earlier runs of later rounds are then still made, since one of them may fail first. Later runs of earlier rounds are not undone:
the transaction fails anyway. A duplicate key is found after the round can be undone, and is reported for the first run that has no count yet.

One difference is left. Alone, `SET m = $1` raises for a value that is too large even if no row matches, since constants are folded. In a batch it does not. PostgreSQL's custom and generic plans differ likewise.

## Results

`bench/run batches --runs 30000 --postgres URL`, once, on a shared host. Berth has three workers and three replicas. PostgreSQL 15 has one copy, and `fsync` off. Thousands of rows a second:

| Keys | Driver | Upsert | Update | `n = n + 1` | Delete | PostgreSQL |
|---|---|---|---|---|---|---|
| Even | psycopg | 33 | 28 | 25 | 38 | 48 to 65 |
| Even | JDBC | 8.5 | 4.4 | 5.0 | 10 | 35 to 60 |
| Zipf | psycopg | 27 | 23 | 2.3 | 35 | 56 to 91 |
| Zipf | JDBC | 13 | 6.3 | 2.3 | 12 | 42 to 72 |

**PostgreSQL's rate is not reached.** JDBC waits for its answers after 256 statements, and each such round took 45 ms: 6 to 14 to plan, 5 of CPU to run, and most of the rest to link the
transaction's earlier rounds. The workers spent about 100 µs on each key and replica in those links, much of it filling their cache of keys. By the code, each round leaves two tiny segments in every bucket, and each is looked up in all the earlier ones.
