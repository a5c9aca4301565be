# A coordinator still answered from what etcd had left, if an override's era began late

**How it showed.** After `--vouch present`, a coordinator that had been away, or had just started, lacked a commit that another had confirmed, and brought back later.
The developer of [the first fix](reads_before_an_era_begins.md) left it as a known issue.

**Cause.** Only a wait of 2 s kept coordinators from etcd until the era began. Only the overridden member began it, so if that went down again, nobody did.

**Fix.** The Raft term is the fence (`catalog/src/store/overrides.rs`). The overridden member leaps to a far later term, in the write that gives it its log, so every quorum that its word allows has that term.
Each reply of etcd names its term, an era records the leap that it makes up for, and a coordinator takes no reply with a leap that is not on record. Any member begins the era. The wait and the file `vouch-used` are gone.

Its developer found three relatives by reading, and closed them with no test of their own:
- A request that was in a member's log before the leap is answered in its old term. The member now waits out etcd's limit on a request before it leaps.
- A fenced write still takes effect, though nobody learns of it. It could take the version of a confirmed commit, and pass for it. An era now counts etcd's last change as doubtful.
- A coordinator could begin one more era after another had read the last. Now an era is settled by a change in the log, and nobody reads it before.

**Test.** `test_no_coordinator_reads_what_etcd_has_left_however_late_the_era_begins` in `test_lost_disks.py`, and `an_override_begins_one_era_however_many_members_see_to_it` in `catalog/tests/stores.rs`.

**Cost.** An override takes 7 s longer, and an election even if the others have a quorum. Each transaction reads one more key, `override`, which earlier builds pass over. Statements no longer wait 2 s after an outage.
The fence needs this build on the overridden member and on the coordinator.

**What failed.** An entry that the member puts into its own log. That is to win an election without votes: if the other two have a quorum after all, it undoes their commits.
