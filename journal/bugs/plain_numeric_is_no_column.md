# A plain `NUMERIC` was refused where other columns may stand

**How it showed.** Once it was [stored as text](plain_numeric_is_too_narrow.md), `count(DISTINCT (v, w))` and `ORDER BY (v, w)` got `0A000`, as did a subquery that refers to `v` after `GROUP BY v`.
After `FINISH UPGRADE`, a table with such a key could not be colocated with one that the same statement had made before. `many || 1.5` and `array_append` had always been refused for decimals of two types.

**Cause.** The name of such a column is replaced by a call that reads its text, and the binder wants a name in those places. Text and decimals are hashed differently.
DataFusion casts no array of decimals to another.

**Fix.** Such a tuple becomes `row(...)`. Beside a subquery, the stored text is a group key too, also that of a `UUID`, a `TIME` or a `BYTEA`. A bucket key that joins a group of `DECIMAL(37,18)` gets that type.
An array and the number that is added to it get a common type.

**Test.** `tests/slt/distributed/numerics_in_any_place.slt`, and `tests/sql/test_numerics.py`.

**Cost.** Such a grouping has one more key.

**What failed.** Nothing else was tried.
