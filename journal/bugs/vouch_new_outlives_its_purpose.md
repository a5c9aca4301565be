# `--vouch new` stayed on a coordinator's disk, and a lost catalog passed for a new cluster

**How it showed.** An outside test of the catalog lost the catalog and one worker's disk, and got an empty `pg_tables` and confirmed writes. Either a second coordinator had been told after the workers had joined,
or a coordinator's disk went back to a snapshot from before the first worker. No release has the option.

**Cause.** The word was a file that was removed only once in a run, and only when the catalog had a worker.

**Fix.** A coordinator takes the word into memory and removes the file, before it serves and whenever the file appears again. etcd's own `--vouch new` was not changed: the keepers fill an empty etcd.

**Test.** `test_restored_beginnings.py`.

**Cost.** Five looks for a file each second. A coordinator that restarts before the first worker has joined must be told again, and its log says so.

**Left.** A word that no coordinator has taken yet does not expire. So a snapshot from between the command and the coordinator's start still has it.
