# Replacing a view checked no rights

**How it showed.** A role without `USAGE` read a table through a temporary view that it replaced, and one with no grant kept an owner
from dropping a column. A member of a `SUPERUSER` role, or of one named like an admin of `users.toml`, read anything by giving it a
view.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Only a new view's sources were checked. Giving a view away asked only for membership, and an admin's members are no admins.

**Fix.** `check_edit` checks the sources of a view whose query changes, and the statement needs `CREATE` on the schema. Only an admin
gives a view to an admin. No role acts for a name that is in the file, in default privileges either.

**Test.** The first three of `tests/test_shared_by_roles.py`.

**Cost.** None.
