# A view from a dump read columns that its tables had gained since

**How it showed.** A view's subquery named an outer column, and the inner table later gained one of that name. The view that pg_dump's script made gave other rows, as did one with a `NATURAL JOIN`. Others could not be restored. A tester of operations found it, and its developer the like for a list of aliases after `DROP COLUMN`.

**Cause.** A dump has a view's text, which is bound anew. [An earlier fix](a_restored_view_had_other_columns.md) gave it a table's former columns only if one that it read had been renamed, or if it read them all.

**Fix.** It also gets them if its text has a name that the table has gained, or a `NATURAL`, or a list of aliases for the table (`introspection/facts.rs`, `parse/relations.rs`).

**Test.** `test_a_restored_view_reads_no_column_that_came_later` in `tools/test_pg_dump.py`.

**Cost.** Such a view is longer in a dump, and once restored it holds on to all of those columns.

**What failed.** At first a qualified name counted too, so that a harmless `ADD COLUMN` could fail a restore. A tester of the fix found that, and another that the alias of a join does qualify new columns.
A column that is named with its table's schema is not followed, since the table's name alone might mean another table there. That restore fails, and is a known issue.
