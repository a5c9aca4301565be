# After a stall of etcd, workers got no spare for five times as long

**How it showed.** etcd stalled for 3 s. Some seconds later two members and the coordinators lost their disks, and 87 of 188 confirmed rows were gone. A tester of [the spares](spares_on_workers.md) found it.

**Cause.** The leader rests five times as long as a spare took, and that time included reading the key from etcd. For the same reason no spare was made while etcd was down.

**Fix.** The key is read once in an era. The rest goes by the quicker of the last two spares (`SparePace`), so that one pause of the process, or one slow sync of a coordinator's own spare, does not count either.

**Test.** `test_workers_get_spares_right_after_a_stall_of_etcd` in `test_lost_disks.py`.

**Cost.** None.

**What failed.** Nothing.
