# A prune removed the last sound backup

**How it showed.** An outside test of backups flipped a bit in the newest one, and `KEEP 1` removed the one before.

**Cause.** It checked only the sizes of the files that stay.

**Fix.** It reads the files of the oldest backup that stays, unless all that go have them too. So if any that goes could be restored, one that stays can.

**What else was weighed.** Reading all that stays would take every table through one coordinator at each prune. Backups do that already, on the workers.

**Test.** `tests/test_backup_soundness.py`.

**Cost.** The coordinator reads what changed between those backups: about one backup's new files for a nightly prune.
