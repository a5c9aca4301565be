# A correlated aggregate on a plain `NUMERIC` of a view got `0A000`

**How it showed.** `WHERE v > (SELECT avg(v) FROM m u WHERE u.k = x.k)` failed if `k` was a plain `NUMERIC` or a `jsonb`, and `m` a view or a subquery. An outside test of queries found it.

**Cause.** Such a subquery is left to DataFusion if it compares a column with an outer column. Later the analyser wraps both in a function that gives their keys, and DataFusion then loses the inner column.

**Fix.** Berth decorrelates it itself if the type has several spellings, as it did for a table's own column (`sql/src/rewrite/subquery.rs`).

**Test.** `tests/slt/distributed/keys_of_subqueries.slt`, which also tries intervals, floats, arrays and `char`s.

**Cost.** None.
