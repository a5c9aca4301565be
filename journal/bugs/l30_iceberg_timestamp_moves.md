# Iceberg's timestamp moved with the session's zone

**How it showed.** A file that marked it as UTC gave 21:00 for noon in Tokyo, and filters lost the row.
An outside test of the lake found it at c10d57bf.

**Cause.** The table's type overrode the file's in one direction only.

**Fix.** It does in both, and also for the statistics of row groups, which had been read in the session's zone.

**Test.** `tests/test_iceberg_histories.py`.

**Cost.** None.
