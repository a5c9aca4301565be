# A long name was copied into every view, and filled the coordinators

**How it showed.** A role with no grant renamed a temporary table with 200 views to a name of 3 MB. Both coordinators grew to over twice their memory, and commits timed out. A column of such a name did the like to each query of `pg_catalog`, for each view and index. A tester of logins and grants found both.

**Cause.** A name could be as long as a definition. Only the renamed table was charged for it.

**Fix.** A new name of a table, a view, a column or an index may have 1 KiB, and an index 32 columns (`54001`). Older names stay, and are restored.

**Test.** `test_what_views_and_listings_copy_has_a_limit` in `test_catalog_limits.py`.

**Cost.** Those limits. PostgreSQL has 63 bytes and 32 columns. The copies are still not charged, and names of 1 KiB can make them some times larger than the definitions that are.

**What failed.** At first the name that is made up for an index could pass the limit, so its dump was not restored, and `CREATE OR REPLACE VIEW` was not asked. A tester of the fix found both.
