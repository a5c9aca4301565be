# UNDROP and PURGE did not see their transaction's drops

**How it showed.** `BEGIN; DROP TABLE t; UNDROP TABLE t; COMMIT` swapped in an older `t`, and `DROP TABLE t; PURGE TABLE t` kept
the newest. A write after `UNDROP` ended in `XX000`.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** `as_edited` passed over `Edit::Recycle`. And a commit adds its rows before its edits, when the table is still in the
bin.

**Fix.** `as_edited` fills the bin as the commit will. Changing rows of a table that was in the bin before the transaction is
refused with `0A000`.

**Test.** `tests/test_ddl_conflicts.py`: `test_undrop_and_purge_see_the_drops_of_their_transaction`.

**Cost.** Such a write takes a transaction of its own.
