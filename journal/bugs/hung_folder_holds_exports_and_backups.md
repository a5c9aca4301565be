# A folder that hung kept workers' threads, stopped commits, and held a backup for ten minutes

**How it showed.** An outside test of clients froze the file system of a shared folder, as a stuck mount is. 0.2.0 has all three cases.

1. An export that was under way kept its instances and the workers' query threads after its timeout.
2. After about 500 exports had timed out, no `INSERT` went through.
3. A backup that was under way still waited after 90 s, where it should fail after 30 s without progress.

**Causes.** The library creates the file of an upload in parts on the thread that polls it. Its other calls take a thread of the runtime's pool of 512, which commits need too, and keep it after their statement has ended.
And only S3's requests had a limit of time, so a worker's call lasted its whole 600 s.

**Fix.** Exports and backups reach a folder through one store, `crates/backup/src/folder.rs`, whose calls run on a pool of their own (`mounts.rs`).
A backup or a restore gives a read, a listing or a write 30 s, and a write one more for each MiB. An export waits until its statement's timeout.

**Elsewhere.** Reads of files already had threads of their own, and spills a bound on their calls. [Opening a backup's folder](hung_backup_folder_freezes_a_coordinator.md) blocked a coordinator.

**Test.** `tests/faults/test_hung_folders.py`. All three failed before.

**Cost.** A backup to a folder that takes over 30 s to sync a small file now fails. A mount that hangs can keep 512 threads, and statements on other folders then wait for it.
