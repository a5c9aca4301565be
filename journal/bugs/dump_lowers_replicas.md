# A dump gave a table as few replicas as its cluster had workers

**How it showed.** A table that wanted three replicas on a cluster of one worker was dumped with `replicas='1'`. Restored on a full cluster it kept one, and one lost disk lost its rows. A tester of operations found it.

**Cause.** `reloptions` had the number of replicas in the bucket map.

**Fix.** It has the number that the table wants, as a backup does.

**Test.** `test_a_dump_has_the_replicas_that_a_table_wants` in `tools/test_pg_dump.py`.

**Cost.** None. Look at the `replicas` in earlier dumps of clusters with under three workers.

**What failed.** Nothing.
