# One unreadable listing erased a snapshot

**How it showed.** An outside test of disks found it at 0.2.0. One bit flipped in the listing of a snapshot's link, and the worker deleted the sound
file. Another outside test got the same on three replicas, by read errors at a start, and by failed syncs.

**Cause.** Packs that were set aside, and files that nothing listed, went once the newest heads were here.

**Fix.** Packs stay aside until the snapshots' heads are here too, and salvage reads them again for those. A missing pack leaves no sign, so a replica
that lacks such a link keeps all that it had at its start, unless its disk is nearly full.

**Elsewhere.** Compaction and collection went on if a held link could not be written. The replica now keeps its chain until it is. By reading, a link
could also be acknowledged by a later sync, after its own pack had failed one and lost bytes. It now fails if any write was lost since it began.
`crates/storage/tests/unreadable.rs` shows the store's part of that.

**Test.** `crates/storage/tests/changes/held.rs`.

**Cost.** While a snapshot's head is lost and a pack is set aside, the worker deletes no file, as for a lost table. `DROP SNAPSHOT` ends that.
