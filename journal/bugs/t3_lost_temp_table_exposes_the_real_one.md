# A lost temporary table exposed the lasting one of its name

**How it showed.** After a long pause of the coordinator, or after a labelled transaction that made a temporary table was
repeated, `TRUNCATE`, `DROP` and `INSERT` hit the lasting table of that name.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Only the planner checked that the session's temporary schema exists.

**Fix.** Every version that a statement looks a name up in is checked. After a commit with a label, the session looks for the
temporary tables that it expects, and counts them all as lost if one is missing.

**Test.** `tests/test_ddl_conflicts.py`: `test_a_temporary_table_that_was_given_up_never_stands_for_a_lasting_one`.

**Cost.** Such a session gets `58000` until `DISCARD TEMP`.

**What failed.** Restoring the search path after a repeat, as a rollback does, would not do: the client was told of a success, and
its next `TRUNCATE` still means the temporary table.
