# A deep view ended every worker, at every start

**How it showed.** A reader made a materialized view of 15 kB whose WITH queries came to one expression 2,900 deep. All workers
overflowed their stacks, again after each restart.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Each worker bound every view's SQL in its own process, drafts too, on a thread with the default stack.

**Fix.** Workers plan no SQL, and no longer link the planner. A coordinator has each view compiled by a planner process, and keeps
the result in memory (`coordinator/src/compilations.rs`). Workers ask a coordinator of their own build for the list of committed
views and for each recipe (calls 62 and 63), and build on a query's stack. Nothing new is stored, so a view that an earlier build
accepted either compiles or shows an error, is read from its tables, and can be dropped. Expressions that are written out are
bounded in depth as well as in size.
In case some other recipe ends a worker, one that has ended twice in a row during a view's builds leaves it alone for ten minutes.

**Test.** `tests/test_views_harm_nobody.py`: `test_no_view_ends_a_worker_or_fills_it`.

**Cost.** A worker builds nothing while it reaches no coordinator of its build, as in the first step of an upgrade, when it gets
no queries either. While there are views, each worker makes one small call a second. Each coordinator compiles all views when it
starts.
