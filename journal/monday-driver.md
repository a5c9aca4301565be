# Monday's driver

## The problem

In [the runs on a machine of its own](monday-figures.md) the driver was over 30 s late at its p99, and commits were minutes late. A feed from another process, on the same cluster, was on time.
At the real size a run had no verdict 330 s after its traffic. So those runs measured the driver.

All figures below are from one run each of 069de347, **on a host with a load of 150 to 260**, with 600,000 rows, 100 pages a second for 30 s, and eleven cores. The first driver let the coordinators and etcd use them all, and the others two. The figures compare drivers, and say little of Berth.

## Pages

| Driver | Pages sent late, p99 | Cores | Pages that failed, of 3,304 |
|---|---|---|---|
| One process, with psycopg's asynchronous connections | 29.1 s | not measured | 0 |
| 13 processes for pages, with libpq itself, and rows kept as text (with faults) | 28.3 s | 1.30 | 1,518 |
| **The same, with SCRAM keys, and overdue pages sent without a turn of the loop each** | **0.08 s** | 1.12 | 2,095 |

- **The late driver was probably a gate.** It sent only what it had time for, and Berth refused nothing. Sent on time, two pages in three have a tile refused with `53000`, as too many wait to be planned. Commits then had a p95 of 12.7 s, while the feed's process was at most 46 ms behind.
- psycopg wakes each waiting connection every 0.1 s, and gives a statement up with a cancel request, which is another TLS connection and a wait. It also made a `Decimal` or a date of every cell, though few answers are ever checked. Their costs were not measured apart.
- **We guessed that more processes and a lighter client would do, and they did not.** In an overload every tile needs a new connection. A login cost the client 4.2 ms of CPU, and 1.5 ms with `scram_client_key`, which changes nothing for the server.
  The last row has two changes, and a host that may have been less busy.
- With six cores that others used too, the pages' processes waited for a core 40% of the time, and were 99 ms behind at p99. Each report now prints that share.

| Not chosen | Why |
|---|---|
| A pool with a limit | It is admission in the client, and makes an overload easier |
| Opening all connections beforehand | Up to 40,000 of them, and it hides what logins cost the coordinators |
| The driver in `berth-bench` | The grammar, the generator and the judge are in Python, and about one core is enough |
| Checking in a pool of processes | It begins after the traffic, in a process that sends no pages. Each would have a cache of DuckDB's of its own |

## One tile at a time

Before and after each tile, the driver listed every thread's children in `/proc`: 5.5 ms for `quick`'s 25 processes. The cluster's idling in that time was charged to the tile, and work between two readings to nobody.
It now lists them once a second, and a reading takes 0.5 ms. Each reading begins where the last ended, so a build gains nothing by putting work off.

## An end to every run

Jobs and ad hoc queries had 300 s from any time, a node had 30 minutes to come back, and system queries and an answer's check had no limit.
Giving everything up 60 s after the traffic would fail a job that was still within its slot, so the measured jobs keep theirs. An ad hoc query has missed its line by then anyway.

A wrong answer takes longest to check, since every version must be ruled out. Simply dropping what is unfinished would hide just those. So an answer that was begun has a further minute, and is then counted as undecided.

## `now()`

An answer to a window that rolls depends on an instant that the client does not know. Adding `now()` to the output would change the tile, and says nothing if there are no rows. Since rows have whole seconds,
the check tries each second between sending and returning, from the first.

Three habits now take about an eighth of the pages each, so **earlier figures of this workload do not compare with later ones.**

## The baseline: 069de347 under this driver

`bench/monday/figures run DIR --seed 911`, three times, on 32 cores of an AMD EPYC with nothing else running. Each part has cores of its own.

| CPU ms, in all processes | A page, in runs 1, 2 and 3 | A commit | Answers checked |
|---|---|---|---|
| `quick --singly` | 258, 203, 226 | 123, 90, 93 | 1,426 |
| With dashboards never seen | 310, 271, 270 | 116, 92, 89 | 1,389 |
| With `--no-reuse` | 258, 219, 237 | 110, 92, 101 | 1,389 |
| DuckDB, the same pages | 560, 490, 507 | | 506 |
| `dense`, 200 pages | 413, 412, 413 | 83, 81, 89 | 646 |
| `monday --singly`, 100 pages | 2,460, 2,507, 2,596 | 832, 830, 881 | 843 |
| `quick` with feed, jobs, analysts and faults, 130 s | 232, 217, 224 | | 2,713 |

No answer was wrong or undecided, and no tile failed. The host stole under 1% of the time, but 13.6% in the first run of `dense`. The driver took under 0.2 cores. It was under 5 ms late with faults, and under 50 ms at the real size.

With faults, the p95 of all pages was 0.53, 0.45 and 0.52 s, and of trends 1.19, 0.88 and 0.98. So most of [the earlier misses](monday-figures.md) of `quick` came from the driver and from sharing its cores, though the pages differ too.
All three runs failed the line on rows not yet summarised, which grew from about 34% to 48%. The third also failed that on rows not yet sealed, by 5.1 MB against 5.0. They had only 60 s of warm-up.

Reuse saves at most 7% of a page. Berth takes 0.42 to 0.46 of DuckDB's CPU.
