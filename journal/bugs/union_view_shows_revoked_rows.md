# A union view shows revoked rows in a snapshot

**How it showed.** A view checked a table of permissions by `UNION ALL` and `GROUP BY`. With `berth.as_of`, a role read a row whose permission had been deleted.
It was found by an outside test of the fixes. 0.2.0 does so too.

**Cause,** read but not confirmed. `has_join` in the binder exempts every `UNION`, even one below an aggregate or a window.

**Fix.** None yet.

**Test.** `tests/test_similar_names_and_old_rights.py`, marked `known_bug`.
