# The lake

[The lake](../docs/lake.md) says what it does. This is why.

## Files are partitions

The coordinator lists the files and reads their footers before it binds, since the binder needs their columns and may not wait. It deals pieces of them to the 2,400 partitions of a
hash shuffle. The supervisor already sees to it that each partition counts once, whatever is retried or hedged, so files needed no scheduler and no new argument for why no row is doubled.

Each piece carries its file's size and version, and every read checks them. A retry therefore reads the same bytes, or fails.

The readers are those of `berth load`, which block. Each runs on a thread of its own, and makes a batch only when its driver asks, so a scan of files takes its turn like any other.

## Loading

A write on workers spills its rows before it commits, so a load goes in parts, each an `INSERT ... SELECT` of one transaction.

`RESUME` lists the loaded files in an ordinary table, in each part's commit. A label for each part would have needed no table, but only the last 10,000 are kept, and one new file would move every part's ends.

Bad rows are found by a second pass. A side channel from the first would have needed its own way to count each row once under retries.

## Exporting

Each attempt writes under a hidden name of its own, and the coordinator names the files of those that counted. On S3 that is a copy. Uploads that only the coordinator completes would save it,
but a folder would then need a second way.

pyarrow and DuckDB do not look for `_SUCCESS`. So an unfinished export holds a file that is named like Parquet and is none, on which both fail.

## Rights

PostgreSQL's `pg_read_server_files` gives every file, which here would include backups and so every table. A grant names a place instead. Workers check a path again after they have followed its links.

## Iceberg

| Library | New crates | Crates in use whose features it changes |
|---|---|---|
| `iceberg` 0.11 | About 76, with a second Arrow | 5 |
| `apache-avro` | 17 | 3 |
| `arrow-avro` | 4 | 0 |

We took `arrow-avro` for manifests and `roaring` for deletion vectors. Which deletes apply to which file is our code. pyiceberg writes the tests' tables, but no files of deletes: those are built from
the specification, and pyiceberg checks only the position deletes. `arrow-avro` cannot read the empty record of a table without partitions, which is projected away, and we check a manifest's last sync marker ourselves.

## What was wrong at first

- `object_store` repeats a download that breaks off, but not a page of a listing. A listing now goes on from its last key.
- It also drops the last slash of a folder's marker. A marker with nothing below it was taken for an empty Parquet file.

## Under kills

`bench/run lake --gb 0.5`: 8.6 million rows in 0.40 GB of Parquet, with four workers and two coordinators on four cores of a busy machine. It has not been run at 20 GB.
In each step but the first, a worker was killed, then the statement's coordinator, and then a worker in the second try. The rows were equal after each. The times include the restarts.

| Query in place | Load | Change of layout | Export |
|---|---|---|---|
| 0.7 s | 6.6 s | 6.7 s | 4.0 s |

## By each interface

`bench/run lake --interfaces --gb 0.1`: seconds for 1.7 million rows in a folder, with four workers on four cores. This is one run, and the CPU time of another differed by up to twofold.
For 100 rows, each took 0.01 to 0.05 s.

| | Parquet | CSV | JSON |
|---|---|---|---|
| Query in place | 0.12 | 1.09 | 1.68 |
| `COPY`, by PostgreSQL's protocol | 0.46 | 1.27 | 1.79 |
| `COPY`, by Flight SQL | 0.48 | 1.24 | 1.63 |
| `COPY`, by HTTP | 0.60 | 1.20 | 1.68 |
| `berth load` | 0.87 | 2.60 | 5.80 |
| Export | 0.35 | | |

A `COPY` took at most 0.07 s of the coordinator's CPU, and `berth load` 1.2 to 3.2 s.
