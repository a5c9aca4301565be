# A seal after DROP COLUMN forgot the column's default

**How it showed.** A column was added with `DEFAULT 7` and later dropped. After the next seal, a reader from before the drop found NULL
in the older rows. In a table without a key, deleted rows came back for good, if the drop fell between a seal's beginning and its build.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** A seal fills in older rows from the newest definition, and `drop_column` threw away what those rows have in the column.
Tombstones name whole rows, with the 7, and no longer found them.

**Fix.** The hidden column keeps that value. Also, a scan now refuses a segment whose type is wider than the one that the query knows.
It used to cut the values short.

**Test.** `test_altered_storage.py` has the old reader and the deletes. `a_stored_type_that_is_wider_than_the_scans_is_an_error` is in
`crates/storage/tests/scans`.

**Cost.** One comparison of pointers for each row group. A column that fcc8f3c dropped has lost its value already.
