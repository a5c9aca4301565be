# A pull waits on a paused peer, and commits fail

**Seen** once, in `test_a_worker_that_stays_away_is_replaced_and_may_come_back`, and not in 28 further runs of it. With one of a bucket's three voters paused, two commits got `58000`.
Another voter lagged, and its log shows that it took 14 s to catch up. A commit gives up after 8.

**The likely cause** is from reading, since no log names the calls. A pull claims its replicas, so a commit that wants a newer head waits for it. If the first peer to describe a head is then paused, the transfer fails after 3.6 s.
By then the other peer may have collected that head. The pull went on to mend it from all peers that had described it, the paused one too, and began two more rounds. Each call to that peer took another 3.6 s.

| Option | |
|---|---|
| Let a commit's pull take over the claim | Two transfers would adopt the same links. Not built |
| One round for a background pull | A query's pull of an old head holds the claim as long. Not built |
| **A pull does not go back to a peer that has failed while another answered** | It then ends after one wait, and its caller asks for the newest head. A peer that only missed the first round's short deadline is asked again |

`crates/replication/tests/peers/hung.rs` counts the calls to such a peer, and failed before.
