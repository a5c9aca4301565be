# Labels in an unnamed first field were dropped unseen

**How it showed.** Years or postal codes beside an empty corner were left out, with no notice from `COPY` or `read_csv`.
An outside test of the lake found it at c10d57bf.

**Cause.** Any digits passed for row numbers, and only `berth load` showed notices.

**Fix.** Padded digits never pass. If the file lacks a column of the table, the numbers must count from 0. Statements give the notices too. Demanding that count always would refuse every filtered frame of pandas.

**Test.** `tests/test_files_agree.py`.

**Cost.** Such a load may need `--ignore column1`.
