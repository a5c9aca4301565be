# An overwrite lost a row that was committed after its transaction's read (w1, w3)

**How it showed.** A transaction read a table, another added a row, and the first overwrote the partition with no `40001`. It took a change of layout in between (w1), or an overwrite that ended a request without `BEGIN` (w3). An outside test of writes found both at c10d57bf.

**Cause.** Three callers each worked out what the transaction had read. `drop_partitions` went by the table's present id. `run_last` took any change for a transaction by itself, and dropped its premise.

**Fix.** `TablesRead` (`session/reads.rs`) alone says when a table was first read: by id, by succession or by name. An overwrite that relies on an earlier statement is not alone, and is not run again.

**Elsewhere.** Three more were found, and mended:

- A table that another swapped in, with rows older than the read, passed the check, also for `TRUNCATE` and `DROP TABLE`. Matching by name, as was first proposed, would have left that. Such a read now counts as having seen nothing.
- `BEGIN; BACKUP; TRUNCATE t` lost the rows that came between the two. A backup now counts as a read. `CREATE SNAPSHOT` does not, since it is never part of a transaction.
- Uncommitted rows were carried over a `TRUNCATE` if a change of layout followed. `Snapshot::relaid` now checks each step.

**Test.** `tests/test_reads_before_removal.py`: each removal, with and without `BEGIN`, against each way to replace the table.

**Cost.** More `40001`s, where rows were lost. A writer that stays open across two changes of layout gets one too, once the table between them is forgotten.
