# Deleted equal rows returned on a worker that went back to 0.2.0

**How it showed.** The test of an upgrade and its way back failed when 0.2.0 started before a seal was installed. The test then got a wait for the seal, which hid the bug.

**Cause.** [w2's fix](w2_deleted_equal_rows_come_back.md) changed only how merged tombstones are read. This build still wrote them in the form that 0.2.0 misreads, and kept those that 0.2.0 had written.

**Fix.** A merge gives all tombstones of one digest the same other columns. A start writes again, under its id, each segment in which they differ. The wait is out of the test.

**What is left.** 0.2.0 still has its own bug in whatever it merges after it is back.

**Test.** `tests/faults/test_storage_in_an_upgrade.py`, with merges by either build, and no seal.

**Cost.** A start reads each unsealed segment of digests once more. A merge of such tombstones builds one more hash table. No format changes.
