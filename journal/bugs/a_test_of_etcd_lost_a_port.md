# A test of etcd sometimes began with a dead member

**How it showed.** A developer saw `any_one_member_may_pause_and_without_a_quorum_nothing_is_read`, in `crates/catalog/tests/stores.rs`, time out once in 88 runs on a loaded host. It did not say where, and etcd's log was thrown away.

**Cause.** The set-up was wrong. It found free ports by listening on them, closed them, and started etcd. In 2 of 1,880 such starts, eight at a time, a member ended at once with "address already in use".
We take it that another test's child had a copy of the listener, between fork and exec. Two members are a quorum, so the test went on until it paused one of them. With a member that never starts, it times out as it did then.
That this was the cause of that one run is likely, and not proven.

**Fix.** The ports stay bound for the whole test, by sockets that never listen, so etcd can take them and nobody else is given them. No member died in 5,104 starts.
A wait that times out names its line, and a test that fails prints each member's exit status and last lines. No limit or assertion changed, and nor did Berth.

**Test.** The same. The starts were counted by a loop that is too slow to keep.

**Cost.** None.

**What failed.** The test by itself, six copies at once, passed 18 times of 18.
