# A restore is refused after a column that a policy reads has changed

**How it showed.** `RESTORE TABLE` got `2BP01` when that column, in another table, was renamed before the backup or widened after it.
It was found by an outside test of the fixes. 0.2.0 restores both.

**Cause,** read but not confirmed. `check_new_links` wants the name that the column had when the policy was made, and a backup has no `former_names`. `check_source` refuses a changed type.

**Fix.** None yet.

**Test.** `tests/test_similar_names_and_old_rights.py`, marked `known_bug`.
