# In a snapshot, a view over a union showed revoked rows

**How it showed.** A view united a table with its permissions, and kept the groups that had both. After her permission was deleted, a role got the row again with `berth.as_of`. An outside test of the fix of g7 found it.

**Cause.** That fix took every `UNION` for harmless, though a later step can compare the rows of its arms.

**Fix.** A view also counts as joining if it groups a union, or applies a window, `DISTINCT ON`, `LIMIT` or `OFFSET` to one, also through `WITH` or another view (`binder/src/bind/permissions.rs`).

**Test.** `tests/test_views_in_snapshots.py`.

**Cost.** A role with a grant on such a view alone cannot read it in a snapshot.
