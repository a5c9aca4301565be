# etcd that goes back unnoticed, beside one old disk

**How it showed.** It was a known issue, found by reading. **It is open.** `resumed_store.rs` in the simulation shows it.

**Cause.** A coordinator that has heard etcd without a break believes a keeper that restarts. A member that is resumed from memory does not start, so it causes no election.

**Fix.** In part. A failed request, a new term, a lower revision or 2 s of silence each count as a break, and a coordinator writes twice a second. That silence was timed by a clock that stands still while its own machine is suspended, so it now goes by the wall clock too.
What is left needs a snapshot, another coordinator's commit and the resumption between two of this coordinator's requests, or this coordinator's memory and clock to go back too.

**Why no more.** The script has two runs. In one, w0 dies and w1 restarts. In the other, w0 and w1 first take a commit that the store and w1 then forget. The coordinator gets the same replies in both.
Never believing a restart closes the second, and lets one dead worker and one restart stop every cluster of three.

**Test.** `a_machine_that_was_suspended_does_not_believe_the_same_term`. `a_store_that_goes_back_unnoticed_and_one_old_disk_lose_nothing` is expected to fail.

**Cost.** None.
