# A large bigint got `22003` beside a decimal with 30 places

**How it showed.** A tester of the clients saw it in joins and in `IN`. `UNION`, `INTERSECT` and `EXCEPT` had it too.

**Cause.** Both become a decimal of 38 digits, which has too few before its point. Arrow words that overflow as a product's, so the statement was not [run again with more digits](decimals_run_out_of_digits.md). And that run widened no value that is sought in a subquery, and no arm of a set operation.

**Fix.** That overflow leads to the second run, in which those become plain numerics if their common decimal may be too short.

**Test.** The last eight queries of `tests/slt/wide_arithmetic.slt`.

**Cost.** Such a statement runs twice. The README's limits of a second run hold for it too.

**What failed.** Nothing.
