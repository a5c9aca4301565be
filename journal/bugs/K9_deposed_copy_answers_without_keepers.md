# A deposed copy of an embedded catalog answered while it reached no keeper

**How it showed.** A coordinator hung, and a copy of it confirmed a change. The first woke, reached no worker, and answered without the change. It was a known issue.

**Cause.** It took the keepers' silence for their outage, and answered from what it had.

**Fix.** It answers only within a second of a keeper's word (`standing` in `keepers/src/outage.rs`). A copy takes over from every keeper, so one that has kept running is enough, or any half. It still waits for half if they answer.

**What failed.** Seed 27 broke the first attempt. The coordinator's own unfinished repair had changed the keepers, and the copy took over only from the new ones. So a keeper does not count once a repair here [has begun to unseat it](repair_cut_short_stops_embedded_queries.md).
Refusing heartbeats too left workers whose disks had all failed out of service for good, so those are still answered.

**Test.** `copies_of_an_embedded_store_confirm_one_history` in the simulation. `test_a_deposed_copy_that_reaches_no_keeper_gives_no_stale_answer`.

**Cost.** Availability. With every keeper down, an embedded catalog gives `58000` for listings, cached results and roles' logins too. `system.workers` and the users of `users.toml` still work.

## Beside a keeper that was replaced

The first copy could still be cut off together with w0, while the second took over from w1, w2 and an empty w0 at another address. The old w0 then bore the first copy out, and its answers were stale.

The first copy sees just what it would if w1 and w2 had died. The second sees just what it would if the first and w0 had. So one of them must wait.

| Who waits | Why not, or why |
|---|---|
| The first, for half of the keepers | Not built. A query that needs one replica must be answered when two workers have died |
| The first, if it has been paused | Not built. A cut needs no pause |
| The second, unless the old address refuses connections | Not built. A firewall can refuse for a worker that runs |
| **The second, for the old w0, a worker at its address or with its disk, or an operator** | It takes a coordinator and a keeper that both move at once, and an operator is at work then |

The error asks the operator to make sure that the last coordinator has stopped. `--accept-loss-after` then goes on, and begins no era (`check_fence` in `keepers/src/verdict.rs`).

**Elsewhere.** A takeover that stopped halfway looked like the coordinator's own ballot at the next try. That try now makes the same check, and waits out the first copy's second too.

**Test.** `a_copy_of_an_embedded_store_takes_over_from_no_replacement` in the simulation, as a script and with seeds. `test_a_deposed_copy_that_reaches_only_a_replaced_keeper_gives_no_stale_answer`, and the test after it.

**Cost.** That command. A start on an old or empty file takes 1.25 s longer.

## Beside a keeper whose disk was copied

**How it showed.** An outside test replaced w0 from a *copy* of its disk. That passed for a keeper that had moved, so nobody was asked, and the old w0 still bore the first copy out.

**Cause.** We took a disk for proof that the process which had it was gone.

**Fix.** A takeover now waits for every keeper that has moved, with any disk, unless the last *coordinator* is proved to have ended (`catalog/src/runs.rs`). The store lists its runs, and there are two proofs.

| Proof | Why a copy cannot have it |
|---|---|
| The run wrote that it had stopped, after it had begun to refuse everything | A copy from before that lacks the entry |
| The next run holds the lock that it held: the same boot, device and inode | A copy is another inode, or under another kernel |

A run that starts later on the original disk is no danger. It needs a ballot of its own, and so most keepers.
0.2.0 lists no runs, and never reads the new key. Its folders must open at new addresses, so after its runs only a keeper without its disk is waited for, as before. Beside a copied disk it stays unfenced.
We first counted its runs as ended, since it answers without any keeper anyway. An outside test of the fix showed that it then also *commits*, beside a keeper that was replaced empty and one more lost disk
(`test_a_coordinator_of_the_last_release_is_not_taken_to_have_ended`).

**What cannot start by itself.** The coordinator was killed, its machine has restarted or its disk is elsewhere, and it and a keeper both have new addresses. The new nodes see the same in two histories.

1. The power failed, and all came back with their disks at new addresses.
2. The disks were copied as they ran. The coordinator and w0 still run, cut off from the rest, and answer on the word of one keeper.

Going on is right in the first, and gives stale reads in the second. So an operator is asked.

**Not chosen.** To let a cluster through if *all* of its keepers have moved: the second history fits that too, and the simulation shows the stale read. Proofs from the keepers: each would need its own, where the coordinator's one is enough.

**Elsewhere.** An unfinished takeover was known by its first list, which need not be one keeper's if the keepers were being changed.

**What failed.** At first any list of one keeper counted. An outside test of the fix moved a worker during a start, and the cluster asked, though the last coordinator had ended or had never moved.
Now only a repair that has somebody to fence makes a list for each keeper, and only such a step counts (`a_move_during_a_start_waits_only_if_the_last_coordinator_may_still_run`).

**Test.** `a_copy_of_an_embedded_store_takes_over_from_no_copy_of_a_keeper` in the simulation, as a script and with seeds. The last three tests of `test_keepers_predecessors.py`.

**Cost.** That command, in the case above. One more write when an embedded catalog's coordinator starts, and one when it stops.
