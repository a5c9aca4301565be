# A member of a history that was given up deposed a sound leader

**How it showed.** `test_a_member_that_hung_while_an_operator_overrode_the_others_wait_rejoins` failed once in CI: the member had not rejoined after 20 s. Its logs were not kept.
In 20 further runs on a busy host it did not fail. But in 5 of the 8 whose logs were read, the member stood for election.

**Cause.** Its commit index is beyond the others' logs, so its writes never come back, while its reads are answered. That is the proof of a [stalled leader](etcd_leader_commits_nothing.md),
so it stood every 2 s. It cannot win, but each time the others are without a leader for about a second. It looks every 4 s for whether its history was given up, and that needs them to have one.
The two periods can keep in step. That is the probable cause of the failure, and it was not reproduced.

**Fix.** A stall means that nothing is committed, on any follower. The member notes the others' commit indexes once its first write is overdue, and stands only if none has moved since (`berth/src/etcd/stall.rs`).

| Not chosen | Why |
|---|---|
| Compare histories before standing | That waits 2 s for a leader that has really stalled |
| Send the writes through the other followers too | On a busy host those are slow as well, so time would decide |

**Test.** The same test now also asserts that the member did not stand.
