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
the pages within 9 ms of their time on a busy host. Every report prints that figure, and the delay counts against the engine.

DuckDB gets each window's ends as literals that Python has worked out, so Berth's arithmetic of dates is checked too. The peers get the same, which is slightly in their favour.
