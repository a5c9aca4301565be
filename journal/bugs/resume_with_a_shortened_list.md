# RESUME doubled files that had left its list

**How it showed.** A table and its list were emptied and loaded anew. After a restore to before that, the next run doubled every file. An outside test of the lineage found it.

**Cause.** The table held those files by parts that the list no longer had.

**Fix.** If parts are undone and the table holds more parts than are listed, the load is refused.

**What else was weighed,** to spare a list whose old files were archived. A file that is newer than the snapshot may be a mended one, whose old rows the table has again.
That no rows were removed meanwhile would prove it, but a removal is the usual reason for a restore. Only the names of the unlisted parts' files would tell, and the user has deleted those.

**Test.** `tests/test_loads_and_restores.py`.

**Cost.** After a restore that undoes a part, a table with two lists, or one whose old files have left its list, is refused too. That is a known issue, and better than doubled rows.
