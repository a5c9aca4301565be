# The disk's queue: reading ahead of the core, and dashboards first

## The problem

A miss used to read on the thread that ran the query. On a worker with one core, that core stood idle for every read, and so did every
other query. The kernel also read ahead of each one by up to `read_ahead_kb`, which is 8 MiB on the machines that we measure on, and it served a
dashboard's 30 kB in turn with a repair's gigabytes.

## The options

Only the last was built, and it was [refined later](#coming-back-for-a-read). The others were set aside by argument, and not by measurement.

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

## Coming back for a read

At [Monday's real size](little-memory.md) the files leave the kernel's cache every 10 s. With a quarter of the rows, 135 tiles took 6.8 s of the workers' CPU from the kernel's cache, and 10.1 s when
it lacked 960 MB. The reading threads alone were 14% of the profile. Most reads are a column of 5,000 rows, of about 12 kB, and each cost four switches between threads.

The floor is from a small C program that reads scattered pieces of a cold file, 32 at a time. Microseconds of CPU for a read, in one run on a busy virtual machine:

| Bytes | 3,000 | 12,000 | 48,000 | 192,000 |
|---|---|---|---|---|
| Blocking, one by one, and without the handing over | 48 | 37 | 77 | 189 |
| Asked for with `WILLNEED`, and read later without waiting | 5.5 | 8.3 | 18 | 58 |
| From the kernel's cache | 1.5 | 3.2 | 12 | 45 |

So the cost was the sleeping, and not the disk. Only one read in fifteen had yet to arrive when its turn came.

A scan now tells the kernel to fetch, goes on, and tries its oldest miss again before it begins another. Only when it has nothing else to do does one read go to a thread, which waits for it. A disk that is slow
then makes the scan wait as before, and a hung one is still found by the probe.

| Three pairs of runs, with evictions every 5 s | CPU ms | MB from the disk |
|---|---|---|
| A thread for each read | 15,975; 8,006; 8,519 | 1,267; 663; 876 |
| **Coming back** | 13,032; 6,388; 6,773 | 1,250; 606; 771 |

The threads are now 1.7%. What is left of a cold read is the kernel's: about 9 µs to give a request to the virtual disk and take its interrupt, and 1.2 µs for each page.

**The order had to survive.** Reads that the kernel has begun are outside our queue, so they count toward the 2 MiB that the disk may have, and beyond that everything queues as before.
To count each until its scan came back would not do: a paused scan may never come, and would send everybody else the slow way. So an arrival vouches for all the reads that began before it, which needs two counters and no owner.

- **`RWF_NOWAIT` alone seemed enough,** since this kernel begins the read that it refuses. As far as we know many older ones do not, so the advice is always given. It costs under 1 µs.
- **A trap in the old rule:** a postponed reader did not even look in the kernel's cache while anything was queued. On a busy core something nearly always was, so jobs sent their cached reads through threads too.
- One request for neighbouring columns would pay up to a gap of about 30 kB, and spare perhaps 3% of such tiles. It would read bytes that nobody wants from disks that are bound by those, and was not built.
- `io_uring` could give the device many requests at once. It is still forbidden in too many places.
