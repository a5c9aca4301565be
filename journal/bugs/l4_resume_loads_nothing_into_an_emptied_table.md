# RESUME skipped files that it needed, and loaded others twice (l4, l26, K10)

**How it showed.** After `DELETE FROM t` the load stored nothing, and after a first file with no rows it was refused (l4). Merged files were loaded again from a wider place or a glob (l26), and so were files behind a link (K10). An outside test of the lake found the first two at c10d57bf.

**Cause.** The catalog's count of rows includes deleted ones. Places and files were compared as text.

**Fix.** The load asks the table for a live row, and the list marks parts that had none. Addresses are compared without doubled slashes or links to folders, and a listed file must be there if the present place would list it. A link to one loaded file is refused, since some stores link equal files to one copy.

**Test.** `tests/test_repeated_loads.py`.

**Cost.** One small query for each run. A list that was made by hand needs its `loaded_at` column.
