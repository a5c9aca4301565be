# Backups failed after their location, a link, was pointed elsewhere

**How it showed.** An outside test of backups got `22023` until the workers restarted.

**Cause.** A worker kept its last location open, with the link resolved.

**Fix.** It opens a folder anew for each call. Only S3 has connections to keep.

**Test.** `tests/test_backup_soundness.py`.

**Cost.** One look at the path for each call.
