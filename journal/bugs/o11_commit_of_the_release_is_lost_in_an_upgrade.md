# A commit of 0.1.0 was lost with no error during an upgrade

**How it showed.** Halfway through an upgrade, the coordinator of 0.1.0 confirmed a `REVOKE` while the workers and the upgraded coordinator were down. etcd's disks were put back, and only the upgraded coordinator was started,
as the known issues advised. The role read the table again. It was a known issue, and an outside test of upgrades showed that the advice does not help.

**Cause.** That release waits only a second for its witnesses. The commit is then on no disk, and what is left looks just like a power cut.

**Fix.** The commit cannot be brought back, but it need not be lost in silence: such a power cut now waits for an operator too. Until `FINISH UPGRADE`, upgraded coordinators record in etcd which earlier coordinators run, and
etcd's last election (`catalog/src/watch.rs`). Disks go back only before an election. If the record has missed one, an inquiry ends only once those very coordinators are seen to run on, or by `--accept-loss-after`.
If nothing else is amiss, that begins no era. A coordinator that has not heard etcd for 2 s, and finds a new election, begins an inquiry.

**What failed.** Both on paper. Asking after every restart of etcd until `FINISH UPGRADE` would stop every upgrade that is made with the cluster shut down, and clusters in which no earlier coordinator is left.
Shutting that release out of etcd would end rolling upgrades.

**Test.** `test_a_commit_that_the_release_confirmed_without_witnesses_is_not_lost_in_silence`. The simulation has no earlier build.

**Cost.** Only while a cluster that came from 0.1.0 has not finished its upgrade: an operator's command after etcd and an earlier coordinator have stopped together, two more reads of etcd a second, and the key `watch`, which earlier releases pass over.
No feature version can gate that key, since it is of use only at version 5. It goes with `FINISH UPGRADE`.
A coordinator of 0.2.0 counts as an earlier one, since its session does not say what it is.

**Left.** A coordinator of 0.1.0 that starts on the restored disks still serves from them. And if it both started and confirmed after the snapshot, with no worker running, no disk knows that it ran. No code of a later build runs in either history.

## Why the operator cannot be spared

Take two histories from step 2 of an upgrade. In both, the workers and the upgraded coordinator stop first.

1. A moment later the rest stop too. That is a plain power cut.
2. At that moment the other disks are snapshotted. 0.1.0 confirms a commit, the rest stop, and the snapshot is put back.

Every disk then has the same bytes in both. A build that serves after the first serves after the second, without the commit. 0.2.0 did, and four of its tests of upgrades were cases of the first history.
The same holds if the workers never stop, since 0.1.0 does without them after a second's cut, which leaves them no trace. So either those tests gain the operator's step, or a confirmed `REVOKE` is undone in silence.
Nothing that this build can store makes 0.1.0 wait longer: it decides that by the kind of its catalog alone.

`tests/faults/test_unwitnessed_commits.py` has both histories, as known bugs.

## Why a coordinator of 0.1.0 cannot be stopped

One zone of three has been upgraded, and is switched off. The other two run only 0.1.0, and have two members of etcd, a coordinator and two workers, so they serve.

1. Their disks are snapshotted.
2. The workers are cut off for a second, and the coordinator confirms a `REVOKE` without them.
3. Those nodes stop, the snapshot is put back, and they start. The role reads the table again.

No instruction of a later build runs in any step. It could only have left something behind beforehand that keeps 0.1.0 from confirming in step 2, or from starting in step 3. But step 3 has the same disks as a plain restart of
those zones, and a rollback needs both that and their commits. So the loss can be closed only by giving up rolling upgrades and rollbacks from that release.
