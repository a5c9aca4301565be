# A new grant opened an earlier definition

**How it showed.** A role without rights held a snapshot. An admin masked a view, dropped a column and truncated a table, and granted `SELECT` on them in the same commit. The role read what had been there before. A tester of logins and grants found it.

**Cause.** Under `REPEATABLE READ`, the newest grants were applied to the snapshot's definitions.

**Fix.** A table whose definition has changed since also needs the grants of the snapshot: to be read, described or listed.

**Test.** `test_a_new_grant_opens_no_earlier_definition` in `test_shared_by_roles.py`.

**Cost.** Such a transaction gets `42501` for the table until it ends, also after a harmless change.

**What failed.** Nothing.
