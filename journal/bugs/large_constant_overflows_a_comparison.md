# A comparison with a large constant was an error

**How it showed.** `WHERE x < 1e25` failed with `22003` on a plain `NUMERIC` column, once that had 18 places. With more places or
a larger constant it always had.

**Cause.** Both sides are cast to 38 digits at the greater scale, which the constant does not fit.

**Fix.** After coercion such a constant becomes the first number beyond those digits (`rules/large_constants.rs`), which compares
with every value of the other side as it would. So do the bounds of `BETWEEN` and the items of `IN`. It stays a constant, so rows
are still skipped by it.

**Test.** The end of `tests/slt/number_casts.slt`.

**Cost.** `EXPLAIN` prints that number without its last digit. A column's value that does not fit the other side's scale is still
`22003`, as is such a constant in `least` or `CASE`.
