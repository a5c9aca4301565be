# COPY swapped the columns of a file without a header

**How it showed.** With `data.csv`, whose header had another order than the table, and `data-2.csv` without one, payer and payee were swapped.
An outside test of the lake found it at c10d57bf.

**Cause.** Only the file that sorts first was looked at.

**Fix.** A load either takes files by position or takes headers in another order, and workers refuse the other kind. See [Reading files together](../one-reading.md).

**Test.** `tests/test_files_agree.py`.

**Cost.** The starts of up to 1,024 files are read first.
