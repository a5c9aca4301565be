# A total was loaded if a blank line followed it

**How it showed.** One more line end after `Total,3` doubled the sum.
An outside test of the lake found it at c10d57bf.

**Cause.** The last row was the one with no byte after it.

**Fix.** From a total, the reader looks past empty rows, notes of one field, and totals of another rank.

**Test.** `tests/test_files_agree.py`.

**Cost.** None.
