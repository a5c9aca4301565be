# `DROP TABLE` succeeded, and left a table of that name

**How it showed.** An outside test of transactions swapped a copy in while the drop was open. 0.2.0 does the same.

**Cause.** To drop a table that is gone already is no error, so that two drops may race. Nothing looked at its name.

**Fix.** The commit gets `40001` if another table has that name. One that gives the name to a table of its own gets `42P07`, as before.

**Test.** `tests/test_ddl_conflicts.py`.

**Cost.** None.

**An older test changed.** `test_a_transaction_drops_no_table_that_took_the_name_meanwhile` let that commit succeed. It now requires `40001`, and still that the new table stays.
