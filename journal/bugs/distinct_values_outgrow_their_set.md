# `count(DISTINCT v)` got `53200` in a small memory

**How it showed.** With `berth.query_memory` at 8 MB and 400,000 values of a plain `NUMERIC`, a `UUID` or an expression. fcc8f3c counted the first.

**Who found it.** A tester of the plain `NUMERIC`.

**Cause.** The planner kept up to a million values in one set, which cannot spill, whatever the memory. DataFusion turns only a lone count of a bare column into a grouping.

**Fix.** The planner knows the session's limit, and groups the values if their set might not fit. That also serves a count beside other aggregates.

**Test.** `test_distinct_values_of_any_column_are_counted_in_little_memory` in `tests/sql/test_stored_values.py`.

**Cost.** Plans are kept for each limit. Those without one are as before.
