# `sqrt` of a `REAL` narrowed its column of `VALUES`

**How it showed.** `VALUES (sqrt(4::real)), (1234567.891)` gave 1234567.9.

**Who found it.** A tester of [the fix that caused it](real_beside_numeric_in_values.md).

**Cause.** The binder takes most functions of a real for reals, where PostgreSQL has doubles. The column then became a real.

**Fix.** A float that is computed makes a double of a column that has a numeric too, as it did before.

**Test.** The query with `sqrt(4::real)` in `tests/slt/number_kinds.slt`.

**Cost.** The column was also a double beside `abs` of a real, or a sum of two, [until later](chosen_real_widens_values.md).
