# A lone update was not run again, over Flight SQL or with a Flush

**How it showed.** About 70 of 100 updates of one counter got `40001`, by ADBC's `executemany` and by pg8000. An outside test of clients found it at c10d57bf.

**Cause.** `run_last` was used only if the very next message was Sync, or if no parameters came with a Flight update.

**Fix.** The connection looks past Flush and Close for a Sync that has arrived. A Flush before such a Sync no longer sends the tag ahead of the commit. Flight holds each row back until it knows whether another follows.

A client that waits for its Flush before it sends Sync may yet send more, so nothing can be committed for it. If Sync then comes and the commit conflicts, the change is run again.
That run is committed only if it has the count that the client was told.

**What is left.** With another count, or with `RETURNING`, such a client gets `40001`, since it has seen what no longer holds.

**Test.** `tests/test_pipelines.py`: `test_a_lone_update_is_run_again`, `test_a_lone_change_is_run_again_after_its_tag_was_sent`.

**Cost.** None.
