# Within one run of a submitted body, DISTINCT was not distinct

**How it showed.** `SELECT DISTINCT port ... ORDER BY port LIMIT 10`, merged by a second fragment, gave ten values on 20,000 rows and two on 2 million.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** An aggregate, a window or a join was started again for each morsel, while the operators above saw all morsels together. That is
right only for the SQL planner's trees. The cache of partial results did the like: it joined each bucket to only that bucket of another input.

**Fix.** A submitted body ends in the step `Undivided`, below which nothing runs in morsels. Its aggregates are cached only if they read one
partitioned input.

**Test.** `test_a_distinct_holds_for_a_whole_run` in `tests/plans/test_meaning.py`.

**Cost.** A submitted join or aggregate has one hash table for a whole run, which is slower when it is large, and spills sooner. Aggregates over
submitted co-located joins are not cached. Not measured. SQL is unchanged.
