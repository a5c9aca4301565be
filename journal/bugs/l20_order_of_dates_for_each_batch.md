# The order of dates in Parquet's text was forgotten with each batch

**How it showed.** A sound file of 20,000 rows was refused, and a stray date swapped day and month of the rows after it.
An outside test of the lake found it at c10d57bf.

**Cause.** Each batch began with a fresh `Speller`.

**Fix.** The order is settled before any row is read. See [One reading for all files](../one-reading.md).

**Test.** `tests/test_files_agree.py`.

**Cost.** Footers of up to 1,024 files are read first, if the table has dates and no `DATES` is given.
