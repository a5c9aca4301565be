# ORDER BY (1) did not sort

**How it showed.** `ORDER BY (1) DESC` gave the rows in any order, and `DISTINCT ON ((1))` kept one row in all.

**Cause.** PostgreSQL's grammar drops the brackets, so the key is a position. DataFusion's binder took it for a constant.

**Fix.** The resolver drops them from a sort key that is a number.

**Test.** The last three cases of `tests/slt/names.slt`.

**Cost.** None.
