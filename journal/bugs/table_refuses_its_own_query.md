# A table from `CREATE TABLE AS` refused the rows of its own query

**How it showed.** `INSERT INTO x` with the query that made `x` got `22003` for its quotients, once one row gave the statement a second run. A column from `coalesce(d, e)` refused 1.234, which PostgreSQL rounds to their declared type.

**Who found it.** A tester of [the fix that caused it](computed_column_rounds_later_writes.md).

**Cause.** Every computed decimal refused more places, though a quotient's are rounded already, and are 20 in a second run. And every choice among values counted as computed.

**Fix.** A column of 16 places or more rounds. `coalesce`, `CASE`, `greatest`, `least`, `nullif` and a scalar subquery keep a type that all their values declare (`sql/src/typing/declared.rs`).

**Test.** `test_a_table_takes_the_rows_of_its_own_query` and `test_a_choice_among_values_of_one_declared_type_keeps_it` in `tests/sql/test_numerics.py`.

**What failed.** At first `nullif(d, 0)` still refused, since the binder widens its type for the integer. A try for `VALUES` did nothing, and was taken out: a cast that was written looks like the binder's own there.

**Cost.** A write of 1e-19 into a column of quotients is 0 again: `test_a_column_of_quotients_rounds_no_later_write` is expected to fail.

**What is left.** A materialized view does not say which of its columns are keys, so all count as computed, as those of `VALUES` do: `test_a_table_from_a_view_or_from_values_rounds` is expected to fail.
