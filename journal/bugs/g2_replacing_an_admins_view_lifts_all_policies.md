# A member of an admin role lifted all policies by replacing its view

**How it showed.** `CREATE OR REPLACE VIEW` of a view that a `SUPERUSER` role owned gave that role's member every row.
An outside test of rights found it at c10d57bf.

**Cause.** Members own what their group does, but are no admins. The view kept its owner, and so read with an admin's rights.

**Fix.** `check_edit` lets only an admin change the query of an admin's view. The same test makes that view opaque to the member.

**Elsewhere.** A member can also write a policy on an admin's table, but its subqueries run with their reader's rights.

**Test.** `tests/test_opaque_views.py`.

**Cost.** None.
