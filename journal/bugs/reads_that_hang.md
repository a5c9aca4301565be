# Queries waited for their timeouts on a disk whose reads hung

**How it showed.** A scan or a spilled result on a hung disk never failed, although the worker was called down. If only one file hung, the worker stayed healthy.
An outside test of failing disks found it at c10d57bf.

**Cause.** Only commits were given up when the disk failed, and the worker went on answering probes. The disk's probe used one block of its own. The tests froze file systems, under which reads still work.

**Fix.** The probe also waits for the scans' reads that are in flight. Once the disk has hung, an attempt or a fetch that stands still for 2 s fails, and is retried elsewhere.

**Rejected.** Failing every attempt at once. If only writes hang, the worker may hold the last copy, and can still read it.

**What is left.** A peer that copies from such a worker still waits up to 30 s, and an instance that spills to it keeps its memory.

**Test.** `test_a_query_whose_only_replica_hangs_in_one_file_gets_an_error` in `tests/faults/test_hung_reads.py`. The spilled result was shown only by the outside test, which now passes.

**Cost.** Two changes of a small set for each read from the disk. That was not timed.
