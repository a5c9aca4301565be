# A view took up rollups that held another default

**How it showed.** After a table was made anew with another default for an added column, `sum(fee)` was 5,000 for 500,000, also in
queries that did not name the view.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** A recipe read old rows by the view's own copy of the table, a rollup's name left that out, and every view was built for
every table of its name, drafts and recycled ones too.

**Fix.** A view is compiled for its fact table as it is now, and a rollup's id covers the definitions of the columns that it
reads. Only committed views are built, on the visible table. A view can no longer come to stand on a column of another type that
is stored as text, which is checked before a commit and not when the log is replayed.

**Test.** `tests/test_views_harm_nobody.py`: `test_rollups_hold_the_default_that_the_table_has_now`, and the next.

**Cost.** The rollups of earlier builds are made again. A view gets none until its transaction commits.
