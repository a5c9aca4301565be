# A name in another case was another column

**How it showed.** `beløp` and `BELØP` in two files, or `amount` and `Amount` in two lines of JSON, were two columns, so a sum missed rows.
An outside test of the lake found it at c10d57bf.

**Cause.** Six places matched names, each in its own way, and most folded only ASCII.

**Fix.** `Names` in `formats/names.rs` does it for all of them. See [Reading files together](../one-reading.md).

**Test.** `tests/test_files_agree.py`.

**Cost.** None.
