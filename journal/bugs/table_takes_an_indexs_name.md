# A table could take the name of an index

**How it showed.** `CREATE TABLE taken` succeeded beside an index `taken`, and the restore of their dump then failed to make the index. It was a known issue, from the tests of dumps.
Its developer found the relatives while mending it: a view, `RENAME`, `SET SCHEMA`, `UNDROP`, `RESTORE`, and two transactions at once could each give one name twice.

**Cause.** Only `CREATE INDEX` looked at the names of indexes, and only when it ran.

**Fix.** Every statement that gives a name asks `check_name_is_free` (`catalog/src/names.rs`), and its commit has a premise that nobody has taken the name since. A table that `UNDROP` or `RESTORE` brings back
is not kept out by its index's name: the index gets a number, with a notice. The log checks nothing new, so a catalog that has such a pair opens as before. In its dump the index has its id after its name.

**Test.** The last three in `tests/test_ddl_conflicts.py`, and `test_a_table_and_an_index_of_one_name_are_dumped_and_restored` in `tests/faults/test_upgrade.py`.

**Cost.** Each new name is looked for among all indexes, by the statement and again by its commit. No format changed. A primary key's name is still not kept, and so may be any table's: no restore depends on it.
