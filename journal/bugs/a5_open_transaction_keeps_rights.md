# An open transaction kept rights that had been taken away

**How it showed.** After `BEGIN; ALTER ROLE eve SUPERUSER`, demoting eve did not stop her reads, and her `COMMIT` undid it. A
dropped role's open transaction set the password of a new role of its name. Schemas and grants did likewise.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** An edit was checked once, named roles and schemas without their ids, and was laid over the newest grants before each
later check.

**Fix.** Each statement's edits have [premises](t1_ddl_loses_concurrent_writes.md): the ids of the roles and schemas that they
name, and the rights that their author had, in committed versions. Those are checked before every later statement and at the
commit. No transaction of a dropped role commits.

**Test.** `tests/test_ddl_conflicts.py`: `test_an_open_transaction_keeps_no_right_that_was_taken_away`, and the three after it;
`tests/test_ddl_model.py`.

**Cost.** One more read of the catalog for each statement of a role's transaction that has DDL. Losing any group, or any privilege
on what it edits, fails such a transaction with `40001`, even if that was not the one it needed.
