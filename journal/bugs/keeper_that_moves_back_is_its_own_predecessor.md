# A keeper that moved back was taken for its own predecessor

**How it showed.** An outside test started a keeper at a new address, cut the power before its copy of the catalog had arrived, and started it at its first address. Statements got `58000`. No release had it, and nothing was lost.

**Cause.** Its disk seated it at this address and the best term elsewhere, which is how `pass_over_predecessors` knows a replaced worker. Nothing on the disk told the two apart.

**Fix.** A keeper notes each of its runs in its log before that run first answers, and so before a term can seat it. A disk that the seated run has had is no predecessor's.

**What failed.** On paper, going by its promise of the term's ballot. A repair may ask a real predecessor for that promise, and need not wait for that of a keeper that has moved.
With only the last eight runs noted, about one seed in a thousand stayed stuck. It now forgets them only once a term has reached it.

**Test.** `move_and_move_back` in the simulation, and `test_a_keeper_that_moved_just_before_a_power_cut_moves_back`.

**Cost.** One more field in the kept log and in replies, from feature version 7 on. The first write after a start rewrites the log. That now comes before the keeper's first answer, where it came before its first promise.
A disk that is put back to before the move is a predecessor's in every byte, and must be emptied.
