# A product under 1e-38 was 0, and such a quotient an error even inside `round`

**How it showed.** `(1.0 / big) * (1.0 / big)` was 0 for 1e-22, and the square of a plain 1e-20 was 0, with no error. `round(sum(v * v * v / 1000), 2)` got `22003`, where fcc8f3c answered.

**How it was found.** In the work on the [plain `NUMERIC`](plain_numeric_is_too_narrow.md). Both were known issues.

**Cause.** Whether a result could become zero went by the operation and its operands' types. Whether that matters goes by what reads it.

**Fix.** Every product and quotient fails rather than become zero, so one of two quotients is [run again](decimals_run_out_of_digits.md) with 38 places. `rules/underflow.rs` then follows
the plan from its result down, and lets those be zero that are only terms of a sum, are rounded, or are compared with a constant other than zero. For a decimal directly inside `round`, `trunc` or a cast,
the executor drops the error itself, so that no second run is needed and no plan changes.

**Test.** `test_no_product_is_zero`, the two tests after it, `test_a_tiny_value_that_is_rounded_needs_no_second_run` and `test_a_quotient_below_the_last_place_is_rounded`, in `tests/sql/test_numerics.py`.

**Cost.** A value under 1e-38 that a query shows, divides by or compares with zero gets `22003`, where it was 0. That includes the square of a quotient's rounding error. A product of two quotients
under 1e-20 runs twice, or gets `22003` after the first rows of a large result. Plans with plain numerics may call two new functions, which only this build's workers have.

**What is left.** A sum of nothing but such terms is 0. [A large factor](tiny_product_beside_a_large_factor.md) came later. No type here holds 1e-40, and an error would fail everyday sums of squares.
`test_a_sum_of_nothing_but_tiny_products_is_not_zero` is expected to fail. A statement that has sent rows is still not run again: the second run's quotients have more places, and its rows come in another order.

Two more ways were weighed against PostgreSQL, and not built. An error only where such a sum comes to 0 would fail the squared errors of an exact fit: `sum((v / 3 * 3 - v) * (v / 3 * 3 - v))` of two ones is 2e-40 there.
Counting each such term as 1e-38 would keep the sum over zero, but put false digits at the end of every other sum. And `SET score = score * 0.2` could only store 0 in the end, which trades an error for a lost value.

A plain `NUMERIC` still shows 2.50 as 2.5, and no safe way was found to mend that. Keys, bucket hashes, indexes and equality all go by the stored text, so one number must have one text.
A scale beside each value would need a second column in every format, and would have to pass through each of DataFusion's operators, which know one scale for a column.
