# `--vouch new` stayed on a coordinator's disk, and a lost catalog passed for a new cluster

**How it showed.** An outside test of the catalog lost the catalog and one worker's disk, and got an empty `pg_tables` and confirmed writes. Either a second coordinator had been told after the workers had joined,
or a coordinator's disk went back to a snapshot from before the first worker. No release has the option.

**Cause.** The word was a file, and any file can come back.

**Fix.** The word is a lock on that file. The command leaves a small process that holds it, until a coordinator has taken the word into memory and removed the file, or for ten minutes.
A lock is in the kernel, so no disk has it. A coordinator removes a file without one, and says so.

**What failed.** At first a coordinator only removed the file as soon as it ran. A snapshot from between the command and its start still had the word.
On paper: an expiry, or the machine's boot id, leaves a time in which a restored file counts. Asking for a running coordinator would break the documented order of an install.

**Elsewhere.** etcd's own `--vouch new` can come back too, but the keepers fill an empty etcd. `--vouch present` and `--accept-loss-after` expire.

**Test.** `test_restored_beginnings.py`.

**Cost.** Five looks for a file each second. A coordinator must be told again if it starts over ten minutes later, after a reboot or in another container, or if it restarts before the first worker has joined. Its log says so.

**What the fix broke.** An outside test gave the word as root under umask 077. A coordinator of another user could not open that file, and so never took it. The file is now readable whatever the umask.
