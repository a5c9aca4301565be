# Putting a missing pack back destroyed a later commit

**How it showed.** An outside test of disks found it at 0.2.0. The newest pack was missing at a start. The next one got its name, and the operator
then wrote over it.

**Cause.** A new pack had the highest number on the disk, plus one.

**Fix.** Numbers are the clock's microseconds. They still ascend if the clock goes back, by gaps of up to a million.

**What else was weighed.** A file with the highest number could be lost together with the pack, and needs room on a full disk.

**Test.** `tests/faults/test_files_put_back.py`.

**Cost.** Packs have longer names. Earlier builds read them.
