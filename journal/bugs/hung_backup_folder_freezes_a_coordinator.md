# A backup to a folder that hangs froze its coordinator

**How it showed.** With the backups' file system frozen, as a stuck NFS mount would be, one `BACKUP` left every session without a reply, and ignored its own timeout. An outside check of clients' records found it, and 0.2.0 has it.

**Cause.** The folder was made, and its path resolved, on a thread that runs the coordinator's tasks.

**Fix.** A location is opened on a thread that may block: for backups, restores, lists and prunes, and on workers. All its other calls were already.

**Test.** `tests/faults/test_hung_backup_folder.py`.

**Cost.** Each statement that is given up leaves a thread waiting until the folder answers.
