# 600 workers with a core each, and TLS

## The question for 0.3.0

The README's p95 of 0.48 s came from an old build. Does it hold on the code of 0.3.0, with TLS? How long does the billion rows' load take, which took 230 s and must take 60? What is a commit's p95?
And at 600 queries a second with four faults, is the p95 under 3 s, with no wrong answer? One host cannot say, for the reasons [below](#the-earlier-question), and the figure is one of 600 cores.

The plan, made beforehand: load, `VACUUM`, the three earlier runs on 600 workers once each, and then the 150 waiting clients twice more.

## The runs of 0.3.0

**The target of 3 s holds, but 0.48 s was only the best of three runs: they gave 0.73, 0.55 and 0.48 s.** No query failed, and no answer differed from DuckDB's.
[bench/results/fleet/tls.txt](../bench/results/fleet/tls.txt) has the reports.

The build was c9a4d46e, without a profile, and the data seed 73. The layout was [the earlier one](#the-earlier-runs), with each machine in one of three zones. The query cache was off, and there was a commit each second.
The runs came in this order, after a `VACUUM` of 44 s, each with 20 s of warm-up. The hosts were busy: *stolen* is the time that a machine waited for its host, from `/proc/stat`.

| Traffic | Seconds | Queries a second | p95 `account`, ms | `network` | `adhoc` | A commit | Workers' CPU ms a query | Stolen: of workers; of the worst coordinator |
|---|---|---|---|---|---|---|---|---|
| **150 waiting clients** | 40 | 477 | 485 | **728** | 2,063 | 1,544 | 338 | 19%; 54% |
| 100 a second, with bursts | 20 | 106 | 219 | 394 | 700 | 499 | 363 | 8%; 24% |
| 600 a second, with bursts and **four faults** | 62 | 609 | 650 | **885** | 2,793 | 686 | 322 | 14%; 12% |
| **150 waiting clients** | 40 | 645 | 316 | **548** | 1,958 | 503 | 314 | 14%; 29% |
| **150 waiting clients** | 40 | 751 | 242 | **477** | 1,587 | 488 | 300 | 12%; 8% |

The faults were the earlier four, 12 s apart. These figures are of the queries that were in flight at a fault, or due in the 10 s after it:

| Fault | p95 `account`, ms | `network` | Slowest of either |
|---|---|---|---|
| A worker is killed for 8 s | 277 | 549 | 1,295 |
| A machine's eight are paused for 8 s | 373 | 691 | 1,297 |
| A machine is cut off for 8 s | 311 | 654 | 1,297 |
| A coordinator is killed for 5 s | 900 | 1,188 | 2,106 |

**The load took 118 s, and 45 s the second time.** Each coordinator's machine made a third of the 1,018 million rows, and sent it to its own coordinator, with one `COPY` for each table. The times leave out the seals that follow.
The second load was not in the plan. We added it at the end, into new tables, to see whether the first was slow because of one machine. After each, three variants of every query were checked.

| Load | Seconds for each third | Stolen from each coordinator's machine |
|---|---|---|
| First | 49, 47, **118** | 6%, 3%, **51%** |
| Second | **45**, 41, 43 | 3%, 1%, 3% |

A load is as slow as its slowest coordinator, whose machine's CPU is the limit: those were 8 to 26% idle, and the workers 85%. A coordinator that had its cores spent 0.7 µs on a row, the largest part in its `encode` threads.
The starved one also took a worker for down 173 times, and the other two never did. Stolen time may explain the earlier 230 s too, but that run has no record of it.

A trial of the scripts came first, on three workers at scale 0.05, with 3 queries a second and the same faults. Nothing failed there either. There were no other runs.

### Against the earlier runs

The machines and the seed differ, and the old build did not run on these, so this does not compare the builds.

- **Worse:** 150 clients get 477 to 751 answers a second, where they got 904. A query takes 300 to 338 ms of the workers' CPU, where it took 209, and has 131 to 135 instances for 115.
  We do not know how much of that is the code's. Run both builds in turn on one cluster to find out.
- The three like runs got better as less time was stolen, but also as the cluster got older. We cannot tell the two apart.
- **Better:** under faults the p95 is 0.89 s for 2.2 s, and a commit's is 0.69 s for 3.0 s. Beside 150 clients a commit's is 0.5 s in two runs and 1.5 s in one, for 1.2 s. These commits have 200 rows.

## The earlier question

Does the target, a p95 of 3 s from 150 clients beside commits and a failing worker, hold on 600 workers with a core each, with TLS, on sealed files and the present executor?
[The last such run](fleet.md) had none of the three.

One host leaves that open. There, [600 workers](many-workers.md) share 32 cores, so their p95 of 5 s measures the sum of their CPU time. Bad placement is hidden, since a busy worker simply takes
an idle one's core, and there is no network. Placement has also changed since: fragments now go to their buckets' homes.

The smallest cluster that answers it has 600 cores for workers. We begin with 72 and 192 workers, and go on only if those hold.

Monday's `marts` gets no cluster while `monday` [fails on one host](monday-figures.md): more machines could add nothing to that answer.

## The earlier runs

**The target holds, with less room than before.** No query failed, and no answer differed from DuckDB's. Each row is **one short run** of freight with data seed 61, the query cache off and a commit each second.
[bench/README.md](../bench/README.md#on-many-machines) has the commands, and `git show ccf43124:bench/results/fleet/tls.txt` the reports.

The build was 9764b151 with single sign-on. Eight workers shared each machine of eight virtual EPYC cores, each pinned, with 1.8 GiB of `memory` and 1.2 GiB of `cache`. There were three coordinators of eight cores, and three members of etcd.
The network was tunnels that use the machines' own cores, with a round trip of 2 ms, and the machines' speeds may differ twofold. All but the first run came after a `VACUUM`.

| Workers | Scale | Traffic | Seconds | Queries a second | p95 `account`, ms | `network` | `adhoc` | Workers' CPU ms a query |
|---|---|---|---|---|---|---|---|---|
| 72 | 2 | 150 waiting clients, not sealed | 30 | 2,061 | 54 | 231 | 849 | 28 |
| 72 | 2 | 150 waiting clients | 20 | 2,035 | 54 | 207 | 751 | 29 |
| 72 | 2 | 100 a second, with bursts | 20 | 107 | 38 | 65 | 132 | 40 |
| 192 | 2 | 150 waiting clients | 20 | 2,312 | 85 | 124 | 366 | 34 |
| 600 | 20 | **150 waiting clients** | 40 | 904 | 346 | **476** | 1,178 | 209 |
| 600 | 20 | 100 a second, with bursts | 20 | 107 | 201 | 362 | 788 | 249 |
| 600 | 20 | 600 a second, with bursts and **four faults** | 62 | 603 | 1,761 | **2,181** | 3,531 | 221 |

The faults came 12 s apart: a worker was killed, a machine's eight were paused, a machine was cut off, each for 8 s, and a coordinator was killed for 5 s. The slowest dashboard query took 5.0 s.
Those p95s are of the whole run, so the worst seconds are higher.

### What was worse than in the runs before those

We found the cause of none of these. The earlier runs had five coordinators, no TLS, other machines and another seed, so they do not compare the builds.

- 150 clients get 904 answers a second, where they got 1,459. At 100 a second, `network` has four times its earlier p95. Under faults the p95 was 0.3 s, at a higher rate.
- A query takes about the CPU that it did (209 ms for 223), in spite of all the work on the executor. It has 115 instances and 513 messages.
- A commit's p95 is 1.2 s, and 3.0 s under faults, against 0.14 s on 72 workers.
- The billion rows took 230 s to load, where they took 34 s. We suspect that commits waited for seals, which they now do for up to a minute.
