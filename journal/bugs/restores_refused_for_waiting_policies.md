# Two more sound restores were refused for a policy's sake

**How it showed.** A backup with a policy that waited for its column could not be restored, and a table from a snapshot had no former names. An outside test of the fix to restored policies found it.

**Cause.** Each path had a check of its own.

**Fix.** One test of waiting serves all sources, and a restore from a snapshot hands the names on.

**Test.** `tests/test_restored_rights.py`.

**Cost.** None.
