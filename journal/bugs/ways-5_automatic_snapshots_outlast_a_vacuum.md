# A deleted row outlasted VACUUM and DROP SNAPSHOT

**How it showed.** An outside test of o9's fix dropped the snapshot that `VACUUM` had named. A periodic one still gave the row, and the disks kept it.

**Cause.** Snapshots of an unchanged table share an image. `VACUUM` spared it for the named one, and nothing remembered that.

**Fix.** `VACUUM` marks the deletes of the images that it spares as due at once. Dropping the last named snapshot of such an image erases it.

**Before `FINISH UPGRADE`** the log must apply as in 0.2.0. There `VACUUM` commits a label for each image that it spares, under a name that no role can have. Every build keeps labels, and 0.2.0 does nothing about these.
`tests/faults/test_storage_in_an_upgrade.py` tests it.

**What failed.** At first `DROP SNAPSHOT` guessed the `VACUUM` from a purge that had begun before it was due. That missed truncated rows, and deletes that were due anyway.
Erasing at every such drop would take tables that nobody had vacuumed.

**Test.** `test_a_vacuum_reaches_automatic_snapshots_once_the_last_named_one_is_dropped` in `tests/test_named_snapshots.py`.

**Cost.** No new field. The log applies both changes so from feature version 7.
