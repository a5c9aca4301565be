# Wide tables took five times the room that was counted

**How it showed.** Two roles with no grant made 746 empty temporary tables of 1,600 columns. Coordinators with 1 GiB of `memory` rested at 860 MiB, and one peaked at 2,099. Schemas and their comments were not counted at all. A tester of logins and grants found both.

**Cause.** Each column has a sketch of 512 bytes, and was counted as 100.

**Fix.** The sketch counts against the [room in the catalog](../../docs/limits.md#the-catalog), and so does a schema.

**Test.** `test_the_summaries_of_columns_take_room` and `test_comments_on_schemas_take_room` in `test_catalog_limits.py`.

**Cost.** Fewer tables fit: about 4,000 small ones of 25 columns for a role. A catalog that is over the limit by that still opens, and takes no new table until some are dropped.

**What failed.** Nothing.
