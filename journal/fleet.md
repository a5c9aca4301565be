# 600 workers with a core each

The freight workload at scale 20 (1,018 million rows, 8,192 buckets x 3, data seed 7), with a commit every second and
every answer compared with DuckDB's. [bench/README.md](../bench/README.md#on-many-machines) has the commands, and
[bench/results/fleet](../bench/results/fleet) the reports. Each row is **one run**.

- **Workers:** 600 processes on **75 machines** of 8 cores and 32 GiB. Each is pinned to one core, with 1.8 GiB for queries
  and 1.2 GiB of cache. Only [an earlier build](earlier-builds.md#on-600-separate-machines) has run on 600 separate machines.
- **Other machines:** 5 coordinators with 8 cores, 3 etcd members with 2, and a client with 4. All are virtual AMD EPYCs on shared
  hosts, whose speeds differ by up to 2x.
- **Network:** tunnels that use the machines' own cores, with a round trip of about 2 ms. It has no cap; the busiest machine sent 210 MB/s.
- **Build:** `106039a`, with TLS off. All the data is cached, and no dashboard reads the rows that are committed.

The five coordinators' machines made and loaded the data in **34 s**.

## Latency

No answer was wrong in any run. The target is a p95 of 3 s for `account` and for `network`, and 30 s for `adhoc`.
Scheduled arrivals always come with a burst of 150 every 15 s.

| Traffic | Measured for | Queries a second | p95 `account` | p95 `network` | p95 `adhoc` | Failed |
|---|---|---|---|---|---|---|
| 150 waiting clients, no warm-up | 15 s | 1,188 | 0.37 s | 0.29 s | 1.7 s | 0 |
| **150 waiting clients** | 60 s | 1,459 | **0.43 s** | 0.18 s | 1.1 s | 0 |
| The same, five minutes later | 60 s | 1,499 | 0.27 s | 0.19 s | 1.0 s | 0 |
| **100 a second** | 60 s | 111 | 0.075 s | **0.090 s** | 0.51 s | 0 |
| 1,020 | 30 s | 1,042 | 0.13 s | 0.13 s | 0.78 s | 0 |
| 1,460 | 30 s | 1,477 | 0.27 s | 0.26 s | 1.3 s | 0 |
| 1,750 | 30 s | 1,768 | 0.32 s | 0.37 s | 4.4 s | 0 |
| **1,900** | 60 s | 1,878 | 1.0 s | **1.6 s** | 13 s | 0 |
| 2,120 | 30 s | 2,029 | 1.1 s | 2.2 s | 17 s | 0 |
| 2,120 | 60 s | 2,041 | 2.5 s | 10 s | 17 s | 0 |
| 2,630 | 30 s | 2,099 | 6.1 s | 17 s | refused | 1,904, as busy (`53000`) |

![p95 against load](results/fleet-load.png)

1,900 a second is the highest rate that held for a minute, and it is at the edge: each second's `network` p95 was about 0.5 s in the
first half of that minute and about 2 s in the second. At 1,750 it stayed level.

Ten more clients that ran ad hoc joins back to back raised the dashboards' p95 by a quarter at most, and none of their queries failed:

| Traffic | p95 `account` | p95 `network` | Their own queries |
|---|---|---|---|
| 150 waiting clients | 0.27 → 0.28 s | 0.19 → 0.22 s | 746 in 60 s, p95 1.2 s |
| 1,484 a second | 0.26 → 0.29 s | 0.23 → 0.28 s | 304 in 30 s, p95 1.5 s |

## While machines fail

At 1,484 queries a second, which is 70% of 2,120 and 78% of 1,900. Each fault lasted 10 s. The worker is the one that used most CPU in the run
before, and it reads skew splits of the giant bucket. The figures are of the queries in flight at the fault or due in the 10 s after it. None failed.

| Fault | p95 `account` | p95 `network` | Slowest of either |
|---|---|---|---|
| The worker is paused | 0.25 s | 0.28 s | 1.8 s |
| The worker is killed | 0.25 s | 0.22 s | 1.2 s |
| Its machine, with all eight workers, is cut off | 0.23 s | 0.26 s | 1.7 s |
| A coordinator is killed | 0.27 s | 0.32 s | 0.9 s |

![p95 through the faults](results/fleet-faults.png)

## Where the time goes

With waiting clients, a query cost 223 ms of CPU on workers and 5 ms on coordinators, 412 messages and 7.5 MB. The workers held 252 GB between
them, and the highest peak of one was 1.4 GB.

- **Nothing central is full.** Coordinators used 3.2 of their 8 cores, tunnels included. The workers' cores were 56% in Berth, 14% in the tunnels and the
  kernel, and 29% idle.
- **The `account` p95 is the giant account.** Under load its `account_unpaid` takes 390 ms at the median, where the next largest account's takes 22 ms.
  It needs 134 ms of CPU, in about seven skew splits, and those go to the 15 to 25 workers that have the bucket or a read replica of it. They are the
  busiest, so a split of 15 ms can take 200. On an idle cluster the whole query takes 43 ms.
  There are two known causes. A split goes to a later copy only when the first ones have a whole split queued, so the busiest of the 32 copies did twice
  the mean. And a worker puts back whatever has used CPU time, so on the same workers a scan's instance took 21 ms at the median and a split 75.
- **The first of the two runs with waiting clients** also spent 177 ms of CPU on that account's `account_summary`, and later runs 10 ms. The cause is unknown.
- **Ad hoc queries** are 3% of the traffic and about half of the workers' CPU.

![Each worker's CPU over the mean](results/fleet-workers.png)

The busiest worker used 1.4 times the mean CPU at 1,900 a second, 1.7 times with waiting clients, and 3.9 times at 100 a second, when most are
nearly idle.

## Against 60 workers

With the same data for each worker (scale 2, seed 41), 60 workers ran on eight of the same machines, with the same build and coordinators.
No query failed.

| Traffic | Workers | Queries a second | p95 `account` | p95 `network` | p95 `adhoc` |
|---|---|---|---|---|---|
| 100 a second | 60 | 110 | 0.030 s | 0.067 s | 0.13 s |
| | 600 | 111 | 0.075 s | 0.090 s | 0.51 s |
| 1,020 a second | 60 | 1,022 | 0.025 s | 0.048 s | 0.23 s |
| | 600 | 1,042 | 0.13 s | 0.13 s | 0.78 s |
| 150 waiting clients | 60 | 1,781 | 0.059 s | 0.29 s | 2.0 s |
| | 600 | 1,459 | 0.43 s | 0.18 s | 1.1 s |

The goal is at most twice the p95 of 60 workers. **Only `network` at 100 a second meets it,** at 1.3 times. `account` is at 2.5 times there, and at 1,020
a second the two are at 5.3 and 2.8 times. The giant account grows with the data but is still read by few workers, and an all-bucket query waits for the slowest of ten times as many instances.

**On 60 separate machines** of one core and 4 GiB, the slightly earlier `e61d0ed` gave the following. A query cost 15 ms of the workers' CPU there, against 27 ms above;
the machines' part in that was not measured apart from the build's.

| Traffic | Queries a second | p95 `account` | p95 `network` | p95 `adhoc` |
|---|---|---|---|---|
| 150 waiting clients, twice | 2,261, 2,076 | 0.081, 0.088 s | 0.25, 0.21 s | 0.78, 1.0 s |
| 100 a second | 110 | 0.022 s | 0.053 s | 0.17 s |
| 1,582 | 1,578 | 0.028 s | 0.080 s | 0.38 s |
| 1,582, in the windows of the same four faults | 1,589 | 0.031 s | 0.089 s | 0.42 s |
| 1,582, and ten clients of ad hoc joins | 1,579 | 0.058 s | 0.16 s | 0.65 s |
| 2,260 | 2,260 | 0.16 s | 0.32 s | 4.2 s |
| 2,830 | 2,495 | 3.0 s | 7.3 s | 13 s |

At that rate the ad hoc clients **doubled** the dashboards' p95, where the goal is half more at most. Beside waiting clients they raised it by a third or less.

## Not measured

This build on 600 separate machines. On any of these machines: a run of 30 minutes, TLS, and data larger than the workers' caches.
