# A column that was made from a quotient rounded later writes

**How it showed.** After `CREATE TABLE t AS SELECT a / b AS x ...`, 1e-19 was stored as 0, and 0.12345678901234567 lost its last digit, with no error.

**Who found it.** The developer of [the fix that left it](table_refuses_its_own_query.md). It was a known issue.

**Cause.** A computed decimal of 16 places or more kept that scale. It could not refuse more places, since its own query may give them.

**Fix.** Such a column, or an array of them, is a plain `NUMERIC`, as in PostgreSQL.

**Test.** `test_a_column_of_quotients_rounds_no_later_write` in `tests/sql/test_stored_values.py`. `test_a_quotient_may_be_a_version_or_a_key_beside_a_decimal` in `tests/sql/test_declared_types.py` is of the two exceptions below.

**Cost.** The column shows 2.5 where PostgreSQL shows 2.5000000000000000. It is slower to read, is a `decimal256` in Arrow, and is text in a backup. A cast to `DECIMAL(p,s)` in the query avoids all that. No format has changed.

**What failed.** A plain `NUMERIC` was tried for computed decimals of fewer places too, on a sum of prices, a sum of bigints and `0.0`. Of 204 statements, 21 writes came to give PostgreSQL's text, and 43 statements ceased to:
a total of 12.50 was shown as 12.5, as was all that is computed from it. That trades a clear error in some writes for other text in most reads, so these [still refuse more places](computed_column_rounds_later_writes.md).
To have both, each value needs [a scale of its own](products_under_the_last_place.md), or the first such write must rewrite the table.

**What is left.** A table's `version_by`, and a bucket key that is colocated with a decimal, are compared as they are stored. They stay decimals, and round.
