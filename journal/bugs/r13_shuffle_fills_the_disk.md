# One join's shuffle filled a worker's disk

**How it showed.** A reader's join took all 2,200 MiB, a dozen times over, and ended in `58000`. Other sessions' commits failed meanwhile.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Only operators counted what they spilled. Exchange buffers did not, and the limit knew nothing of what the tables had taken since the start.

**Fix.** All spill files share one `SpillDisk`. Together they take no more than they leave free beyond the store's reserve. An attempt that finds no room is retried, since
that one disk may be full of other things. The third time the query fails with `53100`.

**Test.** `faults/test_room_on_disks.py` watches the disk during such a join, and commits beside one.

**Cost.** One `statvfs` for each 256 KiB. Shuffles that needed over half of the free disk now fail. While one query has all the room, others that must spill there can fail too.
