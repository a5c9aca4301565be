# berth load stored NULL for a folder's column

**How it showed.** `berth load sales/year=2026`, or a glob, succeeded with `year` NULL.
An outside test of the lake found it at c10d57bf.

**Cause.** A folder in the address itself counted only if the files differed in it.

**Fix.** Every `name=value` folder counts, as for `COPY`. The same check now covers a key that only some lines of JSON have, and CSV without a header.

**Test.** `tests/test_files_agree.py`.

**Cost.** `--create` below such a folder needs `--ignore`.
