# Backups are written by the workers, and restored as a load

## The problem

At 5970c6f the only backup of a running cluster was `COPY ... TO STDOUT`, one table at a time: through one coordinator, of a
different version for each table, and whole every time. At the 10M rows in 8.3 s that we measured for results, 900 TB never ends.

## Taking one

Only the last was built. The others were weighed by reading the code.

| Option | Why not, or why |
|---|---|
| A query whose result the workers write as Parquet | Decodes and encodes every row every time |
| Copy each worker's folder | Three copies, packs that are rewritten under the copy, and no restore into another size |
| Seal every bucket first, and copy only sealed files | A seal's base is the head when it begins, so the buckets would be of different versions |
| Copy the tail as it is, with its tombstones | Another program would have to replay upserts by key, and to read our packed format |
| **Pin a version. Copy its sealed Parquet files as they are, write its other live rows as new ones, and its delete bitmaps as positions** | The bulk is never decoded, and a reader needs one anti-join, as for Iceberg's position deletes |

Every file is named by its hash, and a bucket's *listing* also by its head. So one request to list a bucket's folder says what is
left to do, and being incremental and resuming after a fault are the same mechanism. There is no state besides the files.
The coordinator sees one name for each bucket, and no list of files: its share does not grow with the data.

A worker's call ends at the first file boundary after 2 s, and the coordinator asks again. That bounds what a cancel leaves
running, without a second protocol to stop it. Each worker claims an eighth of the buckets that are left for it, so a slow one does less.

A folder must be shared by all nodes. If it were not, each worker would write its buckets to its own disk, and the backup would
look finished. So the coordinator first writes a marker, and a worker that cannot see it refuses.

## Beside dashboards

At first a backup only ran at a low priority. That was not enough, so each worker now also copies at most 32 MiB a second for each of its
threads. `bench/run backups` alternates 8 s without and with full backups, under four clients that never pause: 4 workers of one thread,
20M rows, and the backup in memory. The build was not fully optimised and the host was overloaded, so only the pairs can be compared.

| | p95 alone, and beside backups, in ms | Backup, MB a second |
|---|---|---|
| Low priority | 25.5, 31.8; 22.7, 30.2; 18.8, 26.7 | 515 to 558 |
| **And paced** | 15.3, 16.0; 25.8, 29.4; 19.1, 14.6 | 108 to 115 |

The last pair shows how large the noise is. It has not been measured with real disks, or to S3. The pace holds on an idle cluster too;
lifting it there is the next thing to try. Restoring the 20M rows took 5.1 s and 7.3 s.

## Restoring one

| Option | Why not, or why |
|---|---|
| Install the files as seals | Quickest, but the catalog would need a second way to make rows visible, and every later build would have to read every earlier file |
| Stage each file as it is | We wrote the design this way first. But a sealed file has up to 1.5 GiB of rows, and a staged segment lies in a pack and is repaired in one message |
| **Each voter reads the files with the `parquet` crate, and stages segments of 16 MiB. An ordinary commit links them** | Drafts, quorums, repair of a voter that was away, and rollback all exist. It also proves that the files are plain Parquet |

It costs what a load does, but on all workers at once, and the backup is read three times. A staged segment's id must mean the same
rows on every replica, so the number of segments is computed from the listing alone, and the cuts from the file's rows.

## The recycle bin

The easy way to keep a dropped table is to hold it back as a running query does. But such a table's buckets do not move: in a group
of its own it would block a drain for a day, and in a shared group a learner would be promoted without its rows. So a recycled table
counts as a draft does, for moves and promotions. `test_undrop.py` drains every worker that had one.

A job that makes a table anew each hour would keep 24 copies. Three of a name is a guess at what a person would want back.
