# Six rare values differed from PostgreSQL's

**How it showed.** 1e70 went into a `REAL` as Infinity. `to_timestamp` took `15:00 AM` for 03:00, and a missing year for 1 AD.
`to_char` had the wrong ISO year and century BC. `format('%L', true)` was `'true'`, and the sign of NaN was NaN.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Arrow's cast and DataFusion's `signum` have other rules, and our templates lacked these cases.

**Fix.** Each follows PostgreSQL 15. A double that would become an infinite or a zero `REAL` is `22003`.

**Test.** `tests/slt/number_casts.slt`.

**Cost.** None.
