# Full workers failed joins with a replicated table

**How it showed.** Workers refused rows, with a third of their disks free. A join with a replicated table of 2 MB gave `58000`.

**Cause.** A worker fetches such a table when a query first needs it. That counted as growth, which may take none of the reserve.

**Fix.** That copy may take the seals' room. A nearly full worker drops it again 90 s after its last use, as it does any other read replica.

**Test.** `faults/test_room_on_disks.py`.

**Cost.** While queries keep such a copy in use on a full worker, a large seal may wait for its room. A disk that really cannot hold the table still fails the join.
