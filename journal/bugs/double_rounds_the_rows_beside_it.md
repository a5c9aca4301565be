# A double in one row of an `INSERT` rounded the numerics of the other rows

**How it showed.** `INSERT INTO t VALUES ($1), ($2)` into a plain `NUMERIC`, with 0.1 as a `float8` and 4611686018427387909, stored 4611686018427388000.

**Cause.** A parameter's cast to a decimal is labelled, so that it is not taken for one that the binder adds, after which the whole column of `VALUES` is made a float.
The [wider plain numeric](plain_numeric_is_too_narrow.md) has another type's name, and got no label.

**Fix.** It gets one.

**Test.** `test_a_double_in_one_row_does_not_round_the_others`, in `tests/sql/test_numerics.py`.

**Cost.** None.
