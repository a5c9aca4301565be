# A cancelled fragment had waited for the worker that finished

**How it showed.** The console blamed the one instance that was done. An outside trial of the console found it at c10d57bf.

**Cause.** It chose the last among those that were done.

**Fix.** Instances that the query's end stopped come first.

**Test.** `tests/test_console_truth.py`.

**Cost.** None.
