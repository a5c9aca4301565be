# A view that was read twice computed what nobody reads

**How it showed.** `rates a JOIN rates b USING (depot) WHERE a.day = 1 AND b.day = 2` scanned the whole table, and failed with `22012` for a day that it leaves out.
So did a query that never named the column with the division. It came with the fix of [x7](x7_view_of_float_sums_loses_its_maximum.md).

**Cause.** A shared view was optimised by itself, with all its rows and columns.

**Fix.** Once its readers are optimised, `rewrite/shared_views.rs` gives it the columns that any use wants. If every use compares some column with constants, it also
gets the OR of those conditions. It is then optimised again.

**Test.** `tests/sql/test_evaluated_once.py`.

**Cost.** Other conditions, such as those of a join or with a function, still stay outside. So does every condition if one use has none on that column.
