# Full disks never recovered, even after a table was dropped

**How it showed.** Commits filled three disks. `DROP TABLE ... PURGE` made three quarters of every pack garbage, and nothing was freed. `DELETE` got `53100` too.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** A pack is deleted only after its live bytes are copied, and commits, merges and pulls took the last byte. Nothing kept room for a seal either.

**Fix.** Every write names its purpose, and leaves what the later steps need (`storage/src/room.rs`): rows leave room for deletes, deletes for seals,
and seals for rewriting a pack. Links always pass. A nearly full store folds its links without merging, rewrites packs for less garbage, and builds and copies
seals one at a time. A pull may use the seals' room only if it brings a seal that is smaller than what it replaces.
This refuses writes, and deletes nothing that was not garbage before.

**Test.** `faults/test_room_on_disks.py` fills the disks, and then drops a table, or deletes rows from one of 1, 2 or 64 buckets.

**What failed.** With 64 buckets a first version was too slow, since each seal that was refused rested longer: a builder now waits for the room that its last seal frees.
And a worker that was behind stayed full, since it kept deleted packs open, and rewriting had made its packs larger than the reserve.
Then seals under way took the deletes' room, so a little is now kept for deletes alone.

**Cost.** [The reserve](../../docs/storage.md#a-full-disk): a table of one or two buckets can use only about half of a disk. One `fstatvfs` for each write.
It is a rule and not a file, so another program can still take it.
