# Lost rollups failed queries, and a misplaced one was believed

**How it showed.** With the folder `rollups` deleted under the only replica, queries failed with `58000`. A file that had
another's bytes gave a count of 100,041 for 100,000.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** An attempt that could not read a rollup was retried only on other workers, and nothing in a file said whose it was.

**Fix.** Such an attempt runs again in place, from the rows, and the worker then looks for all other lost files. A file ends with
a digest of its name and of the build that made it.

**Test.** `tests/test_views_harm_nobody.py`: `test_queries_carry_on_without_lost_rollups_and_believe_none_that_is_anothers`.

**Cost.** 32 bytes a file. Every upgrade builds all rollups again, since a build may have mended a function that they were
computed with.
