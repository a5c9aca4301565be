# A replaced worker that still ran, and one old disk, lost a commit

**How it showed.** w0 hung and was replaced. The new w0 and w1 took a commit. The catalog and w1 were put back, the old w0 woke, and the new one was down. The cluster served without the commit, though only one keeper of three had an old disk.
A review found that the guarantees had been narrowed to leave this out. 0.2.0 has it too.

**Cause.** After a power cut a repair needs every keeper's answer, and took that of any worker of the name. There were also two ways to seat a replacement that only one earlier disk knew of:
at a lost keeper's address, and beside a keeper that had moved.

**Fix.** A worker is a *predecessor* if it is not at its seat's address, was a member where it is, and is not the member that the best chain has (`keepers/src/predecessors.rs`). Its answer ends no wait.
A lost keeper's address is vacated only by a keeper with its own disk. Keepers that have moved with their disks take a replacement's first step too.

**What failed.** Going by the terms alone left about one seed in fifty stuck: a predecessor had got its seat back, and the true member then passed for the predecessor. So the catalog's members decide.
The simulation also gave all workers one address, so that any that moved back vacated every seat. Each now has its own.

**Test.** `a_replaced_worker_that_runs_on_is_no_bad_disk` and `one_old_disk_does_not_hide_a_replacement` in the simulation, where 15,000 seeds pass. `test_a_replaced_keeper_does_not_answer_for_its_successor_beside_one_old_disk`.

**Cost.** Availability. After a power cut, a replaced worker must be emptied to stand in for its replacement. Nothing stored or sent has changed.
