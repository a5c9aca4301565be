# A keeper that moved to a lost one's address stopped commits

**How it showed.** Of three workers, w0 died, and w1 restarted at w0's address. Both coordinators waited for w0. `test_a_worker_at_the_address_of_a_lost_one_does_not_vote_for_it` found it. No release had it.

**Cause.** A keeper at a new address [does not count](j1_replaced_keeper_outvotes_the_others.md), since its earlier run and a silent keeper might be a majority that knows nothing of the repair. But here w0's run has ended, or w1 could not have its address.

**Fix.** A repair does not wait for a silent keeper at whose address another keeper now answers with its own disk (`check_quorum` in `keepers/src/verdict.rs`). As with a restart in place, the coordinator must know that it has all that was published.
The lost keeper gets no vote: all that stayed must take the first step, and most of the new list each commit. If it starts again beside a store that went back, it does not count, so all keepers must answer.

**Test.** That one, and `tests/test_keepers_vacated.py`, in which both earlier keepers return to an old store.

**Cost.** None known. Nothing stored or sent has changed.
