# `x % 1` was 0 for a decimal that cannot be NULL

**How it showed.** `DELETE ... WHERE tons % 1 = 0` deleted every row.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** A decimal `%` below 38 digits stayed DataFusion's operator, which its simplifier turns into 0 for all but floats.

**Fix.** A decimal `%` is always our own call.

**Test.** `tests/slt/conditions.slt`.

**Cost.** None.
