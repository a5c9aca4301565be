# A page's CPU beside 0.2.1

c9a4d46e (0.3.0) beside 069de347 (0.2.1), in turn, three runs each, on 32 cores of an AMD EPYC with nothing else of ours running. Both are ordinary release builds, not profiled ones.
It is `bench/monday/figures run DIR --seed 914` without its run of faults, on rows that 069de347 loaded. Both ran under the driver of c9a4d46e.

| CPU ms, in all processes | 069de347 | c9a4d46e | Each pair | Medians | The goal |
|---|---|---|---|---|---|
| A page of `quick --singly` | 201, 207, 159 | 134, 142, 128 | 0.67, 0.69, 0.81 | 0.67 | 0.33 |
| Dashboards never seen | 301, 309, 244 | 215, 234, 208 | 0.71, 0.76, 0.86 | 0.71 | 0.5 |
| `--no-reuse` | 236, 232, 173 | 137, 161, 147 | 0.58, 0.69, 0.85 | 0.63 | 0.5 |
| `dense`, 200 pages | 289, 353, 323 | 207, 227, 207 | 0.72, 0.64, 0.64 | 0.64 | 0.25 |
| `monday --singly`, 100 pages | 2,679, 2,913, 2,707 | 1,825, 1,821, 1,812 | 0.68, 0.63, 0.67 | 0.67 | 0.17 |
| A commit in `quick` | 93, 94, 72 | 66, 72, 66 | 0.71, 0.76, 0.92 | 0.71 | 0.5 |
| With dashboards never seen | 93, 106, 72 | 64, 70, 66 | 0.69, 0.66, 0.91 | 0.71 | |
| With `--no-reuse` | 94, 94, 69 | 61, 71, 62 | 0.65, 0.76, 0.90 | 0.67 | |
| In `dense` | 68, 76, 73 | 74, 82, 64 | 1.09, 1.08, 0.87 | 1.01 | |
| In `monday` | 719, 815, 750 | 642, 621, 640 | 0.89, 0.76, 0.85 | 0.85 | |

| Time that the host stole, % | 069de347 | c9a4d46e |
|---|---|---|
| `quick --singly` | 0.1, 4.6, 0.0 | 0.0, 0.3, 0.0 |
| Dashboards never seen | 0.1, 4.4, 0.0 | 0.0, 0.5, 0.0 |
| `--no-reuse` | 0.0, 4.4, 0.0 | 0.0, 0.2, 0.0 |
| `dense` | 0.1, 16.2, 5.4 | 0.1, 8.9, 0.1 |
| `monday` | 0.0, 15.9, 2.1 | 0.0, 3.7, 0.0 |

**A page takes 29 to 37% less CPU by the medians, and every goal is missed.** The two builds' ranges overlap in no row of pages.

**The medians may flatter the three variations of `quick`.** The third run of 069de347 was a fifth to a quarter cheaper than its first, with no time stolen in either. In that pair a page gains only 14 to 19%, and a commit 8 to 10%.
The host also stole more from 069de347 than from c9a4d46e. With `--no-reuse`, a page costs only a tenth more than with summaries and stored results.

No tile failed, at the real size either. No answer that was checked was wrong or undecided: 6,385 of 069de347 and 6,519 of c9a4d46e.

**DuckDB takes 559 ms for a page of `quick`,** so Berth takes about a quarter of that, where the aim is a tenth. That is one run with the same seed, on another such machine, beside [the engine's benchmarks](engine-figures.md).
Its six runs beside those above were ended when Berth's were done, and gave no figure.

**`quick` at 24 pages a second, with faults, has no verdict on any line.** One run began: `bench/run monday quick --seed 914 --rate 24 --with feed,jobs,analysts,faults`.
The driver stopped when it came to cut a node off, because the machine had been set up with `scripts/setup --profiled`, which does not install `nft`. That says nothing of Berth, and it was not run again.
At the real size a page still takes about twice the 850 ms that the peak allows. `monday` was not run at full length, and the figures above are of one seed, not three.

## Earlier: at 445c836a

445c836a beside 069de347 (0.2.1), in turn, three runs each, on 32 cores of an AMD EPYC with nothing else of ours running. It is `bench/monday/figures run DIR --seed 913` without its runs of DuckDB and of faults, on rows that 069de347 loaded. Both ran under the driver of 445c836a.

| CPU ms, in all processes | 069de347 | 445c836a | Each pair | Medians |
|---|---|---|---|---|
| A page of `quick --singly` | 174, 167, 185 | 156, 147, 133 | 0.89, 0.88, 0.72 | 0.85 |
| Dashboards never seen | 291, 304, 302 | 269, 245, 226 | 0.92, 0.81, 0.75 | 0.81 |
| `--no-reuse` | 200, 189, 203 | 187, 168, 161 | 0.93, 0.89, 0.79 | 0.84 |
| `dense`, 200 pages | 392, 501, 469 | 326, 363, 325 | 0.83, 0.72, 0.69 | 0.69 |
| **`monday --singly`, 100 pages** | 2,554, 2,863, 2,779 | 2,100, 2,220, 2,059, **each with a failed tile** | 0.82, 0.78, 0.74 | 0.76 |
| A commit in `quick` | 94, 83, 94 | 95, 94, 93 | 1.01, 1.14, 0.99 | 1.00 |
| With dashboards never seen | 91, 97, 98 | 105, 90, 87 | 1.15, 0.92, 0.89 | 0.92 |
| With `--no-reuse` | 91, 93, 90 | 91, 97, 91 | 1.00, 1.05, 1.01 | 1.00 |
| In `dense` | 72, 90, 84 | 72, 78, 78 | 0.99, 0.87, 0.93 | 0.93 |
| In `monday` | 768, 830, 833 | 758, 809, 769 | 0.99, 0.97, 0.92 | 0.93 |

| Time that the host stole, % | 069de347 | 445c836a |
|---|---|---|
| `quick --singly` | 0.0, 0.0, 0.0 | 0.1, 0.1, 0.0 |
| Dashboards never seen | 0.0, 0.2, 0.1 | 0.1, 0.0, 0.0 |
| `--no-reuse` | 0.0, 0.0, 0.0 | 0.1, 0.1, 0.1 |
| `dense` | 0.0, 0.8, 0.4 | 0.5, 3.2, 0.1 |
| `monday` | 0.0, 0.5, 0.2 | 0.2, 0.8, 0.0 |

**A page takes 15 to 31% less CPU by the medians,** and the two builds' ranges overlap in no row of pages. For commits they overlap in every row.

**At the real size, one tile failed in each run of 445c836a, and none in those of 069de347.** No other tile failed. Its error was not kept, but the same pages over another seed's rows also fail one tile, with `53200`.
It counts distinct bookings by country, and the giant account's country has over a million. That group's set cannot spill, and the planner does not know that a query may have only 75 MiB.
With borrowed columns the giant's skew splits sent 28 MB of sets, where the join's sent 13, probably because their ids then overlap. Without them the tile passed, and failed once in three over a longer window.
Such a set [now spills](long-sets.md).
A failed tile counts with the CPU that it used before it failed, so that row may flatter 445c836a. The gap is 45 to 72 s of CPU over the 100 pages.

No answer that was checked was wrong or undecided: 5,094 of 069de347 and 5,014 of 445c836a.

The seed is not that of the table below, so the rows and the pages differ too. The loss that it shows at the real size has not been measured again with its own seed.

## Earlier: a page after proven keys, borrowed columns, bins and long chunks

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
