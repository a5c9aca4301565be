# The disk's queue: reading ahead of the core, and dashboards first

## The problem

A miss used to read on the thread that ran the query. On a worker with one core, that core stood idle for every read, and so did every
other query. The kernel also read ahead of each one by up to `read_ahead_kb`, which is 8 MiB on the machines that we measure on, and it served a
dashboard's 30 kB in turn with a repair's gigabytes.

## The options

Only the last was built. The others were set aside by argument, and not by measurement.

| Option | Why not |
|---|---|
| Mapping the files | A page fault blocks the core just as a read does, and a bad sector ends the process with SIGBUS. |
| `io_uring` | Container runtimes often forbid it, so threads would be needed as well. |
| Handing every read to a thread | Most reads find their bytes in the kernel's cache, and take less time than the handing over. |
| The kernel's I/O priorities | They belong to threads and not to queries, and the usual scheduler for fast disks ignores them. |
| **Trying without waiting, and then a queue of our own** | Chosen. |

A scan first reads with `RWF_NOWAIT`. If the bytes are not there, the row group is put by with its progress, and the scan goes on to the
next. So reading ahead needs no plan of its own, and late materialisation still reads only the pages that the filters leave.

The order is by deadline, and a query's deadlines slip as it reads more. That needs no estimate of which queries are dashboards. The order is
ours only while requests wait with us, so the disk is given 2 MiB at a time: 10 ms of a disk of 200 MiB/s.

## What we got wrong

- Once scans no longer blocked, a worker with a slow disk looked idle to placement. Time spent waiting for the disk now counts as slowness.
- The first scan of a sealed file still blocked, for the three reads that list its row groups. Those are now queued too.
- Upkeep read a whole range in one call if the queue was empty when it began, and the scrub bypassed the queue. Both now look again after each MiB.

The last two were found by reading the code. The constants have not been compared with others.
