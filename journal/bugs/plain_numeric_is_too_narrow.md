# A plain `NUMERIC` refused everyday numbers

**How it showed.** As a [strict `DECIMAL(37,18)`](plain_numeric_refuses_doubles.md) it refused 1e19 and more, so many a `uint64`, and a driver's decimal of 20 places.
It rounded computed values to 18 places. A float of 1e20 could not be cast to it.

**Cause.** 28 digits before the point and 20 after it do not fit in 38, whichever scale is chosen.

**Fix.** It is a type of its own, `Decimal256(76, 38)`, which holds every value of every other exact type. So whatever meets it becomes it, and nothing is rounded on
the way. It is stored as its shortest text, as a `UUID` is, so segments, keys and bucket hashes have their old formats. Equality is tested on that text. A float or a text that is cast
to `NUMERIC` has the type too, and so has a constant or a parameter of over 38 digits. A quotient has PostgreSQL's places, and at least 16. Rollups keep its sums as text.

**Test.** `tests/slt/distributed/plain_numerics.slt`, and `tests/sql/test_numerics.py`.

**Cost.** Such a column needs feature version 5. Before `FINISH UPGRADE`, and as `version_by`, it is made as the last build made it. Existing columns keep their types.
A query reads the text of each value, and a range skips no rows. With the SQL crate unoptimised, on a busy host, a sum of 2 million took 0.87 s for 0.06.
Flight SQL gives a `decimal256`, which some clients cannot read. 2.50 is shown as 2.5, where it was 2.5000000000.

**What failed.** A mark in `Column.modifier` would give a `DECIMAL(38,18)` one digit more, enough for a `uint64` and for neither of the others. A scale that follows
the values would make each write a change of the catalog. A scale for each value, which would keep 2.50, needs a type that DataFusion cannot compare or add.
