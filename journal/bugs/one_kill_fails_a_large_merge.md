# One kill failed a large MERGE into a table without a key

**How it showed.** A tester of the core found it. A `MERGE` of a million rows got `58000` when a worker was killed after the writer had had its first rows. With a primary key it succeeded.

**Cause.** A joined table without a key has its rows told apart by two `random()`s, and a window is shuffled by those. So a second making deals the rows to other waves, and the replay never matches what was sent.
`UPDATE ... FROM` and `DELETE ... USING` have the same tags, and any change that calls a volatile function met the same end.

**Fix.** The client has seen none of a change's rows. So the session undoes the statement and runs it again, as it did already for more digits (`frontend/src/session/change.rs`). So it does for a `CREATE TABLE AS`.
It gives up at the fourth loss, since the statement may be what kills the workers.

**Test.** `test_a_change_whose_rows_come_out_otherwise_is_run_again`, in `faults/test_results.py`.

**Cost.** The statement's time again, where it used to fail.

**Left.** The writer cannot undo one statement of a transaction that had written over 1 MiB before it, so there the error stays. It is a known issue, with a test.
A shuffle without the tags would mend that for these three statements. But the planner does not follow which columns vary through a join, and the other keys of the `MERGE`'s window are computed from a tag too.
