# A table from `NULL::numeric` rounded later writes

**How it showed.** After `CREATE TABLE t AS SELECT NULL::numeric AS x`, 1.2e-11 was stored as 0. So is 0.4 in a column that was made from a `sum` of bigints.

**Who found it.** A tester of the clients.

**Cause.** A new column had the type that the query computes in, and a decimal of 10 places stands for that cast.

**Fix.** An output that is such a cast makes a plain `NUMERIC` column.

**Test.** `test_a_cast_to_a_plain_numeric_makes_such_a_column` in `tests/sql/test_numerics.py`.

**Cost.** Such a column is slower to read. Before `FINISH UPGRADE` it is made as it was.

[Other computed decimals](computed_column_rounds_later_writes.md) came later.
