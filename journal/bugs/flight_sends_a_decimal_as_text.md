# Flight SQL sent as text a decimal that depends on a parameter

**How it showed.** `price / $1` came as text if the parameter was a decimal, and so did `price * $1` if that was NULL. It was a known issue. 0.2.0 has it too.

**Cause.** A decimal parameter was typed as a plain `NUMERIC`, whose results may have any scale.

**Fix.** A query's decimal parameter has the scale that it was sent with, as a constant in its place would.

**What failed.** Giving a scale to whatever the query takes for a numeric. That turned `price * $1` from a double into a decimal if the parameter was a double.

**Left.** A parameter that is text, or a NULL without a type, still gives text, as [the manual](../../docs/types.md#results-in-arrow) says of what is computed from a text.

**Test.** `tests/test_flight_parameters.py`.

**Cost.** Such a quotient is now rounded to 16 places, as any other is over Arrow.
