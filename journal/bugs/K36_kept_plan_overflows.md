# A kept plan overflowed on floats that a join drops

**How it showed.** A sum of floats over a join got `22003` once values near 1e308 had arrived, in rows that joined nothing. It was a known issue of 0.2.0.

**Cause.** The planner sums floats before a join only if the table's statistics show none above 1e30. A kept plan outlived that premise.

**Fix.** A kept plan is made again when a float column of its tables crosses that bound (`crates/coordinator/src/plans.rs`).

Statistics lack the rows of the query's own transaction, so the ranges of floats in tables that it has written count as unknown (`crates/planner/src/options.rs`).
Never summing floats early would have cost every star join over floats its early aggregate.

**Test.** `tests/sql/test_rewrites.py`.

**Cost.** Each use of a kept plan looks at its tables' float columns.
