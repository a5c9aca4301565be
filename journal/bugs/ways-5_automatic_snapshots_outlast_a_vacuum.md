# A deleted row outlasted VACUUM and DROP SNAPSHOT

**How it showed.** An outside test of o9's fix dropped the snapshot that `VACUUM` had named. A periodic one still gave the row, and the disks kept it.

**Cause.** Snapshots of an unchanged table share an image. `VACUUM` spared it for the named one, and nothing remembered that.

**Fix.** `VACUUM` marks the deletes of the images that it spares as due at once. Dropping the last named snapshot of such an image erases it.

**Still open.** Before `FINISH UPGRADE` the log must apply as in 0.2.0, so there is no mark, and it takes another `VACUUM` after the drop.
`tests/faults/test_storage_in_an_upgrade.py` shows that.

**Test.** `test_a_vacuum_reaches_automatic_snapshots_once_the_last_named_one_is_dropped` in `tests/test_named_snapshots.py`.

**Cost.** No new field. The log applies both changes so from feature version 7.
