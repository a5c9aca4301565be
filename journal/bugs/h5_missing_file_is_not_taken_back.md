# A file that was missing at the start was never taken back

**How it showed.** An outside test of disks found it at 0.2.0. Nor did any log name a missing or damaged file, as the manual says.

**Cause.** A worker knew only the names that it saw at its start.

**Fix.** It looks at the path of a file that it wants. The log has the path of each damaged file, and once that of each that nobody gives.

**What is left.** A pack that is put back under a running worker is copied from, but no purge erases it before a restart.

**Test.** `tests/faults/test_files_put_back.py`.

**Cost.** One `stat` before each download.
