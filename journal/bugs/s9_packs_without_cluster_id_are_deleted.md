# A worker without its `cluster-ID` file deleted its packs on another cluster's word

**How it showed.** A folder that had lost that file was started with another cluster's settings. Within 15 s its replicas were collected.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Only that file said whose the packs were, and without it the first cluster to answer owned the disk. Likewise only `worker-name` said
which worker's they were.

**Fix.** Every pack begins with its cluster's id and a hash of its worker's name. A worker that lacks the file takes the cluster from there, and
one whose packs disagree with its files or its name refuses to start. If no pack that is needed names an owner, the smallest is written again.

**Test.** `test_packs_say_whose_they_are_when_the_folders_labels_are_lost`, and `packs_that_name_no_owner_come_to_name_one` in `crates/storage/tests/unreadable.rs`.

**Cost.** Some 40 bytes in each pack. The format stays at version 2: the two words stand in a field of two empty frames that earlier builds
never look at there, so a cluster can still roll back. A folder of fcc8f3c is protected only once this build has run on it in its own cluster.
