# A role's uncommitted table took another's place in that one's views

**How it showed.** A role began to create a table, and an admin then committed one of that name with a view. The view read the role's table, and so showed it rows that it was to hide. The role's `DROP ... CASCADE` dropped the view. In the same way a lasting view came to stand on a temporary table, which spoiled backups and later stopped all DDL. A tester of logins and grants found these.

**Cause.** A transaction's own table hides a later one of its name, and views find their tables by name.

**Fix.** Where that one has views, the transaction's statements get `40001` (`Snapshot::check_not_read`). And a table of `IF NOT EXISTS` does not give way to its rival if the transaction has made a view of it.

**Test.** `test_an_uncommitted_table_takes_no_others_place_in_a_view` and the two after it, in `test_shared_by_roles.py`.

**Cost.** Of two migrations that race to make a table `IF NOT EXISTS` with a view, the second can fail, and must be run again.

**What failed.** Nothing.
