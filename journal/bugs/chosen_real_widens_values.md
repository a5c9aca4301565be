# A choice among `REAL`s, or a root beside one, made doubles in `VALUES`

**How it showed.** `VALUES (abs(0.1::real)), (0.2)` gave 0.10000000149011612, and so did `VALUES (0.1::real), (sqrt(2.0))`. `VALUES (coalesce(0.1::real, 0.5)), (0.2)` got `22P02` or `XX000`.

**Who found it.** The first two were known issues. Their developer found the third, by comparing 896 lists with PostgreSQL.

**Cause.** [Every computed float counted as a double](computed_real_narrows_values.md). The column's type was also fixed while the binder still took a root of a numeric for a double, and that `coalesce` for a decimal.

**Fix.** `abs`, a choice and arithmetic are asked for their operands (`is_double` in `sql/src/typing/numbers/early_types.rs`). A choice gets its final type first, and a column with a root, a power or a logarithm gets its own once theirs is known.

**Test.** The last three queries of `tests/slt/number_kinds.slt`.

**Cost.** None.

**What failed.** At first a `date_part` and `nullif(0.5, 0.1::real)`, which are doubles, left a column with a root a real.

**What is left.** The column is still a double if such a root is inside another expression, or an integer, a NULL or a quoted constant is there too: the binder's cast of a constant looks like one that was written.
So it is beside `exp` of a numeric, which is a double here. `test_a_real_beside_a_root_and_an_integer` is expected to fail.
