# After a restore, a policy could read another column

**How it showed.** A later statement of the restore's transaction put another table in place, or a policy had vouched for names that it does not read. An outside test of the fix to restored policies found it.

**Cause.** The catalog left the check to the restore, which had skipped it. And former names were taken from all the columns that a policy had seen.

**Fix.** The catalog checks a table that changes after the restore, and only columns that are read give former names.

**Test.** `tests/test_restored_rights.py`.

**Cost.** None.
