# A page after proven keys, borrowed columns, bins and long chunks

542f4024 beside 069de347, in turn, three runs each, on 32 cores of an AMD EPYC with nothing else of ours running. It is `bench/monday/figures run DIR --seed 911` without its runs of DuckDB and of faults, on rows that 069de347 loaded.
The host stole at most 0.2% in the first three runs, and up to 9.6% in the last three. So **only the first pair is quiet,** and the two builds' ranges overlap in every row.

| CPU ms, in all processes | 069de347 | 542f4024 | First pair | Medians |
|---|---|---|---|---|
| A page of `quick --singly` | 184, 217, 248 | 164, 245, 175 | 0.89 | 0.81 |
| Dashboards never seen | 217, 255, 297 | 200, 288, 218 | 0.92 | 0.86 |
| `--no-reuse`, which still borrows and proves | 202, 226, 265 | 172, 250, 183 | 0.85 | 0.81 |
| `dense`, 200 pages | 359, 362, 474 | 293, 393, 446 | 0.82 | 1.09 |
| **`monday --singly`, 100 pages** | 2,238, 2,348, 2,990 | 2,485, 3,379, 3,593 | **1.11** | **1.44** |
| A commit in `quick` | 78, 88, 106 | 83, 110, 93 | 1.07 | 1.07 |
| In `dense` | 67, 68, 89 | 75, 100, 109 | 1.12 | 1.46 |
| In `monday` | 753, 752, 927 | 783, 861, 950 | 1.04 | 1.14 |

No tile failed, and no answer that was checked was wrong.

**Single queries gained two to sixty times, and a page a tenth. At the real size it got dearer, in all three pairs.** We had expected half. Each change was measured on queries that it suits, on an overloaded host, and none on whole pages by itself.

The cause is not known. We suspect work that is done once, and that 100 pages cannot repay: a key's first proof takes about 100 ns a row on each coordinator, and the first borrowing 1.7 joins.
Later proofs, under a feed, are dearer than the test that they replaced. The next step is `monday --singly` with `berth.proven_keys` and `berth.borrowed_columns` off, one at a time.
