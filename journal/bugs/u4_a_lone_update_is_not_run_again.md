# A lone update was not run again, over Flight SQL or with a Flush

**How it showed.** About 70 of 100 updates of one counter got `40001`, by ADBC's `executemany` and by pg8000. An outside test of clients found it at c10d57bf.

**Cause.** `run_last` was used only if the very next message was Sync, or if no parameters came with a Flight update.

**Fix.** The connection looks past Flush and Close for a Sync that has arrived. A Flush before such a Sync no longer sends the tag ahead of the commit. Flight holds each row back until it knows whether another follows.

**What is left.** A client that waits for its Flush before it sends Sync may yet send more, so nothing can be committed for it.

**Test.** `tests/test_pipelines.py`: `test_a_lone_update_is_run_again`.

**Cost.** None.
