# 600 workers with a core each, and TLS

## The question

Does the target, a p95 of 3 s from 150 clients beside commits and a failing worker, hold on 600 workers with a core each, with TLS, on sealed files and the present executor?
[The last such run](fleet.md) had none of the three.

One host leaves that open. There, [600 workers](many-workers.md) share 32 cores, so their p95 of 5 s measures the sum of their CPU time. Bad placement is hidden, since a busy worker simply takes
an idle one's core, and there is no network. Placement has also changed since: fragments now go to their buckets' homes.

The smallest cluster that answers it has 600 cores for workers. We begin with 72 and 192 workers, and go on only if those hold.

Monday's `marts` gets no cluster while `monday` [fails on one host](monday-figures.md): more machines could add nothing to that answer.

## The runs

**The target holds, with less room than before.** No query failed, and no answer differed from DuckDB's. Each row is **one short run** of freight with data seed 61, the query cache off and a commit each second.
[bench/README.md](../bench/README.md#on-many-machines) has the commands, and [bench/results/fleet/tls.txt](../bench/results/fleet/tls.txt) the reports.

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

## What is worse than before

We found the cause of none of these. The earlier runs had five coordinators, no TLS, other machines and another seed, so they do not compare the builds.

- 150 clients get 904 answers a second, where they got 1,459. At 100 a second, `network` has four times its earlier p95. Under faults the p95 was 0.3 s, at a higher rate.
- A query takes about the CPU that it did (209 ms for 223), in spite of all the work on the executor. It has 115 instances and 513 messages.
- A commit's p95 is 1.2 s, and 3.0 s under faults, against 0.14 s on 72 workers.
- The billion rows took 230 s to load, where they took 34 s. We suspect that commits waited for seals, which they now do for up to a minute.
