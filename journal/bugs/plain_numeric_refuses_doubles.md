# A plain `NUMERIC` refused ordinary doubles, and dropped an 18th place

**How it showed.** Once it was [strict](plain_numeric_stores_zero.md), 1/300 as psycopg2 or a CSV file has it was `22003`. `INSERT ... SELECT` silently rounded a
long constant, and the last place of a `DECIMAL(38,18)`, which plain columns had been. A declared `DECIMAL(38,17)` and `round(x, 17)` refused where they must round.

**Cause.** The strict type had 17 places, and 38 digits as most computed decimals do.

**Fix.** It is `DECIMAL(37,18)`. A number of at most 17 digits may be a double's, and is rounded if 12 of them stay. A selected decimal of under
38 digits has never been rounded, so it is checked as a written one is.

**Test.** `tests/sql/test_numerics.py`.

**Cost.** A new plain column refuses 1e19 and more, though it holds any bigint. Sums and products of one show all their places again. A longer number,
such as a quotient that PostgreSQL has exported, is still refused, and so is a written double under 1e-7 with digits past the 18th place.

**What failed.** A mark on the column would leave it 20 whole digits, but casts and parameters know only types.
