# Long chunks: what a plain star costs beside a bare interpreter

## The problem

A plain star is a scan, some filters, lookups in small dimensions and an aggregate of few groups. On [Monday's](monday-workload.md) tiles, with stored results off,
Berth's workers took four times the CPU time of a small interpreter in C that runs the same steps over arrays in memory. Small kernels alone had gained 2%.

A profile of 380 such tiles gave the scan 35%, the thread for the network 19%, the aggregate 14%, joins 8%, the allocator 8% and expressions 4%. No function stood out.
A bucket's row groups have 1,300 to 3,900 rows, and each became a chunk with dictionaries of its own. So every operator did its work for a chunk, and its work for a dictionary, about every thousand rows that passed.

## The options

| Option | |
|---|---|
| Pass lists of rows to the operators, as the interpreter does, and copy nothing | Chunks stay as short as row groups, and every operator needs a second form. The copy is also the one pass that waits for memory, which some other pass would then do. Not built. |
| Fuse scan, filter, lookups and aggregate into one loop for stars | A second executor, with each rule of NULLs and overflow written twice. Not built. |
| Longer row groups | They are what a range of dates skips by. Not built. |
| **Join row groups into chunks of 8,192 rows, with dictionaries that last for the scan** | The copy that the scan made anyway does the joining. Operators stay as they are, and derive what they need from a dictionary once. |

## What was done

| Step | |
|---|---|
| 1 | Row groups are joined, under masks. Short texts are codes into one dictionary for the scan, and months codes into one calendar. |
| 2 | A filter on keys or codes tests 64 rows against a bitmap at once, so masks pay down to one row in 24. A function of a date is worked out once for each day of the calendar. Groups of several coded keys are numbered by their codes. |
| 3 | A dense dimension's columns are laid out by key, which spares the lookup of the partner. A join's morsels are sized by what it holds, so a dimension is built seldom. A short bitmap stays in the scan if it drops one row in 128. |
| 4 | A cached column of sorted timestamps knows where its days end, so a reader of days reads none of it. Numbers get their chunk's base in place. |

## What it gains

The workers' CPU ms for 380 plain stars of `quick`, with stored results off and three workers. Each is the least of several rounds, on a host with up to six times as much work as cores, where a pair can be off by a fifth.

| Steps | Before | After |
|---|---|---|
| 1 | 2,410 | 2,068 |
| 1, after fifteen commits | 2,740 | 2,509 |
| 1 and 2 | 2,359 | 1,929 |
| All four | 2,537 | 2,214 |

What steps 3 and 4 gain by themselves is within that noise. So is the cost to history's small queries: `bench/run versus` at scale 0.05 gave 0.95 to 1.07 in 21 passes for the seven shapes that had seemed slowest.
Three passes had given up to 1.9, and eleven 1.5.

## Fetching the next row group

On an Intel Xeon, scans took 30% of the workers' time over whole pages of `quick`, and a third of that was in two loops that wait for memory. A loop in C that compresses scattered runs of 2 to 8 kB, in small pages, read so many GB a second:

| What is asked for beforehand | 2 kB | 4 kB | 8 kB |
|---|---|---|---|
| The first six lines of each run, as scans did | 6.0 | 6.2 | 7.6 |
| All of 64 runs at once | 7.6 | 7.3 | 7.2 |
| The next four runs, in a burst | 6.3 | 7.3 | 7.6 |
| The same run, 1 kB further on (in a slower round, where the first row had 4.5, 6.0 and 7.0) | 5.4 | 5.7 | 7.5 |
| **A line of a later run for each line of this one** | 8.5 | 8.7 | 11.5 |

So a check or a copy now fetches the same column of the window's next row group (`columns/src/ahead.rs`). With it came smaller changes: NULLs are appended for a row group at once, a dense selection no longer counts its deleted rows first,
a window's delete bitmaps are touched in one loop, and histories of deletes and lists of bucket keys sort less.

The host was too busy for a page's CPU to show so little. So the table also counts the query threads' samples, in `perf`, over those in the executor's code, which did not change. Each figure is one run of `--singly`, with seed 901.

| | `quick` before | Fetching and NULLs alone | All | `dense` before | All |
|---|---|---|---|---|---|
| Storage and its loops | 1.85, 1.71 | 1.60 | 1.60, 1.63 | 1.63 | 1.43 |
| The two loops | 0.64, 0.60 | 0.51 | 0.54, 0.54 | 0.67 | 0.53 |
| Deleted rows | 0.13, 0.11 | | 0.08, 0.09 | 0.06 | 0.04 |
| CPU ms a page | 123, 137 | 117 | 119, 105 | 264 | 245 |

**That is a tenth of the scan, and about 2% of a page.** The last row's larger gaps are noise. In 30 pages only 53% of the rows under a mask or in a long run were fetched in this way: a window keeps three row groups in the mean, and nothing precedes its first.
Fetching across windows might gain another 1% of the workers' time, and was not built.

## What failed

- **Huge pages.** With freed memory never given back, 97% of the heap was in huge pages, where 20% had been. The time stayed: 2,526 ms against 2,425.
- **One worker for a small query.** `berth.width = narrowest` saved 3 to 10% on 135 tiles of middling size, and lengthens them.
- **The network's thread.** I expected to find one cause for its fifth. It is wake-ups, system calls and cold caches, in equal small parts.

## What is left

The aim was one and a half times the interpreter. After step 2, 307 tiles took 3.3 times its time, and only the largest came near. CPU ms for a tile:

| Rows in its range of dates | The interpreter | Before | After step 2 |
|---|---|---|---|
| Under 10,000 | 0.01 | 1.45 | 1.23 |
| To 100,000 | 0.25 | 3.35 | 2.56 |
| To 300,000 | 0.49 | 3.76 | 3.16 |
| To a million | 1.35 | 6.64 | 5.15 |
| To three million | 3.81 | 10.53 | 9.48 |
| More | 17.5 | 33.8 | 27.5 |

I had guessed that the copying was the gap. But the interpreter's mean is 1.4 ms, and `count(*)` of a tiny table already costs Berth's workers 0.8 to 1.3 ms: waking, reading the version, and cold caches.
No kernel reaches that part ([what an instance costs](cost-of-an-instance.md)). The scan itself now waits for memory, at 3 to 5 GB a second, since each row group's columns lie apart.
