# A prepared `INSERT ... RETURNING` was told no scale

**How it showed.** A `DECIMAL(10,2)` column that `INSERT ... VALUES` returned was described with no precision or scale, though [an earlier fix](changed_result_after_the_commit.md) says otherwise.

**Who found it.** It was a known gap of that fix.

**Cause.** The returned value was followed back to `VALUES`, whose decimals count as computed.

**Fix.** `RETURNING` reads each decimal through a cast to its column's type.

**Test.** `test_a_prepared_insert_is_told_the_scales_of_its_table` in `tests/sql/test_declared_types.py`.

**Cost.** None: the cast changes no value.
