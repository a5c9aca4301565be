# A cancel missed a coordinator that was cut off from etcd too

**How it showed.** Its query ran on, and `CANCEL QUERY` gave `42704`. An outside test of the catalog found it. 0.2.0 has it too.

**Cause.** Detours went only to coordinators that were listed, or had been heard within 3 s.

**Fix.** A query runs only while its coordinator renews its leases. So a worker's reply to a renewal names the other coordinators that hold one, and they are asked by way of that worker.
They get only sealed questions, since a worker could name any address.

**Not chosen.** Remembering every coordinator that was ever listed would not help one that started after the cut.

**Test.** `faults/test_cancels.py`.

**Cost.** Seven bytes in each renewal, and as many in its reply for each other coordinator. After a coordinator vanishes, lists of queries take 0.7 s longer for up to 7 s.
