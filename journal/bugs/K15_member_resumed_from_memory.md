# Open: etcd that goes back unnoticed, beside one old disk

**How it showed.** It was found by reading. `resumed_store.rs` in the simulation shows it.

**Cause.** A coordinator that has heard etcd without a break believes a keeper that restarts. A member that is resumed from memory does not start, so it causes no election.

**What is noticed.** A failed request, a new term, a lower revision or 2 s of silence each count as a break, and a coordinator writes twice a second. The silence is timed by the wall clock too.
What is left needs a snapshot, another coordinator's commit and the resumption between two of this coordinator's requests, or this coordinator's memory and clocks to go back too.

## Why no fix is possible

The keepers are w0, w1 and w2, and the catalog is at version 9. The machines of etcd, of the coordinator c0 and of w2 are snapshotted with their memory.

| | An ordinary day | The loss |
|---|---|---|
| 1 | | The coordinator c1 confirms version 10, with w0 and w1 |
| 2 | The zone of c1 and w0 dies | The same |
| 3 | | The snapshotted machines are resumed, clocks and connections included |
| 4 | w1 restarts | w1 restarts, with its disk of the snapshot's moment |

After step 4, every running process and every disk that answers has the same bytes in both. Only c1 and w0 know of version 10. So a build that serves on the ordinary day serves without it in the other.
No token, counter or lease helps, since each is in the state that went back. A resumed w2 is a second keeper that has forgotten. If w2 was only cut off during step 1, and all this takes under 2 s, c0 again gets the same replies.

The one way out is never to serve on the ordinary day: with one zone of three down, no worker could restart. That breaks the promise that a cluster runs without a zone, which
`one_dead_keeper_and_one_restart_stop_no_commit` and the fault tests hold it to.

**Test.** `a_machine_that_was_suspended_does_not_believe_the_same_term`. `a_store_that_goes_back_unnoticed_and_one_old_disk_lose_nothing` is expected to fail.
