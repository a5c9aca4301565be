# A refilling worker said that it was healthy

**Found by** a reproduction from outside, after reading the repair loop.

**How it showed.** After a large `DELETE`, a wiped worker passed `/healthz` with half of its replicas unfetched. Replacing three disks in turn by that check lost rows of another table.

**Cause.** Two passes that fetched no byte counted as "the peers have no more". But the one background pull may be deriving delete bitmaps, or waiting for a slow page.

**Fix.** Each replica that it lacks must also be stalled: no peer has given or offered it, for 3 s.
The first fix learned that from pulls alone. Each takes 256 replicas and waits 11 s for a silent peer, so a tester's worker that lacked 11,000 never became healthy. After a fruitless pass it now asks all peers at once what they have (`replication/src/survey.rs`).

**Test.** `tests/faults/test_slow_refills.py`.

**Cost.** Beside a bucket that is lost for good, a worker is healthy a few seconds later. Peers that are down still count as having nothing, or workers that start in turn would wait for each other.
