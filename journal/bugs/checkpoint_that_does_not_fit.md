# A checkpoint that did not fit filled etcd for good

**Who found it.** A reproduction from outside, after reading when checkpoints are written.

**How it showed.** Definitions had filled etcd up to its reserve. Half a minute after a `VACUUM`, etcd raised its alarm for good. `DROP TABLE` got `53100`, and no worker could restart.

**Cause.** Only a checkpoint that was written for lack of room was asked whether it fitted. One for a purge, or after 1,000 versions, was not, and its chunks stayed.

**Fix.** Every checkpoint that trims the log must fit, and the chunks of one that fails are deleted.
Updates and deletes could fill the reserve as well, since a log that gets no checkpoint only grows. They now stop at three fifths of it, and a checkpoint at four fifths. So drops, restarts and the checkpoint after the drops have room.

**Also weighed.** Deleting the old checkpoint to make room for the new. A crash in between would leave the catalog with the keepers alone.

**Test.** `tests/test_full_etcd.py`.

**Cost.** While no checkpoint fits, a purge's values stay in etcd's log, which the leader logs, and deletes get `53100` before etcd is quite full. That lasts until tables are dropped or the quota is raised.
Under a quota of 4 GiB or more, a fifth of the reserve is 400 MiB, and the tables' definitions are limited to 256.
