# The page of statements miscounted failures

**How it showed.** A write that was rolled back counted as a success, and unrelated bad writes as failures of one statement. An outside trial of the console found it at c10d57bf.

**Cause.** A write was counted when it ended, before its transaction did. Statements that were never planned shared one shape.

**Fix.** A rollback corrects the count, and such a statement has the shape of its text.

**Test.** `tests/test_console_truth.py`.

**Cost.** The first 8 KiB of a statement that was not planned are skimmed once more.
