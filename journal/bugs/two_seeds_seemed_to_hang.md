# Two seeds of the simulation seemed to hang: they are only late

**How it showed.** Seeds 2328 and 2719 failed with `Hang`, in a run of more seeds than CI has.

**Cause.** Neither query was stuck. Both are storms on a network that loses or delays many of its messages, and both have a result in dozens of waves whose inputs are lost again and again.
New rows reset the bounds on retries, so they go on. The check allows 60 s. 2328 gives up after 87 s, as a query may in a storm, and 2719 has the right rows after 65 s.
Nothing waits for ever: a result has only so many waves, and a real query has its timeout.

**Change.** The check is as strict as before, and both seeds still fail it. It now follows a late query to its end, and says `Late` or `Hang`.

**A wrong guess.** We first took both for answered, since `Late` did not say. Of the seeds from 1,000 to 3,999, no other is late, and none hangs.

**Not chosen.** A bound on all of a query's time in recovery would make both seeds pass, with `58000` in place of 2719's answer. It would also bring back [an earlier bug](restarts_in_turn_fail_a_long_result.md).

**Test.** `a_result_that_is_often_replayed_ends_though_late` in `crates/simulation/tests/seeds.rs`.
