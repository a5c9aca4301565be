# A view's error showed values that the role could not read

**How it showed.** `system.views.error` quoted any chosen value of a recycled table, or of one on which SELECT was revoked. A role
with INSERT on a table saw everybody's views of it, and `EXPLAIN` printed their filters.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Views were built for every table of a name, and `system.views` was filtered by any privilege on the fact table.

**Fix.** A view is built only on its own table, and a worker says which table its error is about. A role sees the views that it
has a privilege on, in `system.views` and in `EXPLAIN`, and an error only if it may read all of that view's tables now. The error
of an earlier build's worker is not quoted.

**Test.** `tests/test_views_harm_nobody.py`: `test_the_error_of_a_view_is_shown_only_to_those_who_may_read_its_tables`.

**Cost.** `ViewStatus` gains a field, which an earlier build passes over. `EXPLAIN` no longer says why a view that the role cannot
see was not used.
