# Hundreds of open transactions kept the garbage of others

**How it showed.** Beside 270 idle transactions that had written a row each, a load that was rolled back stayed on the disk.

**Cause.** Past 256, a coordinator's transactions shared writers, and so fences.

**Fix.** They never share one. Writers past the 256th are retired once they are idle, which to the workers is the same as a fence past all their commits.

**Test.** `faults/test_room_on_disks.py`.

**Cost.** Every desired state lists up to two writers for each open transaction that has written, which only `connections-max` bounds.
