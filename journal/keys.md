# Finding a key

## The problem

An upsert must find the row that it replaces, and an insert must know that there is none. A worker is meant to hold 4.5 TB, so a hash
table of its keys would be many times its memory. StarRocks keeps a key index of its own beside the data, in memory or on disk, which must
then be kept right through every compaction, restart and repair. That is where we expected duplicate keys to come from.

## The data is the index

A keyed table's segments are sorted by the partition column and then by the key, and already have zones and fences for scans. So there is
nothing more to store, to repair, or to get out of step. The price is that a key must contain the bucket key and the partition column, and that
a `sort_by` which begins outside the key makes lookups read a whole column of a partition.

That holds for keys that have some order. [Random ones](random-keys.md) also get an index, which may be lost.

## A cache of hashed row groups, and why it went

The first lookup (b51391b) decoded the key columns of every row group that the zones left, hashed them, and cached that table. We meant
it to make the keys that keep changing cheap. But it takes about 30 bytes a row, and a feed's recent rows outgrow an eighth of the cache
within minutes. After that each key paid for decoding and hashing up to 32,768 rows.

Now a lookup is a semi-join, with the scan's own runtime filter: fences give runs of rows, the key column with the widest zone narrows
those, and only the rows that are left are hashed. Nothing of the target is cached.

`bench/run upserts --workers 6 --loaded 10000000 --rows 20000 --old-rows 5000 --phases 2 --seconds 12 --cache 64MiB`, one run each, on a
busy host and lightly optimised. CPU is the workers', for three replicas, with merges and dashboards.

| | Recent keys: µs a row | Keys of every age: µs a row | Their commits' p95 |
|---|---|---|---|
| Hashed row groups, cached | 14.7, then 19.2 | 449 | 1.86 s |
| **Semi-join** | 13.4, then 19.9 | 211 | 0.50 s |

So the cache had bought nothing even where it was meant to. The first version also read as upkeep does, behind every query. A commit's lookups
now go straight to the disk, two for each core at most.

## Ten minutes of a feed

Our first benchmark gave all new rows one date. On 24 workers that share 8 cores it held 199,000 rows a second for eight minutes and 193,000 in the last two, while the
commits' p95 rose from 0.50 to 1.17 s and the dashboards' from 0.29 to 5.8 s. Its dashboards read that date, and so 80 million rows each by the end: the workers'
CPU went from 15 to 39 µs for each row of the feed, which is all the cores. Segments and memory stayed level. A real feed's dates advance, and now the benchmark's do:
[One host](one-host.md#rows-that-change).

That run had loaded 60 million rows, 7.5 million for each worker, beside a key cache of 16 MiB. It ended with 20,000 keys a second from all five years, at a commit p95 of 0.56 s. The
kernel had the files, so **lookups from a disk have not been measured.** A commit's lookups in one bucket go one after another, and would each wait for it.

## A large load is quadratic

Each flush of a transaction is a segment for each bucket, and is looked for in all those before it. With random keys no zone helps. We
provoked that with `load-memory` at 12 MiB, a 250th of its default: 4 million rows took the workers 11 CPU seconds, and 16 million 157.
Most of that was a search of the fences for each key. Many keys in one row group now count as one range, and the same loads take 3.3 and 22
(one run each, on a busy host).

One hash table over all of a link's segments would make it linear, and was not built: with a gigabyte in each flush, a transaction has
few of them. Keys that arrive in order of time, or of themselves, are pruned by zones.

## Tables without a key

They delete by value: a tombstone is the whole row, and deletes the oldest row that equals it. A hidden row id would have made that cheaper,
at the cost of a column in every table that only grows. A position would not do, since replicas merge their tails differently.
So on full disks a large DELETE found no room. A tombstone could have only the columns that the `WHERE` reads, in today's format. We left that out, without building it: it would take a row that another
had inserted meanwhile, unless the table were locked, and it saves nothing if the `WHERE` reads the wide columns.

From feature version 6, 16 or more wide tombstones have 128 bits of BLAKE3 in place of most columns. They keep the partition column, the first of the sort key, and the two narrow ones
with the most values, which narrow a lookup as before. The full-disk test's tombstones went from 500 bytes to about 20. Two other ways were set aside: to shorten only long text does nothing for 60 columns
of numbers, and a replica that shortened tombstones only once it was full would have spent its room on the first whole ones.

On 20 million rows of eight columns, a DELETE of 1% took 1.6 CPU seconds with a key and 6.8 without, since each of three replicas then reads every column around each row. A scan of
the table took 2.0, and a copy 36 ([the run](one-host.md#rows-that-change)).
