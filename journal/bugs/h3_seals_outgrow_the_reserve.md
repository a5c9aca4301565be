# Seals outgrew the reserve

**How it showed.** An outside test of disks found it at 0.2.0. Rows that came together shared a text, and `sort_by` spread them. Seals of 14 MiB
filled a disk of 64. `DELETE` then got `53100`, and `VACUUM` never ended.

**Cause.** The reserve counts on files that are no larger than what they replace.

**Fix.** Seals keep to that. Unless the disk has room for the rows uncompressed, each large segment becomes files of its own, and no large files are
merged.

**What else was weighed.** Reserving by the ratio of earlier seals comes too late for a first load. Moving a stalled seal past the `DELETE` does not
help while that is refused.

**Elsewhere.** By reading, sealed markers counted against the room for deletes for good. They no longer do. The test in `crates/storage/src/room.rs` shows that.

**Test.** `tests/faults/test_swelling_seals.py`.

**Cost.** A nearly full disk gets more and smaller files, which slows scans, until later seals have room to merge them.
