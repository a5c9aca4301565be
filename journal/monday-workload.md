# The Monday workload

## The problem

Freight and history time single queries of a dozen or two shapes, written by hand. Users wait for whole dashboards, in SQL that a tool wrote, while
the rows and dimensions under them change. Neither benchmark could show what that costs, or whether stored results help. The workload was written
without reading the planner, the executor or the storage, and before any work to pass it.

## How answers are checked

| Option | For | Against |
|---|---|---|
| An evaluator over the generator, as history has | No disk, and one pass for all answers | Joins of changing dimensions, windows, percentiles and nested aggregates make it a second SQL engine, and whatever it lacked would be left out of the grammar. Not built |
| Replay the feed in DuckDB, and ask at each version | Simple | One version at a time, so a check that is cut short never sees the faults late in the run, and cannot look back to tell stale from wrong. Not built |
| **Keep every version of every row in DuckDB, behind views** | Any SQL, any version, in any order, on every core. It is also the source of the load and the feed | A file, and a query for each answer and version, so a large run is sampled |

With DuckDB as generator and judge, and both peers in Python, the driver is in Python too, and not in `berth-bench`. Eighty queries a second need no more: it sent 99% of
the pages within 9 ms of their time on a busy host, though only within 1.3 s with thousands of tiles waiting. Every report prints that figure, and the delay counts against the engine.

DuckDB gets each window's ends as literals that Python has worked out, so Berth's arithmetic of dates is checked too. The peers get the same, which is slightly in their favour.

At first jobs took their turn among the kinds of tile, and a job's versions ran from its first try. After an overloaded run one job could have 300 versions, of seconds each, and the check reached 49
of 22,866 answers. Now a job's versions are those of its last try, and jobs and ad hoc queries have a quarter of the time. At 3 million rows six cores check all 11,570 answers of a
short run in under 40 s. At 30 million a core checks 4 to 19 a second. Nobody has run 270 million yet: expect a ninth of that.

## How heavy a page is

The aim is 5 ms of CPU for a page and a million rows, and pages of this kind on another schema had cost 5c98419e 59 ms. The lengths of windows and the scopes of pages were left open.

| Mix | 5c98419e, which refuses symmetric aggregates | 15a5027b, which runs them |
|---|---|---|
| Windows of up to three months, and 40% of pages for one account | 16 | 15 |
| **Up to a year; 25%; legs and lines also grouped and filtered by their bookings** | 28 | 31 |

The first was too kind. The second is still about half of 59, so **a narrow pass here does not promise one elsewhere**. Under Zipf's law a few dashboards make much of the cost, so compare builds on the same seed, and on several.

- Drawing again when a dashboard had not been opened in the warm-up gave the most popular ones far more than their share. The nearest opened one now stands in.
- Ranks are dealt to scopes and trends in turn, and not at random, or one seed would have had no costly trend among its popular dashboards.
- The jobs should take a quarter of `quick`'s cores at 5c98419e, or 225 s of CPU in five minutes. Lists of 11, 21 and 48 took 22, 84 and 158 s. The 66 took 244 s, and 316 s on a busier host.
- A worker with `threads=1` is not held to one core: three used 4.7. So workers are pinned by default, and the last line says if they were not.

## First results

`bench/run monday --singly --no-pin`: 30 million rows, seed 1, 300 pages, one run each, on a shared host. CPU time there varied by 30% between runs. Berth has three replicas, the feed and its caches of results. The peers have none of those.

| Milliseconds of CPU | Tiles | Share at 15a5027b | 15a5027b | 5c98419e | DuckDB | ClickHouse |
|---|---|---|---|---|---|---|
| `symmetric` | 78 | 47% | 1694 | refused | 465 | 329 |
| `breakdown` | 292 | 10% | 96 | 147 | 131 | 145 |
| `total` | 356 | 9% | 70 | 147 | 117 | 123 |
| `nested` | 71 | 5% | 211 | 201 | 208 | 242 |
| `distinct` | 157 | 5% | 87 | 99 | 90 | 116 |
| `series` | 255 | 5% | 54 | 108 | 74 | 84 |
| `versus` | 96 | 5% | 137 | 197 | 136 | 185 |
| `filter_list` | 159 | 4% | 69 | 152 | 30 | 80 |
| `pivot` | 67 | 3% | 106 | 324 | 166 | 193 |
| `median` | 98 | 2% | 54 | 71 | 82 | 104 |
| `buckets` | 102 | 2% | 47 | 74 | 57 | 66 |
| `top_others` | 91 | 1% | 36 | 58 | 44 | 72 |
| `window` | 61 | 1% | 46 | 97 | 62 | 78 |
| `detail` | 37 | 1% | 72 | 134 | 113 | 149 |
| `two_facts` | 43 | 1% | 56 | 63 | 84 | 156 |
| **A page** | | | **934** | **838** | **742** | **843** |
| MB stored for a million facts | | | 61.7 | 61.4 | 19.9 | 18.8 |

A page may take 150 ms. Even a tile of one account took 12 ms, which at 80 a second is a core, and a commit of 1,000 rows took 125 to 150 ms.

At 12 pages a second [nobody passes](../bench/results/monday.txt). 5c98419e failed 72% of its pages, mostly as busy, though its workers were not pinned. DuckDB failed 90% and ClickHouse 98%, on the 2.4 and 2.1 cores that they got, and with a
queue that refuses nothing. 5c98419e passes at no rate, since it refuses symmetric aggregates. 15a5027b, pinned and without jobs, missed at one page a second, with a p95 of 4.3 s for `network`. The peers' highest rates were not searched for.

No answer that was checked was wrong or stale. Two things would fail Berth however fast it were:

- A percentile over about three million values in one group gets `53200`. That is one `median` tile in a hundred.
- With default settings a bucket is sealed at 16 MiB or after an hour, so the unsealed rows grew in every run.
