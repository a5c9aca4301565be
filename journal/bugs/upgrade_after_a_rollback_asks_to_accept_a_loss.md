# An upgrade from 0.1.0 after a rollback asks to accept a loss

**Open.**

**How it showed.** An upgrade was taken to step 2 and rolled back. etcd's members and the other coordinator were restarted in turn. In the next upgrade, the upgraded coordinator gave `58000` and asked for `--accept-loss-after`.
The coordinator of 0.1.0 went on serving. An outside test of the keepers found it.

**Cause.** The key `watch` (`catalog/src/watch.rs`) outlives the rollback, and nobody renews it. It has then missed an election, and names a session that has ended. That is also all that shows of a restored etcd that has lost a commit of 0.1.0.

**What failed.** Both on paper. If a coordinator deleted the key as it stops, a commit of 0.1.0 during a plain restart of that coordinator could be lost in silence.
If any running coordinator of 0.1.0 could vouch for etcd, so could one that started on the restored disks. The key stays, since the silent loss that it prevents is worse.

**Way out.** Run the command in the error. If no disk of etcd was restored or emptied, it loses nothing.

**Test.** `tests/faults/test_upgrade_after_a_rollback.py`, as a known bug.
