# A decimal that was altered to `NUMERIC` rounded its values

**How it showed.** After `ALTER ... TYPE NUMERIC` of a `DECIMAL(20,18)`, a quotient lost all but 18 places, with no error. It was a known issue of 0.2.0.

**Cause.** `ALTER` rewrites no rows, so the column becomes a `DECIMAL(37,18)`. Nothing told that from a declared one, which must round.

**Fix.** The column is marked as unrounded, and refuses such a value with `22003`. So does a plain `NUMERIC` as `version_by`, or colocated with such a decimal.

**What is left.** PostgreSQL stores the value. That takes an `ALTER` that rewrites rows, which Berth has for no type: a change of layout copies rows, markers and
overtaken writes in their stored form. Columns that an earlier release altered have no mark.

**Test.** `tests/sql/test_open_values.py`.

**Cost.** Writes that were rounded now fail. So does the `ALTER`, if the default has more places. Earlier releases know the mark.
