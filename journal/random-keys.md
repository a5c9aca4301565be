# Random keys

## The problem

[A key is found by zones and fences](keys.md), and every file spans all UUIDs. So each key of a commit cost a page of every file of its bucket: 1,650 µs among 30 million
rows in 26 files, nearly all in zstd. A bucket of 640 million rows has 420 files, and a modest feed would have needed 2,700 cores.

## The options

| Option | |
|---|---|
| A Bloom filter for each file | In memory it takes 32 GB for a worker's 26 billion rows. On disk it is a read for each file, so the cost still grows. Not built |
| Merges that give files disjoint ranges of keys | A few files to search, for several times the writes. It does nothing if `sort_by` begins outside the key. Not built |
| An exact index, from key to row | Saves the last page too. But it takes 20 bytes a row, and a wrong entry would delete a wrong row. Not built |
| **[The index that scans have](indexes.md), over the key's columns** | One page for each run, however many files. It only rules stripes out, and what is left is compared with the rows |

It was already checksummed, tied to its segments' bytes, and free to be lost. A `SELECT` or an `UPDATE` by a key of one column uses it too.

## Which files get one

Indexing every keyed table would cost 3.3 bytes and about 60 ns a row, mostly for keys that zones find well, or that nobody looks for again. So a search counts the time that an index would
have spared it, and a file is indexed once that equals the cost of indexing it. As with renting skis, that is at most twice the best choice. It needs no option and nothing in the catalog.
A commit weighs asking a run against searching in the same way, since 10,000 neighbouring keys are one stretch of a file and 10,000 pages of an index.

## The last page

A key that is there still costs its page, which was 64 KiB of text and 60 µs. Text in the sort key now ends a page at the first fence after 16 KiB, which for UUIDs is 512 rows.

## A false "absent" would double a row

`crates/storage/tests/changes/indexed.rs` replaces every key of each type through the index. It also flips, tears, zeroes, rotates, splices, swaps and deletes runs, among restarts, seals, merges and widened
columns, and counts the rows after each commit.

## What it measured

`bench/run uuids`: the worker's CPU µs for a key, in commits of 100, of which half replace a row. Each figure is one run on a busy host.

| Rows | Before | Short pages alone | Now |
|---|---|---|---|
| 0.3 million | 208 | | 28 |
| 3 million | 728 | | 37 |
| 30 million | 1,650 (26 files) | 1,318 (44 files) | 49, 51 and 39 (45 to 57 files) |
| 12 million, with `--pad 100` | | | 68 (15 files) |
| 120 million, likewise | | | 51 (75 files) |

About 25 µs of that is a hundredth of the commit's own cost, and 10 is half a page of zstd. The first row gains from [the cache](fed-tables.md), and has no index to speak of. Among 30 million rows, a key of a commit of 10,000
went from 135 µs to between 15 and 35, and a `SELECT` by the key from 16 ms to 5. Loading them all took 3.5 µs a row, where the last million used to take 100.

300 million rows were not run, for want of disk. Among 120 million, a key of a commit of 10,000 took 65 µs, and we do not know why that is more.
A load still pays by the table's size: each of its segments reads a page of every run for each key, or all of a smaller run.
