# A deposed copy of an embedded catalog confirmed commits again

**How it showed.** The coordinator hung, and a copy on another machine confirmed a change with w0 and w1. Then w1 lost its disk while w0 was away, and the first coordinator woke.
It confirmed changes with the empty w1 and with w2, which had missed it all. An outside test of the keepers found it in 0.2.0.

**Cause.** A sole writer takes restarted keepers at their word, since it has all that it has published. But only the keepers can tell it that it is still the sole writer.

**Fix.** One of the two coordinators has to wait, since each sees only an ordinary fault.

| Who waits | Why not, or why |
|---|---|
| The first, unless half of the keepers have never restarted | Not built. With three workers, one dead worker and one restart would stop commits. That is common, and tests rely on it |
| The first, if it has been paused or has not heard a majority for some time | Not built. It rests on clocks, and stops a cluster in which two workers were down and one is back |
| **The second, until every keeper holds its term** | It costs nothing unless a coordinator moves. Any majority with one sound disk then deposes the first |

Half of a ballot's owner is now a hash of the coordinator's host name and addresses. A start in the same place proves that the last run has ended, and needs only a majority, as before (`is_takeover`).

**What failed.** On paper, promises from all keepers: a repair of the first coordinator that was under way can overwrite one unseen. So each keeper is a list of its own in the first step.

**Elsewhere.** [Keepers that are replaced](j1_replaced_keeper_outvotes_the_others.md). With etcd, ballots are claimed in the one store.

**Test.** `crates/simulation/tests/keepers_predecessors.rs`, as a script and with seeds in which every coordinator runs on a copy; `test_two_copies_of_an_embedded_catalog_confirm_one_history`.

**Cost.** Availability. An embedded catalog's coordinator that starts under a new host name or address waits for every keeper, or for empty workers of their names. No format has changed.
