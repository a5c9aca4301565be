# A spill to a hung disk outlived its query

**How it showed.** Half a minute after its query had ended, an instance still held 61 MiB. On a coordinator's hung disk, an idle cursor could not be read on. An outside test of failed disks found both.

**Cause.** The thread that held the memory was the one that waited in the kernel.

**Fix.** A helper thread makes each call to a spill file. A worker abandons the call once the attempt is unwanted. A coordinator does after 7 s, and leaves the result on the workers.
While an abandoned call is out, no further write is begun, so each caller leaves one thread and one block behind at most.

**What failed.** The helper freed each block, so a test that counts memory by thread saw a sort grow. Blocks now come back.

**Not chosen.** A fixed time for each call would fail spills on a disk that is only slow.

**Test.** `faults/test_single_faults.py`.

**Cost.** Two switches of thread for each block that is written, or is read and not in the kernel's cache. Joins that spill [took 7.0 s for 5.0](../cost-of-fixes.md).
