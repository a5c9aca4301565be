# Our own joins and aggregates, at any size

## The problem

[Direct runs](running-a-body.md) stopped at 32,768 rows, and DataFusion's operators ran everything larger. On 4 workers its
hash-join probe was 17% of all CPU, and the three ad hoc queries, 3% of the traffic, took over half.

All figures are workers' CPU for one query, in ms, on 4 workers at scale 1. The host was busy with other work, at a load
of 50 to 110, and the same binary varied by up to a factor of two from one minute to the next. So the old build (fc319a9)
always ran at the same moment on a second cluster, and only the ratio within a pair means anything, to about 10%.

## A faster join gained nothing

The first version made the direct operators stream, gave them a join that probes without branches and a table of packed
group keys, and passed a join's keys down to the scan. I expected it to halve the large joins.

| | DataFusion | Ours |
|---|---|---|
| `carrier_revenue` | 69 | 71 |
| `top_accounts` | 102 | 96 |
| `never_billed` | 2,061 | 2,003 |

Both were waiting for memory. In the scan's test of a join key, 73% of the samples were on the one load from a bitmap of
at most a megabyte. Two changes mended that, and neither is a faster loop: [huge pages](allocator.md), and parts.

## Parts

A body is right for any set of units. So a join or a complete aggregate whose inputs are all partitioned can run over a few
units at a time, with a table that fits a core's cache (`direct/parts.rs`). Smaller lanes would do the same, but each lane
reads the replicated tables again and sends its own partial groups, and a worker cannot know beforehand how many rows its
scans will leave out. A part is sized by the rows that the last one read.

| CPU over the old build's | No parts | 131,072 rows | 32,768 | 8,192 |
|---|---|---|---|---|
| `never_billed` | 0.87 | 0.41 | 0.32 | 0.23 |
| `busiest_lanes` | 0.70 | 0.68 | 0.72 | 0.65 |
| `claim_rate` | 0.64 | 0.65 | 0.61 | 0.69 |
| `top_accounts` | 0.67 | 0.66 | 0.68 | 0.59 |

Only the largest join cares. Other runs at 32,768 gave it 0.21 to 0.44, so the last two columns cannot be told apart, and
the larger size has fewer parts to set up.

The price: a join that gives rows from its first part can no longer be run again, alone, if a later part is short of memory.
The query then fails with 53200.

## Passing keys down

Once a join has its build side, it gives the scan below its other side a bitmap of each key column, through filters,
projections, group keys and other joins. The scan tests that column first, and copies only the rows that pass. The
least and greatest key also narrow the search on the sort column, and skip row groups. A bitmap that keeps over three rows
in four is given up.

| Sum, and geometric mean | Old build | Without keys | With |
|---|---|---|---|
| TPC-H, SF 1 | 4,628, 148 | 3,428, 107 | 2,980, 89 |
| TPC-DS, SF 1 | 23,422, 118 | 22,186, 107 | 16,516, 59 |

Those are the least of three runs of each query, at 0ef3341. No TPC-DS query lost more than 15%. TPC-H 16 did: 98 in the old build,
110 without keys and 127 with. For the freight queries, whose probe sides have two to four columns, the keys made no difference beyond
the noise: three of seven ratios were better with them, and four worse. On those alone I would have removed them.

## Smaller things

- **Strings in group keys.** Those over 12 bytes were first numbered by DataFusion's table, which was a fifth of
  `top_accounts`. Up to 44 bytes now go into the key whole (0ef3341). Its ratio went from 0.97 to 0.68.
- **Looking up groups in two passes** (7af0474), the first without a branch. With everything in the cache it is no clear gain:
  3.7 ns a row against 4.9 for 240 groups, but 13.2 against 9.2 when every row is new. It stays because dashboards have
  few groups. Keeping the table a quarter full up to 262,144 slots took about 70,000 groups from 15.8 ns to 10.7.
- **Testing 64 rows into a mask** and then picking its bits, in place of writing each row and advancing if it passed: 1.5 to
  2.3 ns a row against 1.4 to 2.4, and slower in eight cases of nine. Not used.
- **Spilling.** The first version ran the whole body again on DataFusion's operators when an aggregate outgrew its memory.
  With parts that can happen after rows have gone out. Now only that aggregate reads its input again, into DataFusion's.

## Where it stands

| | Old build | Now |
|---|---|---|
| `account_unpaid` | 1.0 | 0.8 |
| `daily_volume` | 25 | 20 |
| `port_congestion` | 13 | 11 |
| `carrier_revenue` | 38 | 31 |
| `top_accounts` | 77 | 50 |
| `claims_by_segment` | 19 | 14 |
| `lane_dwell` | 46 | 27 |
| `claim_rate` | 514 | 288 |
| `busiest_lanes` | 453 | 336 |
| `never_billed` | 1,615 | 706 |

The whole mix, with 8 clients and commits for 30 s, took 16.5 ms a query against 29.0 (one run, at e4d6aab). That
build also had the same hour's changes to scheduling.

Most of the dashboards' gain is from huge pages. What is left of them is mostly a microsecond or two of cache misses for
each bucket: with 410 buckets in place of 8,192, the same rows cost a quarter to a half as much.

Runs of a few thousand rows with cold caches, as on 600 workers, gained nothing: all runs of the mean `network` query took
13.5 ms before and after (at 7af0474, in `examples/bodies`, where inputs ignore a join's keys).

A semi or anti join stops at a row's first match. One that gives its build side and has a further condition still compares
every pair of a repeated key, though it can be cancelled.

Joins on text, marks, unions and most windows [came later](other-schemas.md). [Now all operators are ours](one-executor.md).
