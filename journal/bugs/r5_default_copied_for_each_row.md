# A text default was copied for every row

**How it showed.** With a default of 100 KB, reading 30,000 older rows ended the worker, and a `COPY` of 170 KB the coordinator.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** A batch's rows share a default's bytes, so the batch is small until something copies each row's. The scan did, and so did a
load's encoder, which was let through with a buffer of any size. Seals and backups added defaults to a whole row group, after sizing it.

**Fix.** A scan has the default as a dictionary of one entry. `BulkLoad::append` cuts rows by the size that they will have, and segments
are cut by their rows' own bytes, where it was by the average row's. Seals and backups count the defaults in each slice, and a seal also
in the size of a file that it might rewrite.

**Test.** `test_a_long_default_is_not_copied_for_each_row` in `tests/faults/test_uncounted_memory.py`; the tests of defaults in
`tests/faults/test_long_rows.py`; `long_values_that_lie_together_make_no_large_segment` in `writer/src/segments.rs`.

**Cost.** A load adds up the size of each row.
