# A view took workers far past their memory

**How it showed.** A view of 2 kB, with one constant of 1 MB in 80 measures, took a worker that was allowed 416 MiB to 1,190, at
each start. Much of that stayed after the drop.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Workers planned views with no budget, and every process remembered the last 1,024.

**Fix.** That of [the deep view](v3_deep_view_kills_workers.md). A compiled view may have 2 MiB, and all of them a sixteenth of a
coordinator's memory. A worker keeps 256 small recipes, and fetches a larger one for each build. Planners remember no view.

**Test.** `tests/test_views_harm_nobody.py`: `test_no_view_ends_a_worker_or_fills_it`.

**Cost.** `CREATE` refuses a larger view with `54001`. One that is already stored gets no rollups, and is read from its tables.
