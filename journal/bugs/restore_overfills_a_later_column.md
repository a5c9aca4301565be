# A restore put seven letters into a `VARCHAR(2)`

**How it showed.** The column was added with that default after the snapshot, and then narrowed. An outside test of snapshots found it, and 0.2.0 has it.

**Cause.** A restore in place checked only the columns that the snapshot has.

**Fix.** It gets `42804` if a later column's first default no longer fits.

**Test.** `tests/test_loaded_values.py`.

**Cost.** None.
