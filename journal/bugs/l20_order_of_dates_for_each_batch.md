# The order of dates in Parquet's text was forgotten with each batch

**How it showed.** A sound file of 20,000 rows was refused, and a stray date swapped day and month of the rows after it.
An outside test of the lake found it at c10d57bf.

**Cause.** Each batch began with a fresh `Speller`.

**Fix.** The order is that of the file's first date that shows one. See [Reading files together](../one-reading.md).

**Test.** `tests/test_files_agree.py`.

**Cost.** The column is read up to that date once more for each piece of the file.
