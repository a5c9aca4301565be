# Vacuumed rows stayed on a worker that was away until their table was dropped

**How it showed.** A tester of the operator's tools ran `DELETE`, `VACUUM` and `DROP TABLE ... PURGE` while one worker was down. The rows' text was still in its pack 200 s after it was back.
So it was after `TRUNCATE`, and if the worker restarted just after the drop. Its developer found the same of a paused worker.

**Cause.** A worker hears of a purge from its table's count in the desired state, and remembers the sweep in memory alone. A dropped table leaves the desired state after a few seconds.

**Fix.** A worker that may have missed such a purge rewrites every pack that has anything of a dropped table (`replication/src/sweeping.rs`). It may have when it starts, when 3 s have passed between two
heartbeats, which is the least that a dropped table stays, and when a table that has had a purge leaves. Sweeping after every drop would be simpler, but temporary tables would keep the packs being rewritten.

**Test.** `test_vacuumed_rows_leave_a_worker_that_was_away_until_their_table_was_dropped` in `test_keys.py`.

**Cost.** 8 s after each of those events, the packs with garbage of dropped tables are written again, even if none of those tables was purged. No format changes.

**What failed.** Nothing.
