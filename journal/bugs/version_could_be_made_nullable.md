# The column of version_by could be made nullable

**How it showed.** `ALTER ... DROP NOT NULL` was allowed on it, and a row without a version could then be stored. An outside check of clients' records noted it.

**Cause.** `CREATE TABLE` makes the key and the version `NOT NULL`, but `ALTER` guarded only the key. A NULL is neither earlier nor later than a change, and no table made from a dump can hold it.

**Fix.** It gets `42P16`, as for a column of the key. A table that was altered so stays as it is.

**Test.** `test_a_version_cannot_be_made_nullable` in `test_changes.py`.

**Cost.** None.
