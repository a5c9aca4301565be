# Keepers that moved during unfinished repairs kept the cluster down

**How it showed.** The simulation gave each worker an address of its own, so no seed reached the rule on [vacated addresses](keeper_at_a_lost_ones_address_stops_commits.md).
Its hazard `ReusedAddresses` now moves and replaces workers among a few addresses, beside bad disks. Of 3,000 seeds, none lost a commit or gave a stale read, but 9 never committed again.

**Cause.** A repair's first step can have several lists. If it went on from another's first step, one list could have a keeper's new seat, and a later list its old one.
A keeper's last seat is taken for its newest, so it passed for its own predecessor.

**Fix.** Such a step now ends with the list of present seats (`first_lists`). The keepers that stayed are a majority of that too, so it waits for nobody else.
Other seeds showed that a log [must note more than eight runs](keeper_that_moves_back_is_its_own_predecessor.md).

**Test.** `addresses_that_are_used_again_lose_nothing`, whose seeds 117 and 349 fail without the fix. `a_keeper_at_a_lost_ones_address_ends_the_wait_for_it` checks that seeds reach the rule.

**Cost.** None.

**A run on an empty disk.** Seeds 6533 and 8857 stayed stuck, since a run that started empty was seated before its log had noted it. It then moved back, and passed for its own predecessor.
Its first term now carries the note (`a_run_that_was_seated_with_an_empty_disk_is_known_after_it_moves_back`).

**Left.** Of 40,000 seeds, none loses a commit, and six stay stuck. In each, a worker that started empty at a new address took a step that a later term passed over. In 3283, w2 starts empty at a new address, and takes the first step of a repair that gets no further. A later repair, which does not hear it, keeps its old seat. After a power cut it passes for a predecessor, and must be emptied again.
A real predecessor has the same disk, if it woke and took that step while its successor was away. Say the successor and w1 then confirm a commit that w0 misses, and the store and w1 are put back.
To count that disk would lose the commit. `a_replacement_whose_seating_was_cut_short_counts_after_a_power_cut` is expected to fail.
