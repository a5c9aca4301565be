# A `REAL` beside a decimal became a double

**How it showed.** `r IN (0.1, 0.2)` found no row with 0.1, and `greatest(r, 0.05)` and `coalesce(r, 0.5)` printed it as 0.10000000149011612.
A real of 16777216 was equal to the integer 16777217.

**Cause.** Every float beside a decimal was widened, as only an operator's operands are in PostgreSQL. Beside an integer none was.

**Fix.** Where values take one type, that is `REAL`: in `CASE`, `coalesce`, `greatest`, `least`, an array and a list of several constants.
A comparison with an integer that a real may not hold is of doubles.

**Test.** `tests/slt/large_statistics.slt`.

**Cost.** Such a comparison skips no files by the real.
