# `CREATE TABLE AS` gave `22003` before `42501`

**How it showed.** A role that may not create the table was told of an overflow in the query's rows.

**Who found it.** A tester of regressions.

**Cause.** The query runs first, since its columns define the table.

**Fix.** Before an error in a value is reported, the right is checked.

**Test.** `test_the_right_to_create_comes_before_a_value_of_the_query` in `tests/sql/test_stored_values.py`.

**Cost.** None.
