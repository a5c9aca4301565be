# IGNORE left a column in

**How it showed.** With `IGNORE 'card_number'`, a file's `CARD_NUMBER` was loaded, and so was a folder's.
An outside test of the lake found it at c10d57bf.

**Cause.** It alone compared names exactly.

**Fix.** It matches as columns do. See [Reading files together](../one-reading.md).

**Test.** `tests/test_files_agree.py`.

**Cost.** None.
