# A look at CSV took a coordinator past its memory

**How it showed.** One line of 50 MB, or many files with an open quote, took gigabytes.
An outside test of the lake found it at c10d57bf.

**Cause.** Each field took 24 bytes, and up to 256 threads each held such a row.

**Fix.** Fields past 10,000 are only counted, and one look at a time goes on with a row over 256 KiB. A first version took turns by the bytes read, which would have put sound files in the queue too.
The two cases then still took 326 and 532 MiB that no quota counted. So a long row is charged to its user, six times, before its buffer grows.

**Test.** `tests/test_lake_memory.py`.

**Cost.** A coordinator of 512 MiB refuses a row of over 32 MiB at the start of a file (`53200`). Files with long rows are looked at in turn.
