# On a hung disk, one idle cursor froze its coordinator

**How it showed.** Other sessions got neither rows nor their timeouts.
An outside test of failing disks found it at c10d57bf.

**Cause.** An unread result was written to disk on a thread of the I/O runtime.

**Fix.** The thread hands its other tasks over before it touches that file.

**What is left.** That cursor itself waits for the disk. By the code, so does whatever logs to a `--log-file` or an `--audit-file` there.

**Test.** `test_a_coordinator_whose_disk_hangs_under_an_idle_cursor_serves_others` in `tests/faults/test_hung_reads.py`.

**Cost.** A thread for each cursor that waits for the disk.
