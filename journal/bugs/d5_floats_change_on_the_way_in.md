# One double in ten changed when it was written as a number

**How it showed.** `WHERE f = 0.059115343500130396` missed the row that Berth had printed so, and `UPDATE` stored the neighbouring
double. So did a parameter over HTTP. `ARRAY[1.5, 2.5]` went into an `INT[]` as `{1,2}`.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** A literal is a decimal, and Arrow rounds twice on the way to a float. The HTTP API printed a parsed double again. Casts
of arrays were left to Arrow, which cuts fractions off.

**Fix.** `cast_number` divides where that is exact, and else goes through the digits. It casts the items of arrays too. The HTTP
API passes a number on as it is written. A decimal that is loaded into a float column, from Parquet or Arrow, goes through its digits too.

**Test.** `tests/slt/number_casts.slt`, and `test_a_number_as_a_parameter_keeps_all_its_digits` in `tests/clients/test_http.py`.
For a load, `tests/test_load_fidelity.py`.

**Cost.** A decimal of over 15 significant digits, as a quotient is, is printed and parsed on its way to a float.
