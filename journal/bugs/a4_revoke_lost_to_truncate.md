# A REVOKE was lost to a TRUNCATE

**How it showed.** A confirmed `REVOKE`, `GRANT` or `OWNER TO` had no effect if a `TRUNCATE` committed during it. Under
`REPEATABLE READ`, a role went on reading a truncated table after a `REVOKE`.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** `TRUNCATE` gives a table a new id, and grants go by id. The edit changed the list of the old id, and the old reader was
checked by it.

**Fix.** An edit of a table's grants has the [premise](t1_ddl_loses_concurrent_writes.md) that this id is still visible, and by
itself it is run again. A reader of an old version is checked by the grants of the table's newest id. A new table under `IF NOT
EXISTS` that was given grants no longer yields silently to a rival.

**Test.** `tests/test_ddl_conflicts.py`: `test_a_change_of_grants_is_not_lost_with_a_truncated_table`, and the two after it.

**Cost.** In a block, `40001`. A role whose old version is more than 16 truncations behind gets `42501` for that table.
