# A `REAL` beside a decimal became a double

**How it showed.** `r IN (0.1, 0.2)` found no row with 0.1, and `greatest(r, 0.05)` and `coalesce(r, 0.5)` printed it as 0.10000000149011612.

**Cause.** Every float beside a decimal was widened, as only an operator's operands are in PostgreSQL.

**Fix.** Where values take one type, that is `REAL`: in `CASE`, `coalesce`, `greatest`, `least`, an array and a list of several constants.

**Test.** `tests/slt/large_statistics.slt`.

**Cost.** None.
