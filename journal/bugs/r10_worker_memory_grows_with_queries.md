# A worker's size grew with the number of its queries

**How it showed.** With 672 MiB allowed, forty scans of values of 40 MB took a worker to 1,240 MiB, and forty plans of 14 MB to 1,930. Five statements that made
values of tens of megabytes passed the room by 70 to 150 MiB in the audit's `hostile` and `hostile_writer`.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Only operators reserved memory, and expressions for the length of one poll. Nobody counted a plan, a row group that was being decoded, a batch in a paused
driver, the copies that a buffer makes, a page that was being served or fetched, or a reply that waited for its socket.

**Fix.** All of that is *in transit* (`exec/src/memory/transit.rs`), and is reserved before it is made. It counts against the worker's limit past an allowance of 64 MiB,
and never against the query's own, so a full worker and a small `berth.query_memory` still move rows.

| What | When it is refused |
|---|---|
| A scan's pages, columns and batches; batches between operators; an aggregate's last step before it spills; a spilled long row; a buffer's copies | The drivers start again, alone, as for any lack of memory. The first in line may have all of the worker, and the others half, so that one finishes |
| A plan, from when its message arrives | It waits if its message fits in what is spare. Otherwise the worker refuses it as busy |
| A page that is served, until it is written | It waits. A connection has 16 MiB of pages unsent at most, so a paused reader keeps little |
| A page that is fetched, from before it is asked for | The reader names its room, and is told the size of a page that is larger. With nothing spare, pages are fetched one at a time |

Every wait ends after 20 s. A query whose attempts keep being refused gets `53000`, where it got `58000`. The cache of plans has a limit in bytes. A row of over 500 MiB gets `53200`
at once, where no frame could carry it and it was tried twelve times. Large spill files are closed on a thread of their own, and a query is no longer dropped under the lock of the leases.

**Test.** `faults/test_memory_in_transit.py`, and those in `transit.rs`, `rpc/tests/calls.rs` and `exchange/tests/spill.rs`. With 672 MiB allowed, before and after:

| At once | Before | After |
|---|---|---|
| 12 results of rows of 40 MB | 881 MiB | 377 |
| 20 `count(DISTINCT ...)` of values of 29 MB | 728 | 405 |
| 20 sorts of them | 762 | 416 |

In `hostile` (seed 517) and `hostile_writer` (610), workers held 769 MiB at most of the 1,024 allowed.

**Cost.** `Fetch` and `Page` have one more field each; they never pass between builds. A page that is larger than its reader expected is made twice and takes another round trip.
To read and send on a value takes three times its size of `memory`, so a small worker now refuses some that it used to overshoot for. Queries over long values take turns.

**Left.** Each holder has up to 256 KiB that is not counted, and
an attempt's reply up to 512 KiB. A page that cannot be served for 20 s counts as lost, and is made again.
