# A set in the select list was expanded before `DISTINCT ON` and `ORDER BY`

**How it showed.** `SELECT DISTINCT ON (author) author, unnest(tags)` gave 2 rows for 7, and a `LIMIT` took other items.
An outside comparison with PostgreSQL found it at c10d57bf.

**Cause.** Sets were always expanded first.

**Fix.** Unless a set is a key, the rows are chosen and numbered first. The result is sorted by that number and by each item's place. Sorting by the query's keys and the place would mix the items of rows that tie.

**Test.** `tests/slt/distributed/item_order.slt`, under every override.

**Cost.** One more window, and a sort of the items. That was not timed.
