# After a read error at one start, a keeper forgot at the next all that it had confirmed

**How it showed.** A keeper's disk failed reads for a second as it started. It confirmed commits afterwards. When the catalog's disk and another keeper's were lost, those commits were gone. An outside test of failing disks found it in 0.2.0.

**Cause.** A file that could not be read counted as absent, so the keeper began again at generation 1. The other file kept its higher generation, and won at the next start.

**Fix.** A read is tried for 5 s. If neither file opens, the first write also spoils the other file, and syncs that, before it is confirmed. Refusing to start would take a worker's replicas away for a log that others can replace.

**Elsewhere.** The embedded catalog and etcd's log report their read errors. A worker's highest version seen is taken for 0 if it cannot be read, which counts as one empty disk until its next heartbeat.

**Test.** `a_file_that_did_not_open_at_one_start_does_not_win_at_the_next`.

**Cost.** One more sync in a keeper's life, and up to 10 s at a start with unreadable files.
