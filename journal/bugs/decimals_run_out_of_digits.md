# A small quotient was 0, and a large power or multiple was refused

**How it showed.** `avg(n) / max(big)` was 0 for 1.1e-17. `power(2.0, max(n))` and `avg(big) * 100000` gave `22003` from 1e22 on.

**Cause.** These have 16 places in 38 digits. A type is chosen before any value is seen.

**Fix.** A quotient that would become zero is an error, as an overflow is. On either, the coordinator plans the statement again with
[plain numerics](plain_numeric_is_too_narrow.md) in its arithmetic and comparisons, and runs it within the same timeout. To a PostgreSQL client both types are `numeric`.

**Test.** `tests/slt/wide_arithmetic.slt`. It also has the average of bigints near 2^63 that cancel, which has been exact since [d6](d6_numbers_of_the_wrong_kind.md).

**Cost.** Such a statement runs twice, and is listed twice. If rows have been sent, or in a submitted plan ([at first](plans_run_out_of_digits.md)), the error stands, also where the quotient was 0 before.
A Flight SQL client was told of the narrower type.

**What failed.** No rule on types tells the rare quotient from the everyday one: any sum may be a large divisor. With 76 digits for all, every ratio would be slower, and
reach Arrow clients and new tables in another type. A quotient just over 1e-16 still has few digits, as docs/sql.md says.
Most products were [checked later](tiny_product_is_zero.md).
