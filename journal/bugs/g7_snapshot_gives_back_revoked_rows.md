# A snapshot gave back rows whose permission was deleted

**How it showed.** A view joined a table of permissions. After a role's row there was deleted, it set `berth.as_of` to an automatic snapshot, and read the rows again.
It was a known limit, and an outside test showed it at c10d57bf.

**Cause.** Grants and policies are today's in a snapshot, but a table of permissions is only data.

**Fix.** As with a policy that reads other tables, an opaque view with a join, a subquery, `INTERSECT` or `EXCEPT` is refused in a snapshot. Refusing only views that ask for `current_user` would have missed `dept NOT IN (TABLE closed)`.

**Test.** `tests/test_opaque_views.py`.

**Cost.** Berth cannot tell a dimension from a table of permissions. A role with a grant only on a star's view cannot read that in a snapshot.
