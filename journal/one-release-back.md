# Run beside one release, and upgrade the others by a stop

**The problem.** 0.2 could run beside 0.1.0, which confirms commits without keepers. That took [a second protocol](keepers.md#beside-a-release-that-has-none): witnesses, inquiries, marks,
a lineage, a watch, forks, terms that lapse, and doubts in etcd's terms. It ran through the keepers' repair, the simulation had none of it, and it still left one known loss and three outages.
Each of those needed old code to be running. Over forty constants said what might be sent to which build.

**The rule.** Below feature version 7, no node of another build may run. The first change that this build makes to such a catalog raises it to 7, and it refuses every other change until then.
So all code that sends or proposes may take 7 for granted. Only a replay still asks about earlier versions.

## Choices

| Question | Options | Chosen |
|---|---|---|
| To which version is a stopped cluster raised? | 8 would spare `FINISH UPGRADE`. But a worker that last ran 0.2.1 holds up a raise to 8, so workers would have to join first, at the old version | 7, which no member can hold up |
| Keepers first, or the raise? | With keepers first, a paused coordinator of 0.1.0 can wake during the repair and confirm two commits, and the repair's last write replaces them | The raise. It is one compare-and-swap, after which that build can read nothing |
| When are old views converted? | At the raise, nobody need remember a step. But their time zone was never stored, and `FINISH UPGRADE` takes it from the operator's session. A guess of UTC could not be undone | In `FINISH UPGRADE`. Until then they are read as they were written |
| What is halfway up? | Any catalog that a later build has touched would include version 6 under 0.2.1, whose keepers follow today's protocol | Version 5 with keepers. There the store and the keepers may each have confirmed commits that the other lacks |
| Binaries of 0.2.1 at version 5 or 6? | Raising beside them is safe at 6, but ends the operator's way back to 0.2.0 unasked, and they cannot replay the raise if a dead worker last ran 0.2.0 | They are another build, so they stop. Or `FINISH UPGRADE` is run there first |
| Whom does the first start after 0.1.0 wait for? | Most workers, as for older builds. But 0.1.0 told a commit to two witnesses, and of six workers those may be the two that are late | Every active worker, as 0.2 did |

The refusal of a halfway cluster is made wherever a catalog is found with keepers: in the store, before anything is written, and in a keeper's chain, in case the store is an older copy.

## What stays

- **`asks_room`, always set,** and the prefix of sessions' ids. 0.2.1 goes by both.
- **A worker asks a new coordinator for a call that only 0.2.1 has.** We had meant to refuse by the cluster's version, but no heartbeat's reply has it, and 0.2.0's replies are the same as 0.2.1's.
  Under a coordinator of 0.2.1 a worker cannot see the version, except in an order to seal, which it refuses below 7. The operator is then stopped at the first upgraded coordinator.
- **Members of etcd still wait for each other at a start.** That was kept for 0.1.0's sake, and could now be tried without. It is not simulated, so it was left.

## An embedded catalog of 0.2.0, opened elsewhere

A coordinator that takes over an embedded catalog must know that the last one has ended, if a keeper has moved too. 0.2.0 left no proof of that, so 0.2.1 took any keeper with its disk to have moved.
If the disks were copies, and the old machines only hung, the old coordinator answered again from its own version.

| Option | Why not, or why |
|---|---|
| Call it the operator's fault, since the steps say to stop all nodes | A hung machine looks stopped |
| Always ask the operator | Every folder of 0.2.0 that is opened at new addresses would wait, also on the same machine |
| **Ask unless the keeper's old address answers, or refuses the connection** | Either shows that the old run has ended. Silence does not. A firewall that rejects in a hung machine's name would defeat it |

## What it gained

About 1,300 lines of the crates, and with them a write of a mark in each append, and a call to the witnesses in each commit, during an upgrade. Nothing was timed: neither happened at version 7.
