# A folder of Iceberg gave the rows of a failed commit, or of a dropped table

**How it showed.** The highest metadata file was read although `version-hint.text` named another, or a new table had been made in the folder.
An outside test of the lake found it at c10d57bf.

**Cause.** Only the numbers in the names were looked at.

**Fix.** `iceberg/current.rs` refuses if the hint disagrees, or if a file of another `table-uuid` is newer. Refusing any other UUID would have closed a table that has outgrown its predecessor. `vN` names need no hint: getting the name is the commit.

**Why a folder that does not tell is refused.** No reader of the folder can know of a failed last commit. With pyiceberg, an append failed on a locked catalog, and a second catalog then registered the file that it had left.
The folder's nine files kept their bytes and times. The table had one row by the first catalog, and two by the second. So either answer is wrong for one of two tables that share every byte.

| Weighed | Outcome |
|---|---|
| Read the last file but one | It loses every table's last commit |
| Wait until the last file is old | pyiceberg leaves it there |
| Read it with a notice | A job does not read notices, and the rows are still wrong |
| Refuse each folder that has no hint and no `vN` names, unless `guess_version` is given | Chosen for 0.3.0. 0.2.1 left it out, since that is every table that a catalog keeps. But it is the only way in which the default gives no wrong row. A mix of both kinds of name needs the option too, since a catalog that takes a table over may number its files anew |
| Ask the catalog | It is the only fix, and a new feature: the folder does not say which catalog that is. Giving its `metadata_location` does the same |

**Test.** `tests/test_iceberg_histories.py`.

**Cost.** Two more metadata files are read, and up to 16 that share a number.
