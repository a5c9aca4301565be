# A subquery that repeats an outer join's key is refused

**How it showed.** `LEFT JOIN b ON a.n = b.n + 1 AND EXISTS (... b.n + 1)` gets `0A000`. So do keys of `jsonb` and intervals. 0.2.0 was right.
An outside test of the fixes found it.

**Cause.** Not traced. The planner finds an argument's column outside the side that the subquery is attached to.

**Fix.** None yet.

**Test.** `tests/sql/test_open_values.py`, where it is expected to fail.
