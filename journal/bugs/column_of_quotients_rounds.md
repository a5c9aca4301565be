# A column that is made from a quotient rounds later writes

**How it showed.** After `CREATE TABLE t AS SELECT a / b AS x ...`, 1e-19 was stored as 0, and 0.12345678901234567 lost its last digit, with no error. The developer of [the fix that left it](table_refuses_its_own_query.md) found it.

**Cause.** A computed decimal of 16 places or more keeps that scale. It cannot refuse more places, since its own query may give them.

**Fix.** Such a column is a plain `NUMERIC`, now that [each value has its scale](../numeric.md).

**Test.** `test_a_column_of_quotients_rounds_no_later_write` in `tests/sql/test_numerics.py`.

**Cost.** It is stored as text.

**What failed.** Such a column was made a plain `NUMERIC`, as in PostgreSQL, and that was undone. Of 204 statements, 34 came to give PostgreSQL's text and 41 ceased to:
every average in such a table showed 2.5 for 2.5000000000000000. It was also much slower to read, a `decimal256` in Arrow, and text in a backup. That harmed everyday tables for the sake of a 17th place.
For computed decimals of fewer places, such as a sum of prices, 21 writes were mended and 43 statements broken, so those [still refuse more places](computed_column_rounds_later_writes.md).
To have both, each value needs [a scale of its own](products_under_the_last_place.md), or the first such write must rewrite the table.
