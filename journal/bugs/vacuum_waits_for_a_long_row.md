# VACUUM waited for a row that no worker could hold

**How it showed.** With a row of 400 MB on workers of 96 MiB, the bucket was never sealed again, and `VACUUM` waited for half an hour before it gave up. Deleting the row
did not help, so no other deleted row of the table was ever purged either.

**Cause.** A seal decoded every row of the tail, and one that has begun keeps its base.

**Fix.** A row of over 16 MiB has a row group to itself. A seal now copies those pages into a file of their own, 4 MiB at a time and under their checksums
(`storage/src/segment/parquet/overlong.rs`). So no row is too long to seal, and builds no longer take turns for such rows.

**Test.** `faults/test_long_rows.py`; `rows_longer_than_a_row_group_get_their_own_files_without_being_read` in `storage/tests/seals`.

**Cost.** A file for each such row. It is an ordinary one, so no format has changed.

**What was rejected.** Failing the `VACUUM`, and moving the seal's base once the row is deleted. The tail would grow until then, and a table without a key cannot delete a row that no query can read.
