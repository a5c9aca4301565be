# A role could lock any table, and learn its columns by altering it

**How it showed.** A role with no grant got `42703` for a column that a table lacks and `42501` for one that it has. `LOCK` of that table succeeded, and the
commit's `40001` then told whether it had been written.

**Cause.** DDL was checked by the edits that it had made, after its own errors. `LOCK` was not checked at all.

**Fix.** `ALTER` first checks the owner. `LOCK` needs some privilege on the table, as Describe does.

**Test.** `tests/test_shared_by_roles.py`.

**Cost.** None. The errors of planning a query still tell of columns, which is a known issue.
