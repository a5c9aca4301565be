# A commit that no majority could check said that replicas were missing

**How it showed.** An `UPDATE` was open while two workers restarted in turn, under a feed of other keys. Its `COMMIT` got `58000` after 8 s, with every worker healthy.

**Cause.** A voter that catches up by a peer's shortcut lacks the missed commits' own segments, and abstains from a check against them. That is `40001`. But under a
feed the parent had always moved before anybody looked, which forgot the abstention and kept the failure.

**Fix.** Every replica that can check a commit comes to the same verdict. So once one has passed it, those that abstained are asked again at once, to link it without
that check. A commit that no voter can check gets `40001`, and the abstentions are looked at before the rebase.

**Test.** `test_restarts_in_turn_do_not_fail_an_open_update` in `tests/faults/test_delays.py`.

**Cost.** One more round of links for such a commit.

**Left.** If every voter has missed some commit, the transaction still fails with no rival. For it to commit, a voter would have to fetch the links of all commits above the watermark, and not a shortcut.
