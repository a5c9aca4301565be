# A commit that no majority could check said that replicas were missing

**How it showed.** An `UPDATE` was open while two workers restarted in turn, under a feed of other keys. Its `COMMIT` got `58000` after 8 s, with every worker healthy.

**Cause.** A voter that catches up by a peer's shortcut lacks the missed commits' own segments, and abstains from a check against them. That is `40001`. But under a
feed the parent had always moved before anybody looked, which forgot the abstention and kept the failure.

**Fix.** The abstentions are looked at before the rebase, and decide the error once the commit has been stuck for its time. So the client is told to run it again.

**Test.** `test_restarts_in_turn_do_not_fail_an_open_update` in `tests/faults/test_delays.py` fails outright on any error but `40001`.

**Cost.** None.

**Left.** The transaction still fails, with no rival. For it to commit, a voter would have to fetch the links of all commits above the watermark, and not a shortcut.
