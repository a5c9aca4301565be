# A cursor `WITH HOLD` ended as if it were whole after it had failed

**How it showed.** After a `FETCH` got `58000` or `22012`, the next had no rows and no error. After one that timed out, the next went on
behind the rows that it had taken.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** A held cursor outlived the error, and `Rows` took the end of a stream that had failed for the end of its rows.

**Fix.** `Rows` keeps its error. The connection fails the cursor of any `FETCH` or `MOVE` that ends in an error.

**Test.** In `tests/clients/test_outcomes.py`, `test_a_held_cursor_that_has_failed_does_not_end_as_if_whole`.

**Cost.** Such a cursor must be declared again, as in PostgreSQL.
