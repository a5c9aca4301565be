# `VACUUM` without a name passed over emptied tables

**How it showed.** A tester of the operator's tools deleted all rows of a table, waited for a seal, and ran `VACUUM`. It succeeded, and two minutes later the rows' text was still in every worker's packs.

**Cause.** Without names, `VACUUM` took the tables that have rows. A seal had counted this one's as zero.

**Fix.** It takes every table that has ever been written (`frontend/src/session/tables.rs`). Taking only those with deletes since the last purge would not have waited for a purge that is under way.

**Test.** `test_vacuum_without_a_name_purges_a_table_that_has_no_rows_left` in `test_keys.py`.

**Cost.** Each such `VACUUM` seals the buckets of emptied tables once more.

**What failed.** Nothing.
