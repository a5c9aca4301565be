# `has_table_privilege` answered for the caller, whichever role it named

**How it showed.** An admin asked `has_table_privilege('ann', 't', 'delete')` of a role without a grant, and got true. So it was for schemas, columns and the database, and for a role that does not exist.

**Who found it.** A tester who checked the documents as a new user.

**Cause.** The functions were given the caller's rights alone, and passed over the role.

**Fix.** A query that calls one is given the roles and grants, without passwords, and asks the catalog's own rules. An unknown role gets `42704`. A table that the caller may not see is like one that does not exist, so it learns no more than from `system.grants`.

**Test.** `test_the_privileges_of_a_named_role_are_its_own` in `tests/test_roles.py`.

**Cost.** Such a query reads the newest catalog, so it needs etcd. Other queries on the catalog no longer compute the caller's rights.

**A later miss.** A tester of this fix got `42P01` for `pg_class`, which is not listed among the tables. All roles now have `SELECT` on such names.
