# A dump failed beside a new role, and gave objects to the wrong one beside a dropped role

**How it showed.** pg_dump reads the roles first and the owners later. If a role was made meanwhile and owned something, the dump failed. If one was dropped, the later roles' numbers moved up,
and their schemas and tables were listed with a neighbour as owner.

**Cause.** `pg_catalog` always showed the newest version, also under `REPEATABLE READ`.

**Fix.** It shows the transaction's version, as in PostgreSQL, and a query of it pins that version if it comes first. The newest grants still decide which tables are listed.

**Test.** `test_a_dumps_transaction_sees_one_version_of_roles_and_owners` and the one after it, in `tests/test_roles_and_operators.py`.

**Cost.** Such a transaction's 15 minutes start with that query, and its isolation level is settled by it.
