# `TRUNCATE` after `UNDROP` removed rows that its transaction had not seen

**How it showed.** An outside test of transactions copied a table. Another session added a row and dropped it. The first brought it back and truncated it, with no `40001`. 0.2.0 does the same.

**Cause.** The lock that a read implies was taken, and checked, only for tables that others can see.

**Fix.** A table that the transaction brings back gets such a premise too, which is checked in the recycle bin. It also holds for a drop, a rename and a dropped column.

**Test.** `tests/test_ddl_conflicts.py`.

**Cost.** None.
