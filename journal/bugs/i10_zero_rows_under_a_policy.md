# A role under a policy was shown 0 rows

**How it showed.** The page of tables gave a hidden size as zero. An outside trial of the console found it at c10d57bf.

**Cause.** Such a role is given an empty table's sizes.

**Fix.** The page shows no figure.

**Test.** `tests/test_console_truth.py`.

**Cost.** None.
