# Hidden names with = in them were read

**How it showed.** `_old_year=2025/` beside `year=2025/` doubled a sum.
An outside test of the lake found it at c10d57bf.

**Cause.** Any such name passed as the folder of a column that begins with `_`.

**Fix.** It is one only if [all data lies in such folders](marker_hides_partitions.md). A file's own name never is. Hiding all of them would have emptied tables that are partitioned by `_day`.

**Test.** `tests/test_files_agree.py`.

**Cost.** None.
