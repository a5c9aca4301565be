# Two replicas in one zone were a quorum

**How it showed.** A zone's only worker was replaced, which gave every bucket two replicas in another zone. Those two confirmed a commit, that zone lost
its disks, and the table never read again. Nothing had warned.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Quorums counted voters, and not zones.

**Fix.** One function, `is_quorum`, serves commits, staging and seals: a majority, in two zones wherever the voters are. A move that puts two voters in
one zone waits until a voter of another has the heads too. A timeout never leaves the workers in one zone. `CREATE TABLE`, `DRAIN WORKER` and
`berth_buckets_short_of_zones` say when there are too few.

**Test.** `test_lost_disks.py`; the writer's simulation with two zones; `promotion.rs` and `failure_detector.rs`.

**Cost.** Availability, with two zones only. One of three replicas is then alone in its zone, and while it is down its buckets take no commits. No rule can
keep both promises there, and a failed commit is better than a lost one. `replicas = 4` keeps both.

**What failed.** Not replacing the last worker of a *third* zone was dropped on paper: with its dead replica kept, a commit needs both others, so any
further failure stops commits, and there are two copies and not three.
