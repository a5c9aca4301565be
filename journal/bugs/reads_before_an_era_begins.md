# A coordinator answered from what etcd had left, just before an override's era began

**How it showed.** One coordinator was away together with the one member that kept its disk. After `--vouch present`, its waiting queries found a table empty, though the other
coordinator had confirmed a row, and brought it back a moment later. That was so in three runs of four.

**Cause.** The era begins by a transaction, which needs the same quorum as a read, and came second. To a coordinator that has seen nothing later, etcd has not gone back.

**Fix.** After 3 s without an answer from etcd, a coordinator's reads wait until it has been back for 2 s, and are made again (`catalog/src/catalog.rs`). The era takes a fraction of that.

**Test.** `a_read_after_an_outage_leaves_time_for_a_new_era_to_begin` in `catalog/tests/stores.rs`, and the case itself in `test_lost_disks.py`.

**Cost.** After such an outage, cut or pause, statements wait 2 s longer.

**Left.** It is slack, and no proof: an era that begins later still leaves a gap, and a coordinator that has just started does not wait. Beginning the era while the members are on trial would
miss a member that has kept running. A fence would have to be an entry that the overriding member puts into its Raft log before it votes, which was not tried.
[A fence](reads_of_what_an_override_left.md) has since replaced the wait and its test.
