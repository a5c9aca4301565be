# A silent S3 held a backup for five minutes

**How it showed.** The store took requests and answered none. The backup failed after 300 s, and a restore from a folder waited as long.
An outside test of backups found it at c10d57bf.

**Cause.** A request had only a limit on its whole time, and a worker answers one call at a time.

**Fix.** A request fails after 30 s without its reply or its next bytes. An upload gets a second more for each 100 kB.

**Rejected.** The library's read timeout, which also runs while a body is sent, and so would fail large uploads on slow links.

**Test.** `test_a_backup_to_a_silent_store_ends` in `tests/test_s3_replies.py`.

**Cost.** Work on another location still waits its turn, for about 30 s at each call.
