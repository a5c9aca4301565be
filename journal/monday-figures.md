# Monday on a machine of its own

[The workload](../bench/monday/README.md) had been run only on a busy host, mostly with one seed, and never at its real size. These runs had a release build and
a virtual machine with 32 cores of an AMD EPYC and 128 GiB. The seeds were new. **Each figure is from a single run.** Times are in seconds, and a line that fails is in bold.

**No run passed.** `quick` failed with every seed, and the real size was overloaded throughout.

## `quick`, at 8a42f52c

```sh
taskset -c 0-4 bench/run monday quick --seed 411 --with feed,jobs,analysts,faults,restart --check 40 --data DIR
taskset -c 27-31 bench/run monday quick --seed 411 --singly --pages 200 --check 5 --data DIR
```

These are of full length, and **the worst runs of `quick` in this file.** The three ran side by side, each on five cores. The other 17 ran
[the engine's benchmarks](engine-figures.md), their loads, and the second command for each seed in turn. All shared one disk, and the machine's processors waited
1,915 s for the host's, against 14,697 s of work. The three were ended 875 s after their loads began, when the traffic was over but the check was not.
So **they have no verdict on wrong or stale answers.** A wrapper had printed the other verdicts before the check.

| Seed | 411 | 412 | 413 |
|---|---|---|---|
| p95 of each class, of dashboards never seen, of ad hoc queries, and after the restart | **infinite** | **infinite** | **infinite** |
| Pages that failed | **828 of 3,904** | **1,063 of 3,929** | **904 of 3,902** |
| Commits, p95 | **262** | **169** | **162** |
| The slowest job | **given up** | **given up** | **given up** |
| MB not yet sealed: start, end | 5.1, 0.8 | 5.1, 0.7 | 5.1, 0.9 |
| Not yet summarised: start, end, mean | 38%, 35%, 36% | 58%, 39%, 39% | **45%, 45%, 41%** |
| Disk for summaries | 7.3% | 7.5% | 7.5% |
| The median page; pages within 3 s | 44.9; 13% | 44.5; 21% | 36.2; 6% |
| Cores: workers, coordinators, etcd | 2.44, 0.94, 0.37 | 2.45, 0.95, 0.37 | 2.43, 0.99, 0.37 |
| The driver's own delay, p99 | 39.3 | 37.3 | 31.0 |
| `53000`: the wait for admission ran out | 1,913 | 3,085 | 2,663 |
| `53000`: the queue is full | 967 | 2,724 | 1,684 |
| `58000`: too few workers have confirmed that the catalog is up to date | 442 | 646 | 727 |
| `58000`: two workers died while they ran one part | 332 | 288 | 348 |
| `58000`: no reachable replica has a bucket at the query's version | 45 | 48 | 25 |
| Given up by the client | 393 | 365 | 214 |

| One tile at a time | 411 | 412 | 413 |
|---|---|---|---|
| CPU ms for a page, where the aim is 150 | 361 | 416 | 321 |
| CPU ms for a commit | 212 | 217 | 179 |
| CPU ms for a tile: `account`, `network`, `trend` | 22, 54, 135 | 25, 69, 110 | not kept, 47, 91 |
| The costliest kinds | `breakdown` 22%, `top_others` 13% | `breakdown` 14%, `distinct` 13% | `breakdown` 15%, `top_others` 13% |
| Tiles that failed; wrong answers, of those checked | 0; 0 of 65 | 0; 0 of 80 | 0; 0 of 105 |

- The driver was itself over 30 s late at its p99, and the workers were not full. So the two cores that it shares with the coordinators and etcd were probably a limit.
- **A regression is not ruled out.** A commit and a tile of one account cost over twice what they did at 5f3259ce, while ClickHouse, on the same machine, cost 1.5 times its earlier figure.
  No earlier build ran beside this one, so the machine, the seeds and the build cannot be told apart.

## After [batch work, slots and even homes](peaks.md)

This build is 79c883bc with the sharing of an absent worker's buckets, so it also has the later summaries and kernels.

```sh
taskset -c 1-5 bench/run monday quick --seed 311 --with feed,jobs,analysts,faults --check 8
```

These are of full length. **Six ran side by side** on 30 cores: each seed once as it is, and once with overdue queries taken cheapest first, which is not in the product.
All were ended after 425 s, before their verdicts, so **no answer was checked,** and commits, jobs and ad hoc queries have no figures. Seed 312 had printed nothing, so it was probably still waiting for statements.

| Seed | 311 | Cheapest first | 313 | Cheapest first |
|---|---|---|---|---|
| All pages: p95, p99 | **infinite** | **33.5, infinite** | **19.5, 32.1** | **16.3, 29.4** |
| `trend`: p95 | **45.5** | **36.0** | **34.6** | **31.4** |
| Pages that failed | **209 of 3,983** | **153** | **20 of 3,974** | **10** |
| The median page; pages within 3 s | 13.2; 41% | 11.0; 41% | 3.7; 49% | 1.9; 53% |
| Cores: workers, coordinators | 2.58, 0.90 | 2.57, 0.90 | 2.55, 0.90 | 2.56, 0.89 |
| The driver's own delay, p99 | 14.3 | 8.4 | 5.1 | 3.2 |

Seed 1 did far better on six cores of another host, for 100 s with a peak of 30 s and a cut of 10. We do not know how much of that is the seed, the processor, or the sixth core.
None of 1,558 pages failed, and none of 120 answers was wrong. The p95 was 0.34 for commits, 38.8 for ad hoc queries and 6.2 for dashboards never seen, and the slowest job took 48.5.
Two lines failed: pages had a p95 of **6.98**, and `trend` of **10.17**, with a p99 of **16.07**. Outside the peak, its backlog and the refill, no 10 s had a p95 over 2.2.

```sh
bench/run monday monday --seed 301 --warm-up 20 --duration 30 --rate 3 --with feed,jobs,analysts,restart
```

**The real size is still overloaded at a quarter of its rate,** in this very short run with cold summaries and unchecked answers. The median page took 1.3 to 2.2, the p95 was infinite, and 19 of 109 pages failed, some by the restart.
The workers were 80 to 100% busy. No commit took over 0.8 before the restart, and workers answered again within about 15 s of it. Tiles of over 1 s of CPU were a tenth of all, and took four fifths of the pages' time.

A build without the later summaries and kernels, which also set costly queries aside, had five more runs of 30 to 130 s with that seed.

- One tile at a time, a page took 2,279 ms of CPU, where the peak allows about 850, and a commit took 1,239. `top_others`, `breakdown` and `two_facts` had a fifth each.
- At 3 pages a second with the feed alone, the p95 was 9 to 21 in each 10 s. Three workers were full and the rest half idle. We take those for the giant bucket's voters. One tile got `53200`. A second such run had a flat profile.
- At 12 with everything, about half of the pages failed, and commits were 20 late or more. Four statements got `53200`, since their worker had outgrown its limits.
- With next to no pages, jobs and analysts kept about 10 cores busy, and took 2 to 15 each.

## `quick`, at 340b5efa

```sh
taskset -c 1-5 bench/run monday quick --seed 211 --with feed,jobs,analysts,faults,restart --check 25
```

These are of full length. The three ran **side by side**, each on five cores: one for each worker, and two for the coordinators, etcd and the driver. They shared one disk.
The other 16 cores were busy too, with loads and with the runs for twice the years, which used that disk as well.

| Seed | 211 | 212 | 213 |
|---|---|---|---|
| The worst class: p95, p99 | **infinite** | **35.42** (`trend`), **infinite** | **infinite** |
| Each five minutes: p95, p99 | **infinite** | **19.55, 38.53** | **32.79, infinite** |
| Dashboards never seen, p95 | **37.02** | **20.06** | **21.99** |
| Pages that failed | **222 of 3,938** | **24 of 3,980** | **174 of 4,045** |
| Wrong or stale, of those checked | 0 of 310 | no verdict | no verdict |
| Ad hoc queries, p95 | 42.32 | 20.99 | 18.33 |
| Commits, p95 | **27.12** | **8.14** | **21.04** |
| The slowest job | **given up** | **given up** | **given up** |
| MB not yet sealed: start, end | 5.2, 2.1 | 5.0, 2.1 | 5.1, 2.1 |
| Not yet summarised: start, end, mean | 65%, 37%, 42% | 57%, 32%, 35% | 51%, 40%, 35% |
| Disk for summaries | 6.8% | 6.9% | 5.5% |
| After all workers restart: p95, p99 | **4.93, 7.71** | 1.76, 3.51 | 2.41, 7.22 |
| Twice the years: CPU over that for five | 0.99 | 1.04 | 1.03 |
| The median page | 13.21 | 3.44 | 9.80 |
| Pages within 3 s | 4% | 47% | 27% |
| CPU ms for a page, with all that runs beside it | 289 | 286 | 287 |
| CPU ms for a page, one tile at a time: five years, ten | 324, 321 | 231, 240 | 251, 259 |
| The costliest kinds | `series` 15%, `breakdown` 13%, `top_others` 13% | `breakdown` 25%, `series` 11%, `total` 9% | `distinct` 14%, `breakdown` 13%, `versus` 11% |
| Cores: workers, coordinators, etcd | 2.68, 0.81, 0.35 | 2.71, 0.76, 0.37 | 2.71, 0.79, 0.34 |
| The driver's own delay, p99 | 7.07 | 3.89 | 5.59 |

- Seeds 212 and 213 were ended after 720 s, while their answers were being checked. With one tile at a time, no tile failed, and none of the 320 answers that were checked was wrong.
- The workers were nearly saturated, so the 287 ms is about what the cores allow, and not what the pages ask for. One tile at a time, a page takes 1.5 to 2.2 times the aim of 150 ms.
- The driver was itself seconds late, which counts against Berth. Whether two cores are too few for it, the coordinators and etcd was not looked into.
- These runs are worse than those at 5f3259ce, below. The seeds, the disk and the work beside them all differ, so the two sets do not compare the builds.

The five commonest errors follow, with the seconds of the first and the last. All workers were killed at second 310, after the measured time.

| Error | 211 | 212 | 213 |
|---|---|---|---|
| `53000`: the wait for admission ran out | 626 (2 to 513) | 256 (29 to 505) | 479 (-4 to 498) |
| `58000`: too few workers have confirmed that the catalog is up to date | 425 (314 to 323) | 307 (315 to 321) | 403 (314 to 323) |
| `58000`: two workers died while they ran one part | 160 (311 to 312) | 50 (311) | 171 (311 to 312) |
| Given up by the client | 55 (211 to 517) | 41 (27 to 504) | 57 (182 to 517) |
| `53000`: the queue is full | 125 (227 to 243) | 0 | 0 |

Rarer ones were not counted. Among them, seed 212 had `58000`, "the catalog is out of reach", though no member of etcd was harmed.

## The real size, at 5f3259ce

```sh
bench/run monday monday --seed 107 --warm-up 120 --duration 180 --with feed,jobs,analysts,faults,restart
```

This is **shortened** from 10 and 30 minutes, so summaries had a fifth of their time to form. The 270 million rows were loaded beforehand, unpinned on 17 cores, in 246 s.
They took 17.0 GB, which leaves each of the 24 workers a `memory` of 159 MB and a `cache` of 106 MB.

**The cluster was overloaded from the first half minute to the last.** In each, most pages failed.

| Line | |
|---|---|
| Each class of pages; each five minutes; dashboards never seen | **Infinite.** Only `account` had a finite median, of 2.7 |
| Pages that failed | **1,742 of 2,377** |
| Wrong or stale answers | Not checked: the run was ended 640 s after its start, while it still waited for statements |
| Ad hoc queries; jobs | **Some failed or were given up** |
| Commits, p95 | **260** |
| Rows not yet sealed | 44.3 MB at the start, and 10.1 at the end |
| Rows not yet summarised | 97% at the start, 91% at the end, and 96% on average |
| Disk for summaries | 0.6% |
| After all workers restart | **Infinite.** It took 207 s until every node was healthy |
| CPU for a page that was answered | 3,638 ms. Workers used 23.8 cores, coordinators 1.06 and etcd 0.40 |

Summaries hardly formed: 17,000 partials were hits and 379,000 were misses, of which only 4,000 were too large and 3,000 were spoiled. The two lines about summaries pass all the same, so they alone show little.

| Errors, of 32 kinds | |
|---|---|
| 19,217 | `53000`: the wait for admission ran out |
| 9,240 | `58000`: too few workers have confirmed that the catalog is up to date |
| 1,478 | `53000`: the queue is full |
| 299 | `58000`: no reachable replica has a bucket at the query's version |
| 198 | Given up by the client |

## `quick`, at 5f3259ce

```sh
taskset -c 0-4 bench/run monday quick --seed 101 --with feed,jobs,analysts,faults,restart --check 20
```

These are of full length, but without twice the years. The three ran **side by side**, each on five cores: one for each worker, and two for the coordinators, etcd and the driver.
Their files were in memory (tmpfs), so syncs and cold reads cost less than on a disk. For their first three minutes, the large mart was being loaded on the other cores.

| Seed | 101 | 102 | 103 |
|---|---|---|---|
| The worst class: p95, p99 | **infinite** | **7.82, 26.04** (`trend`) | **infinite** |
| Each five minutes: p95, p99 | **36.25, infinite** | **6.24, 8.00** | **5.84, 36.44** |
| Dashboards never seen, p95 | **25.85** | 7.29 | 5.79 |
| Pages that failed | **163 of 3,935** | 2 of 3,955 | **38 of 3,955** |
| Wrong or stale, of those checked | 0 of 318 | 0 of 830 | 0 of 686 |
| Ad hoc queries, p95 | 18.86 | 13.23 | 18.57 |
| Commits, p95 | **11.29** | 0.38 | 0.30 |
| The slowest job | **given up** | 72.7 | **given up** |
| MB not yet sealed: start, end | 5.2, 2.0 | 5.2, 2.1 | 5.1, 2.0 |
| Not yet summarised: start, end, mean | 62%, 41%, 40% | 47%, 39%, 34% | 44%, 32%, 38% |
| Disk for summaries | 5.8% | 7.6% | 6.5% |
| After all workers restart: p95, p99 | **3.04, 5.88** | 0.47, 1.36 | 2.93, 8.72 |
| The median page | 13.01 | 0.16 | 0.29 |
| Pages within 3 s | 8% | 85% | 79% |
| CPU ms for a page, with all that runs beside it | 286 | 262 | 291 |
| Cores: workers, coordinators, etcd | 2.74, 0.79, 0.32 | 2.43, 0.68, 0.35 | 2.80, 0.69, 0.34 |
| The driver's own delay, p99 | 3.36 | 0.24 | 0.13 |
| `53000`: the wait for admission ran out | 780 | 2 | 178 |
| `58000`: two workers died while they ran one part | 202 | 26 | 53 |

No seed passes. Each run had about 46,000 answers, and one or two rarer kinds of error that were not kept.

With one tile at a time (`--singly --pages 200 --check 2`, side by side as well), none of 207 answers that were checked was wrong. One tile of seed 103 failed, and its error was not kept.

| Seed | 101 | 102 | 103 |
|---|---|---|---|
| CPU ms for a page, where the aim is 150 | 260 | 175 | 222 |
| CPU ms for a commit | 95 | 91 | 89 |
| CPU ms for a tile: `account`, `network`, `trend` | 11, 32, 102 | 12, 22, 55 | 10, 24, 116 |
| The costliest kinds | `distinct` 20%, `series` 15%, `buckets` 12%, `breakdown` 12% | `distinct` 16%, `breakdown` 14%, `top_others` 14%, `total` 10% | `distinct` 22%, `top_others` 13%, `series` 13%, `breakdown` 12% |
| The CPU's share for pages that repeat an earlier one | 43% | 50% | 45% |
