# A transaction that added a column got a false 40001

**How it showed.** In a table without a key, one transaction added a column and updated a row. Another updated a different row of that bucket first, and the first got `40001`. An outside check of clients' records found it.

**Cause.** Without a key, a tombstone is the whole row. Those of two definitions have other columns, or other digests, so any two counted as a conflict.

**Fix.** Each is looked up in the rows that the statement read, by its own columns. It is a conflict if both name one that was live (`name_one_row` in `storage/src/changes/check.rs`).

**Test.** `test_a_block_that_adds_a_column_without_a_key_conflicts_only_over_the_same_row` in `test_changes.py`.

**Cost.** One more lookup for each commit that came between, only in that case. During an upgrade, an earlier worker may still refuse.
