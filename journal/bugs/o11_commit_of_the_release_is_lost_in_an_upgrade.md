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
A coordinator of 0.2.0 counts as an earlier one, since its session does not say what it is.

**Left.** A coordinator of 0.1.0 that starts on the restored disks still serves from them. And if it both started and confirmed after the snapshot, with no worker running, no disk knows that it ran. No code of a later build runs in either history.
