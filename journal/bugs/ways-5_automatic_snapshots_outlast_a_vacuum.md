# A deleted row outlasted VACUUM and DROP SNAPSHOT

**How it showed.** An outside test of o9's fix dropped the snapshot that `VACUUM` had named. A periodic one still gave the row, and the disks kept it.

**Cause.** Snapshots of an unchanged table share an image. `VACUUM` spared it for the named one, and nothing remembered that.

**Fix.** `VACUUM` marks the deletes of the images that it spares as due at once. Dropping the last named snapshot of such an image erases it.

**Before `FINISH UPGRADE`** the log must apply as in 0.2.0, so there is no mark. But only a `VACUUM` begins a purge before it is due, and `DROP SNAPSHOT` goes by that.
It cannot tell after a `TRUNCATE`, for deletes that were due anyway, or if another delete came in the same second. So until then `VACUUM` names the automatic snapshots too.
Erasing at every such drop would take tables that nobody had vacuumed. `tests/faults/test_storage_in_an_upgrade.py` has both.

**Test.** `test_a_vacuum_reaches_automatic_snapshots_once_the_last_named_one_is_dropped` in `tests/test_named_snapshots.py`.

**Cost.** No new field. The log applies both changes so from feature version 7.
