# A stranger's temporary tables failed everybody's queries

**How it showed.** Beside sixteen temporary tables with names like `"A 1"` and definitions of 4 MB, every query that had to be planned
got `54001`, the admin's too, on a coordinator with 512 MiB.

**Cause.** A planner is sent the tables that a statement may name, and they count against its memory. That was every table whose name is
not a plain word or is among the statement's words, in whichever schema.

**Fix.** A table is sent only if its schema is on the search path or is written in the statement. No other session's temporary table is.

**Test.** `test_the_tables_of_one_role_do_not_count_against_the_plans_of_others` in `tests/test_catalog_limits.py`.

**Cost.** None.

**Left.** A submitted plan, and the advice on views, are still sent all lasting tables.
