# Subqueries over series with other bounds were taken for one

**How it showed.** `id IN (SELECT x FROM generate_series(1, 5) x) AND id IN (SELECT x FROM generate_series(5, 6) x)` gave five rows. Since
[x12](x12_rows_fail_their_own_where.md) shares equal subqueries, two that differed only in their series also gave one value, if they had a LIMIT or a float sum.

**Cause.** DataFusion compares scans by name, and every series had the same name. The simplifier and all sharing go by equality of plans.

**Fix.** A table function's name has a digest of its arguments as a suffix (`repair/labels.rs`).

**Test.** `tests/sql/test_evaluated_once.py`.

**Cost.** None.
