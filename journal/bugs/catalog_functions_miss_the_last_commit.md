# `pg_get_indexdef` gave NULL for an index that another coordinator had just made

**Who found it.** A reproduction from outside, after reading the list of names for which the catalog is read afresh.

**Cause.** That list lacked `pg_get_indexdef`, `pg_get_constraintdef`, `pg_table_is_visible`, `pg_get_expr`, `pg_get_userbyid`, `pg_has_role` and others.

**Fix.** The list is turned round (`frontend/src/introspection/freshness.rs`). Every function and view of the catalog gets its newest version, unless it is listed as needing none.

**Test.** `test_functions_of_the_catalog_see_the_last_commit_of_another_coordinator`.

**Cost.** Those functions take one read of the catalog, and fail while it is down.
