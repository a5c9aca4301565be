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

A *run* covers up to 8 million rows of whole segments, of any buckets. A key's hash chooses one page of 4 KiB, whose entries are 16 more bits of the
hash and the place of 1,024 rows. That is 4.8 bytes a row. Small runs are built again into larger ones, as in any log-structured tree.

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

## What to keep in mind

A lookup asks one replica of every bucket, and each of those workers reads a page of every run that covers its share. At 4.5 TB of history's rows, a
worker has some 3,000 runs, and a lookup would read a third of them. Each would also keep the names of its segments in memory. Runs are bounded by the memory that builds one,
and by their 16-bit places: merging them on disk is the next step. That size has not been run.
