# Indexes: derived, incomplete, and one read for millions of rows

## The problem

A lookup by an id that is neither the bucket key nor the sort key read that whole column. [Bloom filters in the cache](cache-misses.md) hid this
while they fitted, but they take a share of the cache that grows with the data, and are made by reading the column once after every start.

## The options

Only the last was built, and the others were set aside by argument.

| Option | Why not |
|---|---|
| Parquet's Bloom filters | One for each row group, so a lookup makes a read for each: 25,000 in a billion rows. An index that is created later would rewrite every file, and change its name. |
| An index in each file | Still a read for each file, of which a worker has thousands. |
| A second table, bucketed by the id | A lookup would ask two workers and not a whole zone. But every commit would write twice, and a fault could leave the two at odds. |
| **Hash tables beside the segments, each for many of them** | Chosen. |

A *run* covers whole segments of any buckets. A key's hash leads to one page of 4 KiB, whose entries name the place of 1,024 rows.
Small runs become larger ones, as in any log-structured tree.

**No promise depends on it.** A run names its segments by id and by a digest of their bytes, and a segment that no run names is searched as if there
were no index. A page that fails its checksum does the same for its run, which is then built again. Deleted rows are filtered afterwards. So commits,
seals, repair and backups know nothing of indexes. `tests/faults/test_indexes.py` kills workers, and flips, tears, zeroes, swaps and deletes their
runs, while rows change and lookups check every answer.

## What it measured

History at scale 0.2 has 3 million orders, and their UUIDs take 63 MB. These are 50 lookups each, on 4 idle workers with caches of 30 MB, on a busy host.
The files were in memory, so the times say nothing of disks.

| | Bytes read | Of the column's | Median | Slowest |
|---|---|---|---|---|
| The UUID alone | 109 kB | 0.17% | 8 ms | 18 ms |
| All 64 columns of its row | 619 kB | | 14 ms | 30 ms |

## What we got wrong

Entries first named row groups. A lookup that found its row then read up to 32,768 values of the column, and so did each false hit. Naming 1,024 rows
costs no more space.

## A lookup cost by all of history

Among 2 billion rows a lookup took 21 times the CPU of one among 20 million, and the index took twice the narrow table. There were three causes.

- **Runs stopped at 8 million rows.** An entry had 16 bits of hash beyond those that chose its page, so a larger run needed bits that its sources
  had not kept. It was built from the rows, in memory. At 4.5 TB a worker would have had 3,000 runs.
- **Every morsel of every driver asked for itself.** 100 keys read 286 MB from 35 runs, where 14 would do.
- **A scan visited every file,** to look its name up in the index: two misses of the processor's cache for each of 75,000.

Now every run keeps the same 34 bits of each hash, so runs merge on disk, in one pass and a few megabytes. The scans of an attempt share one future for each run.
And the index remembers, for a bucket's list of files, which run covers which. So a scan goes from an answer to its files.

`bench/run lookups --day-rows 110700` has the real numbers of files with a tenth of the rows, and so flatters the old build, which had a tenth of its runs.
These are the worker's CPU ms, on a busy host.

| Rows (files) | Runs | Bytes a row | 1 key | 100 keys |
|---|---|---|---|---|
| 2 million (738) | 1 → 1 | 9.7 → 3.3 | 0.50 → 0.50 | 1.4 → 1.4 |
| 20 million (7,380) | 4 → 1 | 6.6 → 3.3 | 1.09 → 0.28 | 4.9 → 1.5 |
| 202 million (74,784) | 35 → 3 | 6.3 → 3.3 | 8.38 → 0.42 | 97 → 4.4 |

That run was the best, since building the index had just read every file's directory. Three more, each after a start, gave 0.42, 0.23 and 0.28 ms for one key among 2 million rows,
and 0.47, 0.62 and 0.54 among 202 million, where each key's file is new to the cache. Three before those gave 0.71 to 0.82. A profile put 15% of that in the index's upkeep, which looked at every
file every 2 s. It now passes over a table that has not changed.

The three causes were not timed apart. By the bytes read, one key's 83 pages were 0.3 ms of its 8.4, and the rest was the visits. We had guessed the opposite.
The old sizes include entries of segments that were gone, and the new index was built afresh. A run is now rewritten when a quarter of it is dead, and not half, so it takes 4.4 bytes a row at worst.

## How small an entry can be

An entry is `hash * stripes + ordinal`, and a sorted list of those takes 26 bits each in Elias and Fano's code, whatever the run's size. The floor for that information is 25.4.
Pages are full, since the header has each one's first hash. That takes a thousandth of the index in memory. These were set aside by arithmetic:

| Option | Why not |
|---|---|
| Pages chosen by the hash alone, as before | A sixth of each is slack. And a key in 300 stripes overflows its page, after which all of a far larger run would be searched |
| Stripes of 4,096 rows | Saves 2 bits, and a hit on text decodes four times as much |
| 32 bits of hash | Saves 2 bits, and an absent key finds six stripes among a worker's 26 billion rows, not 1.5. Text has only 32 anyway |
| Sorted by value, or one entry for neighbouring integers | Far smaller for ids that arrive in order, and larger for UUIDs. It would be a second format, and would hold the values |

So an index of a serial id still takes more than a table of constants does.

**A hash gives a short key away.** Runs used to keep the entries of purged files until half of their rows were dead. A purge's sweep now rewrites every run that has any.

## What to keep in mind

A lookup asks one replica of every bucket, and each of those workers reads a page of every run that covers its share. Runs stop at 2 billion rows, since no index grows
while one is written. So at 4.5 TB of history's rows a worker has about 25. That size has not been run. One rotten page costs its whole run, until that is built again.

Under a feed of changes a bucket has a new list of files after each commit. The first lookup then visits them all, as every lookup used to.
