# HEADER MATCH of a place checked nothing

**How it showed.** A header that named no column was loaded by position.
An outside test of the lake found it at c10d57bf.

**Cause.** The parser turned `match` into `true`.

**Fix.** Each header must name all the columns in their order, as in PostgreSQL, but for those of folders and `IGNORE`.

**Test.** `tests/test_files_agree.py`.

**Cost.** None.
