# A folder of Iceberg gave the rows of a failed commit, or of a dropped table

**How it showed.** The highest metadata file was read although `version-hint.text` named another, or a new table had been made in the folder.
An outside test of the lake found it at c10d57bf.

**Cause.** Only the numbers in the names were looked at.

**Fix.** `iceberg/current.rs` refuses if the hint disagrees, or if a file of another `table-uuid` is newer. Refusing any other UUID would have closed a table that has outgrown its predecessor. `vN` names need no hint: getting the name is the commit.

A failed commit that leaves no sign is still read. Its folder is the same, byte for byte, as after a commit that succeeded, so only a catalog can tell.

**Test.** `tests/test_iceberg_histories.py`.

**Cost.** Two more metadata files are read, and up to 16 that share a number.
