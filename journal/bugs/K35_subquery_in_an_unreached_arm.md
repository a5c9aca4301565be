# A subquery in an arm that no row reached failed the statement

**How it showed.** `CASE WHEN n > 9 THEN (SELECT 10 / min(n) FROM parts) END` got `22012` though no row took the arm. It was a known issue of 0.2.0.

**Cause.** A subquery is joined to all rows before the `CASE` chooses. One with arguments was given NULLs, but this one has none.

**Fix.** It gets an argument that says whether a row has reached it, and whatever may fail in it depends on that (`crates/sql/src/rewrite/unreached.rs`).

A subquery that is evaluated once for all its copies, as one with `LIMIT 1` or a sum of floats is, shares only its row. Its value is computed in the arm (`rewrite/shared.rs`).

**What is left.** The conditions, keys and aggregates' arguments of such a subquery still run, and so does its value if it has an `ORDER BY` or a `GROUP BY`. Making it correlated would mend that, but a `LIMIT 1` would then read its whole table.
A subquery that the planner cannot correlate runs too, and so does the condition of a join inside one. The known issues have them.

**Test.** `tests/slt/guarded_conditions.slt` and `tests/sql/test_differences.py`.

**Cost.** If what may fail is below the subquery's aggregate, the outer rows are read twice.
