# A folder of Iceberg gave the rows of a failed commit, or of a dropped table

**How it showed.** The highest metadata file was read although `version-hint.text` named another, or a new table had been made in the folder.
An outside test of the lake found it at c10d57bf.

**Cause.** Only the numbers in the names were looked at.

**Fix.** `iceberg/current.rs` refuses if the hint disagrees, or if a file of another `table-uuid` is newer. Refusing any other UUID would have closed a table that has outgrown its predecessor. `vN` names need no hint: getting the name is the commit.

**Why a failed last commit is still read.** No reader of the folder can mend that. With pyiceberg, an append failed on a locked catalog, and a second catalog then registered the file that it had left.
The folder's nine files kept their bytes and times. The table had one row by the first catalog, and two by the second. So either answer is wrong for one of two tables that share every byte.

| Weighed | Why not |
|---|---|
| Read the last file but one | It loses every table's last commit |
| Wait until the last file is old | pyiceberg leaves it there |
| Refuse each folder that has no hint and no `vN` names | That is every table that a catalog keeps, and 0.2.0 documents their folders as places |
| Ask the catalog | It is the only fix, and a new feature: the folder does not say which catalog that is. Giving its `metadata_location` does the same |

**Test.** `tests/test_iceberg_histories.py`.

**Cost.** Two more metadata files are read, and up to 16 that share a number.
