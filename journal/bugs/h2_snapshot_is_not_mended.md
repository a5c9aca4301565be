# A snapshot's file was never mended

**How it showed.** An outside test of disks found it at 0.2.0. Each replica had one bad bit, in another block. The snapshot stayed unreadable, even
after the good file was put back. Passing read errors did the same.

**Cause.** A held head was only ever fetched whole, from one peer.

**Fix.** `held_repair.rs` takes the steps of the newest rows, with the same code for the pieces: one peer, all peers, and then this disk.

**Test.** `tests/faults/test_snapshot_repair.py`.

**Cost.** A head that nobody gives is asked for every 8 s, where it was every 120 s.
