# Whoever could create a schema could purge the tables of a dropped one

**How it showed.** After an admin's `DROP SCHEMA fin CASCADE`, a role made its own `fin`, and purged `fin.ledger` from the recycle bin. A tester of logins and grants found it.

**Cause.** A schema's owner could purge its dropped tables, and the schema was known by its name.

**Fix.** Only a table's owner, or an admin, purges it from the bin.

**Test.** `test_a_schema_of_the_same_name_gives_no_right_to_purge` in `test_shared_by_roles.py`.

**Cost.** A schema's owner can still `DROP ... PURGE` another's table, but cannot take one out of the bin: nothing records which schema of that name it was in.

**What failed.** Nothing.
