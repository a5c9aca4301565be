# Windows by an interval were refused, and so were some queries that d8 and d13 had changed

**How it showed.** `rank() OVER (ORDER BY ended - began)` was `0A000`, as was any window by an interval, a time of day, a `bytea` or a row. After d13, so was `sum(DISTINCT ...)`
of a view's difference. After d8, `date_trunc('month', day) = ANY($1::date[])` failed, as did a cast of such months to `date[]` outside UTC. `price = ANY($1)` and
`extract(...) * '0.5'` failed before and after.

**Cause.** A window's default frame is a `RANGE`, which DataFusion has for few types. Equal intervals may be spelt differently, which `DISTINCT` would miss. `array_has` finds no common type
for decimals, or for dates and instants, and nothing took an array's items to another zone.

**Fix.** Such a `RANGE` becomes `GROUPS`, or goes by microseconds if it has an offset (`measure_range`). `sum` and `avg` check that each value is spelt as a difference is (`as_difference`).
An array and what is sought in it are cast to one type, with `items_at_zone` where that needs the session's zone.

**Test.** `tests/slt/interval_windows.slt`, and `tests/sql/test_declared_types.py`.

**Cost.** Workers of earlier builds do not know the two new functions, so those queries still fail on them.

**Open.** The binder asks for the type of `x = ANY($1)` in a select list and under `NOT`, before any cast can be added, so decimals are still refused there.
