# A write that succeeded was also listed as failed

**How it showed.** A large `INSERT` had a second row, with `57014`, in the console and the history. An outside trial of the console found it at c10d57bf.

**Cause.** A write starts on its coordinator, and starts again on the workers once it proves large. Each run had a record. So had each run of a lone update that queued for its row, or lost its commit.

**Fix.** A record whose statement is run again is withdrawn.

**Test.** `tests/test_console_truth.py`.

**Cost.** The CPU time of the earlier runs is in no listing. A run that meets a conflict before its commit is still listed, with `40001`.
