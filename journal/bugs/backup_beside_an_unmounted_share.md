# A backup succeeded without the files that a worker wrote beside its share

**How it showed.** An outside test of backups unmounted one worker's share for a second. The backup was reported, and its restore got `XX001`.

**Cause.** A worker looks for `begun` only as a call starts, and then makes any folder that is missing. Nobody else looked at the files.

**Fix.** Before it finishes a backup in a folder, the coordinator finds every listing and file there. Otherwise it gives `58000`, and the next backup copies what is missing.

**What else was weighed.** A second look for `begun` after the call misses a share that is back by then.

**Test.** `tests/test_backup_soundness.py`.

**Cost.** For each bucket, one listing of its folder and one small read. S3 pays nothing.
