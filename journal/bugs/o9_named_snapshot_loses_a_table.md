# Named snapshots lost tables unannounced

**How it showed.** The manual admitted it, and an outside test showed it at 0.2.0. One `UPDATE` and a `VACUUM` took the whole table from a named
snapshot. So did `purge-after`, a full disk, and any owner's `PURGE`.

**Cause.** Two promises meet here: deleted rows leave the disks, and a snapshot keeps them. Erasure won.

**Fix.** The named snapshot wins, since a late erasure can be made up for and a loss cannot. `VACUUM` names it in a notice, and its rows go when it is
dropped. Its room counts as the tables' does. Only an admin's `PURGE` takes a table from it, with a notice. Automatic snapshots give way as before.

**What else was weighed.** Refusing the `VACUUM` would keep both promises, but fail every nightly job, and `purge-after` has no statement to refuse. A
notice after the loss undoes nothing.

**Elsewhere.** Workers swept only when the last image that outlasted a purge went. Beside a named one that is never, so they now sweep for each.

**Test.** `tests/test_named_snapshots.py`. `tests/faults/test_snapshot_repair.py` has the full disk.

**Cost.** A named snapshot puts off the erasure of its rows, and can fill disks. The log applies `VACUUM` otherwise from feature version 7. Before
that, the coordinator gets the same by two older changes.
