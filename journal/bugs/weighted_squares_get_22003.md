# A weighted sum of squares through a CTE got `22003`

**How it showed.** `sum(w * sq)` failed, where a CTE made `sq` as `e * e` and one row's `e` was only a quotient's rounding error.

**Who found it.** A tester of [the fix that caused it](tiny_product_beside_a_large_factor.md).

**Cause.** That fix let a factor from a subquery or a function be zero only beside small constants, and a weight is a column.

**Fix.** That part is undone. Such a factor may be zero unless the constants beside it come to over 1e12. A check of the other factors at run time was not built: it would fail a true zero times a large number.

**Test.** `test_a_tiny_product_from_elsewhere_may_be_weighted` in `tests/sql/test_numerics.py`.

**Cost.** Such a product is 0 again beside a column of large numbers, which is off by at most 1e-38 times those. `test_a_large_column_makes_up_for_a_tiny_product_from_elsewhere` is expected to fail.
Its case, and one like it, stood in `test_a_large_factor_makes_up_for_a_tiny_product`, where a constant has taken the column's place.

**What failed.** At first a divisor counted as a weight too. A tester of this fix got 0 for `x / sum(x) OVER ()`, where all were tiny. A division by anything but a constant now gets `22003` again
(`test_a_small_divisor_makes_up_for_a_tiny_product_from_elsewhere`), and so does `sum(sq / w)`, which has become a test that is expected to fail.
