# A coordinator whose spare was as old served a catalog that had gone back

**How it showed.** One of etcd's disks was empty, one was old, and the third member had missed commits. They started with no override. A coordinator that had been down as long answered from that catalog,
and its commits could take the place of confirmed ones. The developer of [the wait without a spare](a_coordinator_without_a_spare.md) left it as a known issue. While mending it, its developer found
the same with two old disks, and with a coordinator that was only paused.

**Cause.** The members could see that a disk had lost entries, and took it for the only one. They told nobody, so a spare that agreed with the catalog counted as proof.

**Fix.** A member that starts raises a *doubt* if a disk is empty and the others have no quorum, or if most logs lack an entry that one of them knows to be committed (`etcd/catch_up.rs`). It leaps to a later term,
in the same write with which it catches up, so no quorum forms without the doubt. Every reply of etcd names its term. From the first such reply a coordinator is `Unconfirmed`, whether it has just started or not,
until one has heard half of the workers and has put that on record (`catalog/src/store/doubts.rs`). A worker that has seen a later version stops it, as before. An override clears a doubt too.
So does a coordinator of an earlier build that goes on serving, since the workers keep to it.

**Test.** `test_a_coordinator_with_an_old_spare_...` in `test_lost_disks.py`, which was expected to fail; `test_doubts.py`; and `test_a_doubt_is_cleared_though_...` in `faults/test_upgrade.py`.

**Cost.** If one disk is bad while another member is down or behind, statements wait for the next heartbeats once etcd is back, up to about 2 s, and for as long as most workers are down.
A member with an empty disk may ask for the others' quorum for 4 s. Every request to etcd reads one more key, `doubt`, which earlier builds ignore, as they do the leap.

**What failed.** At first a heartbeat that was under way when the doubt came waited for the workers itself, and so held its worker up: under load, commits stalled for 12 s and some failed. Such a heartbeat now fails at once.
A script that is not kept then restarted two or three members under commits 12 times, 8 of them with an empty disk. Only those 8 raised a doubt, no commit failed, and they went on within 0.7 s of the members' return.

**What was not built.** *Every start waits for the workers.* It misses a coordinator that was paused, and after an ordinary restart nothing would be served while most workers are down.
*The empty member waits for an operator.* Then one lost disk and a power cut would need one too. *It overrides by itself.* That gives up the last second's commits, and tells nobody.

**Left.** Each needs two bad disks or more, and a coordinator that knows no better. The first two have tests in `test_doubts.py` that are expected to fail.

- Logs that are put back to one and the same moment are, byte for byte, those of a restart. Only the wait at every start would find that out.
- Workers hear of a version by their heartbeats, so half of them may have missed the last two seconds, or more if they were away. A commit's links are no better witness. They are made *before* the compare-and-swap, so
  after every power cut there are links of commits that never were, and nothing on the worker tells the two apart. DDL and grants link nothing. Telling most workers before each confirmation, as an embedded catalog does, would close it.
  But that is a sync on hundreds of workers for each commit, and no commit while most are down. [Three of them are told now](the_last_second_before_two_bad_disks.md).
- A request that was under way before the doubt can still take effect. A commit is then not confirmed before the workers are heard, but its version may hide exactly one that was lost.
  A read that lay in the log of a paused leader may be answered in its old term. No test shows these.
