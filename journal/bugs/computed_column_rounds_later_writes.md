# A column that was made from a `sum` rounded later writes

**How it showed.** After `CREATE TABLE t AS SELECT sum(big) AS x ...`, `SET x = 0.4` stored 0. A column from `0.0` stored 0.04 as 0.0, and refused 5.

**Who found it.** A tester of the clients.

**Cause.** The column had the type that the query computed in, and rounded as if somebody had declared that. PostgreSQL makes a plain `NUMERIC`.

**Fix.** Such a column, or an array of them, has the modifier `Unrounded`: a value with more places gets `22003`, however it is written. It has at least 11 digits before its point.
A plain `NUMERIC` would take every write, but would change every read of a table of totals: it shows 2.50 as 2.5, is many times slower, and is a `decimal256` in Arrow.

**Test.** `test_a_computed_column_rounds_no_later_write` in `tests/sql/test_numerics.py`.

**Cost.** `SET total = total * 1.05` now needs a `round`. Values pass through a plain `NUMERIC` on their way into such a column, which is slower. The modifier is new in the catalog and in backups, and needs feature version 5.

**What is left.** PostgreSQL takes those writes: `test_a_computed_column_takes_any_places_later` is expected to fail. A column that was made before `FINISH UPGRADE`, or copied by `pg_dump`, is a declared decimal, and rounds.
