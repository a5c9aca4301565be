# An old snapshot kept every later version

**How it showed.** Beside an idle `REPEATABLE READ` transaction, a table of 2 MiB that was overwritten five times kept all five on the disks. Links and segments grew
with the commits too, in memory and in what a peer is sent for a repair, which in the end would not have fitted a message.

**Cause.** Workers knew only the watermark, which is the oldest pin, and kept every head from there on.

**Fix.** A heartbeat's reply says which versions no coordinator has pinned. A replica drops a head that was the newest only at such versions, 10 s after its successor came
(`storage/src/thin.rs`). The old transaction may still change rows, so the keys that those commits wrote stay, each once (`storage/src/changes/join.rs`).
A large transaction now pins every version that its changes read, and not only the oldest.

**Why nothing needed goes.** The newest head, the seals' bases, commits that may still win, and all that those stand on are never dropped. A read of a head that has gone is refused, and a check abstains.

**What was rejected.** Comparing a row's values at the two versions needs no keys, but would let two `SELECT ... FOR UPDATE` of one row both commit.

**Test.** `faults/test_room_on_disks.py`, `faults/test_old_pins.py`, and the model in `storage/tests/changes`, which now has long pins.

**Cost.** It begins with feature version 5, since earlier coordinators pin too little. A pin still keeps the commits of a heartbeat or two before it, and a worker that restarts keeps those of the 15 s before that.
In a table without a key, the keys are [the whole of each deleted row](snapshot_keeps_later_keyless_rows.md). Each coordinator tells of its 32 longest gaps between pins, and what lies in the others stays.
