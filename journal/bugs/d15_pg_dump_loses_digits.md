# pg_dump lost the scale of an array of decimals

**How it showed.** A `DECIMAL(20,15)[]` was dumped as `numeric[]`, and restored with 10 places.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** `type_modifier` had no arm for arrays.

**Fix.** An array has its items' modifier, in the catalog and in a result's description.

**Test.** `test_an_array_of_decimals_is_dumped_with_its_scale` in `tests/tools/test_pg_dump.py`.

**Cost.** None.
