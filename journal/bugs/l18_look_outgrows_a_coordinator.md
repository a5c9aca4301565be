# A look at CSV took a coordinator past its memory

**How it showed.** One line of 50 MB, or many files with an open quote, took gigabytes.
An outside test of the lake found it at c10d57bf.

**Cause.** Each field took 24 bytes, and up to 256 threads each held such a row.

**Fix.** Fields past 10,000 are only counted, and one look at a time goes on with a row over 256 KiB. A first version took turns by the bytes read, which would have put sound files in the queue too.

**Test.** `tests/test_lake_memory.py`.

**Cost.** The two cases took 326 and 532 MiB. That is bounded, but charged to no quota. Files with long rows are looked at in turn.
