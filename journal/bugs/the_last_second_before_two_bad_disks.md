# Two bad disks of etcd lost the last second's commits, and nobody noticed

**How it showed.** Just after a commit, one of etcd's disks was emptied and another put back, while the third member lagged. Every worker stayed up. The coordinators then served the catalog without that commit, for good,
whether or not they had kept their disks. Under load, half of the workers confirmed such a catalog a moment before another objected. The check from outside found it.

**Cause.** A commit was confirmed when only etcd knew of it. Spares follow within a second and heartbeats within two, so the [doubt](a_coordinator_with_an_old_spare.md) was cleared by workers that could not know better.

**Fix.** Before the client is told, two of the three keepers sync the commit's version, by the call that an embedded catalog makes to most workers (`writer/src/witnesses.rs`). The half of the workers that confirms a catalog
must include two keepers, so one of them knows (`controller/src/witnesses.rs`). The coordinators then give `58000`, until the newest copy of the catalog is put back or an operator overrides.
Keepers learn the version and not the change, so an override still gives up what no spare has.

**Test.** `test_the_keepers_know_the_last_commit_before_two_bad_disks` and `test_commits_go_on_while_the_keepers_hang` in `test_doubts.py`.

**Cost.** With etcd, each commit or group of commits, and each new table, waits for one more round trip and sync. While two keepers hang it waits a second, until they are given up. While two are down, a coordinator
that waits for half of the workers waits 30 s longer. No format or message has changed.

**What was not built.** *A mark on the coordinator's own disk.* It is lost with that disk, and the other coordinators would have to wait for it. *Telling most workers.* That is a sync on hundreds of them for each commit.

**Left.** Each needs two bad disks of etcd as well.

- A commit does not fail for want of keepers, so one that is made while two are down or hung has no sure witness. `test_a_commit_that_no_worker_heard_of_outlives_two_bad_disks` shows it, and is expected to fail.
- The same holds if the keepers that knew lose their disks or stay away for those 30 s, or if the lost changes had made others the keepers.
- Disks that go back to one and the same moment raise no doubt. The keepers then stop the coordinators only with their next heartbeats.
