# A coordinator that was far from etcd, or had a large entry, never won beside a busy one

**Who found it.** Reproductions from outside, with no fault.

**How it showed.** A load into a table of 1,500 columns ran into its timeout while another coordinator took small commits, and left 20 MB a second in etcd. With 40 ms more on the way to etcd, so did a one-row `INSERT`.

**Cause.** The winner of a compare-and-swap yields for half of its own append. A loser whose try is longer than the winner's whole cycle always lost, and wrote its chunks again each time.

**Fix.** After six losses in a row, or 150 ms of them, a coordinator asks for a turn: `catalog/src/log/turns.rs`. The others see that in the reply to their next append, and wait until it has won, or for four times its last try.

| Weighed | Outcome |
|---|---|
| A longer yield for every contender | It would slow coordinators that are alike, and no fixed time suits every entry |
| Chunks that outlive a lost try | It ends the flood, but not the starving, and their keys have the version |
| The lock queue | To join it is an append too |

**Test.** `tests/test_commit_bursts.py` has the large entries. The far coordinator was run by hand.

**Cost.** Each append reads one more range of keys. The other coordinators' commits pause during a turn, for 10 s at most. Turns begin with feature version 9, since earlier releases would not wait.
