# While a member that was vouched for waited, the other two made a quorum with no fence

**How it showed.** One member's disk was empty and vouched for, and another came back from an old snapshot. Coordinators answered from what etcd had left, and confirmed commits on it.
Those outnumbered the lost ones, so no spare counted, and confirmed rows were gone. A tester of [the fence](reads_of_what_an_override_left.md) found it; it was new with that fix.

**Cause.** The member waits 6 s before its leap, and gave its report meanwhile. The other two had two logs of three, and started in their old term. And no coordinator compared its spare with a catalog that began no era.

**Fix.** Until it has leapt, the member refuses its report, except to one that is vouched for too (`etcd/donor.rs`). A coordinator that starts on a catalog that is behind its own spare serves nothing until a new era (`controller/src/witnesses.rs`).

**Test.** `test_no_quorum_forms_while_a_member_that_is_vouched_for_waits` and `test_a_coordinator_does_not_serve_a_catalog_that_is_behind_its_spare` in `test_lost_disks.py`.

**Cost.** Members that start beside such a member wait its 6 s too. There is one more request between members, sent only to one that has refused in the new way.
Whoever puts a whole cluster back, but not a coordinator's disk, must delete that spare.

**What failed.** At first only a heartbeat took the refusal back, so a coordinator that the workers had left went on refusing after the override. The new test showed that in its second run. Now each coordinator looks by itself.

**Left.** With two bad disks and no override, a coordinator that has no spare still serves until a worker's heartbeat stops it.
The developer who wrote the test for that found worse. After 40 commits on such a catalog, the worker and the other coordinator's spare took it for the later one, and a confirmed commit was gone for good.
That is [mended since](a_coordinator_without_a_spare.md), unless a coordinator has a spare that is as old.
