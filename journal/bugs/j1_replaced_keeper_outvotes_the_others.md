# A replaced worker that woke outvoted the keepers

**How it showed.** Of three workers, w0 hung and was replaced under its name. w2 missed a commit. The catalog's disks were restored while w1 and the new w0 were down, and the old w0 woke.
The cluster served without the commit, for good and with no error. An outside test of the keepers found it in 0.2.0.

**Cause.** A keeper was known by its name alone, in two places.

1. A run counted as having forgotten nothing if it sat in its *own* last term, and not in the term being weighed.
2. A coordinator with an unbroken store takes a restarted keeper at its word. It took a namesake on another machine for a restart too. So the new w0 and w1 were a majority, and so were the old w0 and w2.

**Fix.** A run counts only for its own seat (`Status::counts_for`). A run at another address is a new keeper, since only the same address proves that the earlier run has ended.
It takes over by the joint step of any change of keepers (`Repair::first_lists`). If half or more have moved, every keeper must answer, and all that have stayed must take that step.

**What failed.** The first fix alone leaves the case in which w2 missed the replacement too. We dropped a fence on the old process, by a lease, on paper. The old w0 and w2 may be cut off together.
They then see just what they would if the third zone had died with the coordinator, and that must be served. So it is the replacement that has to wait.
Promises from the old keepers are not enough either: a repair that stops after its first step leaves a laggard that holds the old term.

**Elsewhere.** The rule for ties and the search for forks used the same test, and now take the seat. Reads already compared the run. [An embedded catalog's coordinator](j3_deposed_copy_confirms_again.md) had the same flaw.

**Test.** `crates/simulation/tests/keepers_predecessors.rs` has both histories as scripts, and seeds in which replaced workers run on. `tests/test_keepers_predecessors.py` runs them on real nodes.

**Cost.** Availability. While one keeper of three is down, another that comes back at a new address does not restore commits, unless it is [the first one's](keeper_at_a_lost_ones_address_stops_commits.md). They wait for the first, or for an empty worker of its name. Nothing stored or sent has changed.
[One old disk beside the replaced worker](replaced_keeper_beside_an_old_disk.md) took a further fix.
