# A sum of nothing but -0 was 0

**How it showed.** `sum(f)` over -0 gave 0, and PostgreSQL's gives -0.

**Cause.** DataFusion's sums start from 0.

**Fix.** They start from -0, which changes no other sum. An average that the planner makes of a sum adds 0, since PostgreSQL's is 0.

**Test.** `tests/slt/distributed/negative_zeros.slt`.

**Cost.** None. Sums that a rollup already has stay 0.

**What is left.** `sum(DISTINCT f)` was [mended later](distinct_sum_of_negative_zeros.md).
