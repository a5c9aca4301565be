# A cast to `bigint[2000000000]` ended workers and coordinators

**How it showed.** A `LEFT JOIN` with a column of that type aborted workers, and as a materialized view it did so at each start.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** DataFusion makes a `FixedSizeList` of it, whose every NULL takes that many items.

**Fix.** The size is dropped, as PostgreSQL drops it, also in the views that exist. The analyser refuses every type of a fixed
size but UUID's, wherever it stands in a plan, so Substrait's `fixedbinary` too.

**Test.** `tests/slt/number_casts.slt`, and `test_a_type_of_a_fixed_size_is_refused` in `tests/plans/test_substrait.py`.

**Cost.** None.
