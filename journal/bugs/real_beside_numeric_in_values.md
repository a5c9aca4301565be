# `VALUES` made doubles of a `REAL` and a numeric

**How it showed.** `INSERT ... SELECT * FROM (VALUES (0.1::real), (0.1)) v` stored 0.100000001490116 in a `NUMERIC`. A tester of the clients saw it.

**Cause.** A column that had a float and a decimal always became a double. In PostgreSQL it is a real, as it [already was](real_beside_decimal.md) in a `CASE` or a `UNION`.

**Fix.** It is a real unless one of its cells is a double, and no cell goes through the decimal that the binder chose, where a large one got `22003` (`keep_floats` in `sql/src/typing/numbers/early_types.rs`).

**Test.** The queries of `VALUES` at the end of `tests/slt/number_kinds.slt`.

**Cost.** None.

**What failed.** Nothing.

**Left.** A root, a power or a logarithm of a numeric counted as a double there, [until later](chosen_real_widens_values.md).
