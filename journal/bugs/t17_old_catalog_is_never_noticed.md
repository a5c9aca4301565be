# An old catalog that had caught up in numbers was never noticed

**How it showed.** An embedded catalog was rolled back with two of three workers, and made as many versions as it had lost. The third worker was let in,
and gave up the only copy of confirmed rows. Two coordinators on copies of one catalog both confirmed commits, for the same reason.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Workers remembered only the number of a version.

**Fix.** Each opening of the file begins an epoch with a random id, and a worker remembers the epoch that made its version. The coordinator checks that
in each heartbeat. The worker checks it in each reply and each `Remember`, so it follows one history, and only one copy can have a majority.

**Test.** `test_lost_disks.py`, for both.

**Cost.** One more write when the coordinator starts. The catalog has a key `epochs`, outside its log, and the worker's `cluster-` file has 16 more bytes.
fcc8f3c passes over both, and what it has written is compared by number.
