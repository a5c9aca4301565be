# An empty file hides every `_day=` partition

**How it showed.** The load succeeded with no rows.
An outside test of the fixes found it. 0.2.0 was right.

**Cause.** `drop_hidden` took such a folder for a column only if all files lay in one, empty ones too, and else dropped it in silence.

**Fix.** Empty files do not count. A folder is dropped only if it has a prefix before a column of its depth, as `_old_day=` has, and a notice says so. It is read if all data lies in such folders, with only their like beside them. Anything else is refused.

**Test.** `tests/test_files_beside_others.py` and `tests/test_mixed_files.py`. `tests/test_files_agree.py` has the single cases.

**Cost.** A `README` beside `_day=1/` is an error until the place says `_day=*`.
