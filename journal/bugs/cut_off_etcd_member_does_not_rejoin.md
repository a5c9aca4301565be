# A member of etcd that was cut off did not rejoin

**How it showed.** e2 lagged, e0 was cut off or paused, and e1 started on an old disk. e1 and e2 went on without e0, which stayed unhealthy once it was back.
An outside test of the keepers found it. No release had it, and no stale answer or loss was seen.

**Cause.** We had let two members [go on without the third](../outages-of-keepers.md) after 30 s. That gives up committed entries, and a member learns that its history was given up only when it starts.

**Fix.** That is undone. A member waits for both others, or for an operator, as in 0.2.0.

**What failed.** Both on paper. Going on only if the third refuses connections does not help with a dead machine, and a firewall can refuse for a member that runs.
A probe that ends its own etcd leaves a time in which that votes and answers from the wrong history.

**Test.** `test_a_member_that_hung_while_another_got_an_old_disk_rejoins`.

**Cost.** With one member down, a restart of another still stops the catalog. `test_a_member_restarts_while_another_is_down` shows that, as a known bug.

**Left.** After `--vouch present`, a third member that was only cut off may need a restart. The same file shows that, as a known bug.
