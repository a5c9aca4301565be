# A Substrait plan read dropped columns, and found views empty

**How it showed.** A role with `SELECT` on a table read the values of a column that had been dropped, by the name
`........pg.dropped.2........`. A read of a plain view gave no rows, and no error.

**Cause.** It is the resolver that hides dropped columns and puts a view's query in its place, and Substrait does not pass it.

**Fix.** Substrait's consumer is told of the visible columns only. A plain view is refused with `0A000`: a fragment in SQL can read it.

**Test.** `test_a_read_names_no_dropped_column_and_no_plain_view` in `tests/plans/test_substrait.py`.

**Cost.** None.
