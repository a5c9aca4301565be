# A coordinator that was far from etcd, or had a large entry, never won beside a busy one

**Who found it.** Reproductions from outside, with no fault.

**How it showed.** A load into a table of 1,500 columns ran into its timeout while another coordinator took small commits, and left 20 MB a second in etcd. With 40 ms more on the way to etcd, so did a one-row `INSERT`.

**Cause.** The winner of a compare-and-swap yields for half of its own append. A loser whose try is longer than the winner's whole cycle always lost, and wrote its chunks again each time.

**Fix.** After six losses in a row, or 150 ms of them in which others have appended six entries, a coordinator asks for a turn: `catalog/src/log/turns.rs`. The others see that in the reply to their next append, and wait until it has won, or for four times its last try.

**What that broke.** A tester from outside put one coordinator a second away from etcd. Its turns stopped all others' commits for 6 s at a time, half of the time. So those who wait now keep a budget for each asker: an eighth of their time, with 1.5 s of credit for a burst. A wait ends after 1.5 s, and a turn that has outlasted it gets its asker no other for 12 s.

The same tester put all three coordinators 0.2 s from etcd, with six writers of one bucket. At first 150 ms of losses were enough, so every single loss brought a turn, with three more round trips. The holder of the table's lock then outlasted its 500 ms, and was passed over. Commits fell from 89 a minute to 55, and the longest wait rose from 8 s to 19 s. A coordinator that is as quick as the others loses to about one entry at a time, and a starved one to many, so the entries now count too. That gave 91 commits, and 7 s.

| Weighed | Outcome |
|---|---|
| A longer yield for every contender | It would slow coordinators that are alike, and no fixed time suits every entry |
| Chunks that outlive a lost try | It ends the flood, but not the starving, and their keys have the version |
| A budget that the asker keeps | It learns how long its turn was only when the others have paid |
| One budget for all askers | A slow coordinator would use up that of one with a large entry |
| Three losses before any turn | Not tried. A starved coordinator would pay for two more slow tries, and write its chunks for each |
| The lock queue | To join it is an append too |

**Test.** `tests/test_commit_bursts.py` has the large entries. The far coordinators were run by hand. `appender.rs` has when a turn is asked for, `log/turns/tests.rs` the budget, and `faults/test_far_coordinator.py` what stays open.

**Cost.** Each append reads one more range of keys. The other coordinators' commits pause during a turn, for 1.5 s at most. A coordinator whose turn needs longer, as with 0.3 s or more to etcd, still starves beside a busy one. Turns begin with feature version 9, since earlier releases would not wait.
