# A bucket could grow too large to be purged

**How it showed.** One bucket was loaded, and sealed as it grew, until its worker refused rows. `VACUUM` then never ended, whether a tenth of the rows had been deleted or four fifths.

**Cause.** The reserve for rewriting sealed files was at most a third of the disk. The bucket took most of the rest, and a purge frees nothing until it has written all of it again.

**Fix.** The reserve is at least the worker's largest bucket (`storage/src/room.rs`). Files of older seals do not count, since no purge writes them.

**Test.** `faults/test_room_on_disks.py`.

**Cost.** A worker refuses rows once it has less room than its largest bucket takes, also if an earlier build let that grow. Such a bucket needs a larger disk.
