# The file format: Parquet with pages of our own making, and not Vortex

## The problem

5970c6f wrote Parquet, and used it badly. A miss parsed the footer again for each row group, which was 54% of a cold scan of a wide table. It
read whole columns of a row group for a few rows, which came to 2.3 and 4.1 times DuckDB's bytes from a cold disk. And every segment's summary
stayed in memory: 226 MB for 12.4 GB of data. [Cache misses](cache-misses.md) mended what could be mended without changing a stored byte.

A sealed file must be in an open format, so that a backup can be read without Berth. That left Parquet and Vortex.

## What we chose

- **Plain Parquet, with a directory beside each row group.** Parquet's page index and footer are Thrift, and parsed whole. A directory is
  read alone, in one read, and is cached and evicted like a column. It has a checksum for each page, so damage is known by its range.
- **Our own encoder and decoder of pages.** The `parquet` crate takes one encoding for a column of a file, and decodes only to Arrow's widths.
  Ours chooses for each row group, and decodes into the cache's narrow form. With Arrow's reader, history took [16 ms of CPU a query, against 9](cache-misses.md#the-options).
  The crate still writes the footer. Tests have it, DuckDB and pyarrow read our files.
- **Packed pages for small segments.** A dashboard reads a few dozen neighbouring rows from each of thousands of buckets, and a system call costs more
  than decoding those. A packed page has 128 rows of every column, so one read brings them all.

The sizes of pages and row groups were chosen by argument. The least row group was [doubled later](#row-groups-of-8192-rows).

## Against Vortex

`bench/formats`, which commit `b6e76a5` has and `98e922c` removes, writes the same sorted rows both ways, with Vortex 0.90 in its default and its
compact setting. **The reads favour Vortex:** its files are in memory and its readers stay open, while Berth reads through the kernel, checks
checksums, and has no cache. Figures are the least CPU time of seven reads or two writes, on one thread of a busy host, in one run.

*Scan* reads four columns to Arrow, one of them text, and *filter* does so for a scattered 1% of the rows. *50 rows* are neighbours, of the same columns,
and *one row* has all its columns. Each table also has a column that numbers its rows.

| | Bytes a row | Write, ns a row | Scan, ns a row | Filter, ns a row | 50 rows, µs | One row, µs |
|---|---|---|---|---|---|---|
| **History:** 64 columns, files of 94,000 rows | **162** | **3,266** | 26.9 | 16.5 | 110 | **1,377** |
| Vortex | 327 | 8,665 | **6.0** | **5.8** | **85** | 3,372 |
| Vortex, compact | 281 | 12,394 | 24.4 | 28.3 | 175 | 10,559 |
| **Freight's shipments:** 1,250 rows, packed | 22.4 | **163** | **22.9** | **21.0** | **7** | **6** |
| Vortex | 38.3 | 5,693 | 50.9 | 120.1 | 68 | 139 |
| Vortex, compact | **22.0** | 16,724 | 64.9 | 143.5 | 81 | 214 |
| **TPC-H's lineitem:** 1.5 million rows | 25.2 | **550** | 8.7 | 7.0 | 30 | 182 |
| Vortex | 30.1 | 818 | **5.4** | **2.5** | **24** | **81** |
| Vortex, compact | **22.4** | 1,025 | 18.6 | 14.8 | 135 | 841 |
| **100 columns:** 250,000 rows | 202 | **2,680** | 57.8 | 47.6 | 64 | **1,292** |
| Vortex | 211 | 7,023 | **22.7** | **7.6** | **39** | 1,304 |
| Vortex, compact | **163** | 11,788 | 40.9 | 41.8 | 292 | 5,666 |

Vortex scans large files 1.6 to 4.5 times as fast, and filters them 3 to 6 times as fast. It lost all the same:

- History's files are twice as large, and the target's tables are bound by their disks. We did not find out why they are so large, and a tuned writer may do better.
- Writing costs 1.5 to 2.7 times as much, and 35 times for small segments. Loading is already short of its goal.
- The compact setting is smaller on three of the four tables, but takes 1.6 to 11 times as long over 50 rows, which is what dashboards read.
- It needs libclang to build, and its API is not stable. DuckDB and pyarrow open Parquet as it is.

The faster scan would also buy little for dashboards: with a cache of 5%, history already keeps [73%](cache-misses.md#where-it-stands) of its queries a second.
It would help ad hoc searches of text, in which zstd is the largest cost.

## Beside DuckDB

[One host](one-host.md#a-cache-of-a-twentieth-of-the-data) has the sizes and the bytes of cold reads, which meet their goals. Loading does not: TPC-H took a CPU second
for 0.27 million rows, on a busy host and with some crates not fully optimised. That includes sealing, which decodes and encodes every row a second time.

Its profile is flat. Of the time in our own binary, zstd is a sixth, and moving rows into the order of their buckets and sort keys a tenth. Hashing values for the statistics was a tenth, and finding the least and
greatest string a twentieth: `5e8dbfb` cuts those two, and has not been measured on TPC-H. The large gain would be for a seal to adopt a load's sorted segments as they are.

## Row groups of 8,192 rows

A file was cut into row groups from 4,096 rows on. At Monday's real size a month of a bucket has 5,000 to 17,000 rows, so most row groups had under 5,500. Each column of one costs a system call or a request to the disk,
a dictionary, allocations and a dozen misses of the processor's cache. By the profile, that is about half of a miss.

The least is now 8,192. Files of 65,536 rows or more are as they were, and so are pages, so a few rows cost as much as before, but for a larger dictionary. For that reason we did not go to 16,384.

Every release reads row groups of any size, and one replica builds a seal which the others copy. So this needs no feature version.

The last year of two tables, copied within one cluster, and without the giant account:

| | Invoice lines, before | After | Legs, before | After |
|---|---|---|---|---|
| The median row group | 4,670 | 13,740 | 5,345 | 11,376 |
| Bytes a row (before: of all five years) | 12.2 | 11.5 | 25.0 | 24.3 |
| Columns decoded for two columns' maxima | 3,303 | 1,158 | 2,107 | 914 |
| Its CPU ms | 43.6 | 32.7 | 40.7 | 37.9 |

Those times are single runs on a very busy host, and the old tables' scans also had to rule out the giant. In four other pairs the scrub's reads fell into one side or both, and the times say nothing.

**It costs short windows a little.** With no cache at all, three of history's took 1.02, 1.06 and 1.12 of their CPU time at scale 0.1, and with everything cached 1.00 to 1.01. Its lookups did not move.

**A trap:** a segment was packed if it was small and had not yet filled a row group. With larger ones, narrow segments of up to 16,000 rows became packed, and lost their dictionaries. A test of long chunks showed it, and the limit is now its own constant.

## What to try next

A page is decoded whole, even for one row. Its dictionary is decompressed for each miss, and is not cached by itself. Parquet has nothing like
FSST, from which one string can be read alone; LZ4 would be quicker than zstd, for larger files.
