# A seal of long values ended every replica, again at each start

**How it showed.** The sixteenth row of 60 MB took each worker in turn past its limits. On small workers so did long keys, several
buckets with a long row each, a tail whose rows were nearly all deleted, and a backup or a restore of long rows.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Upkeep bounded what it held by files' totals and by counts, and not by bytes.

- A merge held a row group of each of up to 32 files, and a copy of its keys.
- The few live rows of a row group kept all of its text.
- A long value was copied up to five times between its page and the next file.
- Seals, uploads and downloads ran as many at once as there were cores for, whatever the memory.

**Fix.**

- Upkeep reads *slices* (`storage/src/slices.rs`): live rows alone, up to a size. The files of a merge share one chunk's worth.
- A slice has a row at least, so a file with a longer row is merged with no other. An older file is measured when it is first due.
- Text goes from its decoded page to Arrow, and from there into the compressor, with no copy.
- The number of builders follows the cache, which lends them its room. Only one at a time reads rows of over 16 MiB.
  A backup's or a restore's buckets share an allowance (`backup/src/allowance.rs`).
- A row that the worker could not hold even alone is not decoded: its pages' headers say how large it is.

**Test.** `tests/faults/test_long_rows.py`; `test_a_seal_of_long_values_stays_within_the_limits` in `tests/faults/test_uncounted_memory.py`;
`storage/tests/seals`: `files_with_a_row_longer_than_a_slice_are_not_merged`.

**Cost.** No format changes. A row group that is larger than its slice, or has deleted rows, is decoded twice, and a file that another
voter built once more to measure it. Tables of long rows keep more files. A worker with under 480 MiB of cache builds one seal at a
time, and restores one large file at a time. A bucket with a row that no voter could hold stayed unsealed, until [a later fix](vacuum_waits_for_a_long_row.md).

**What failed.** On paper: bounding the sum of the files' largest row groups. A small worker would then never merge files of ordinary
wide rows, whose row groups have 16 MiB.
