# With etcd, keepers with full disks stopped every query

**How it showed.** Another program filled two of three workers' disks. After 85 views, changes got `58000` or `40003`, and then every query did. An outside test of full disks found it in 0.2.0.

**Cause.** The kept log used up the room that it had set aside. An entry then lay in etcd that most keepers could not take, and a read that heard from the one that had it insisted on it.

**Fix.** A full keeper says how much room it has left, and gets checkpoints early, which make more. A change that most keepers have no room for gets `53100` before it is appended (`check_room`).
The last 128 KiB are for drops, deletes and upkeep. If an entry is stuck all the same, a read passes over it once half of the keepers say that they lack it.

**Test.** `test_full_keepers_refuse_growth_and_go_on_answering`. The simulation has the read.

**Cost.** A keeper's status has a new field, which 0.2.0 passes over, and each write looks at the file's length.

**Left.** A single change of over 256 KiB can still meet a disk that has just filled, and get `40003`. A coordinator of an embedded catalog that restarts needs room for a checkpoint on most keepers.
