# A lone update was not run again, over Flight SQL or with a Flush

**How it showed.** About 70 of 100 updates of one counter got `40001`, by ADBC's `executemany` and by pg8000. An outside test of clients found it at c10d57bf.

**Cause.** `run_last` was used only if the very next message was Sync, or if no parameters came with a Flight update.

**Fix.** The connection looks past Flush and Close for a Sync that has arrived. A Flush before such a Sync no longer sends the tag ahead of the commit. Flight holds each row back until it knows whether another follows.

**What is left.** A client that waits for its Flush before it sends Sync may yet send more, so nothing can be committed for it.

**What failed.** We ran such a change again at its Sync, if that gave the count that the client had been told. An outside test showed that this overwrote a rival's commit after a pipeline's read,
and that a `DELETE` took a row which was inserted after its answer. An equal count does not mean the same rows, so we undid it. Only locks on rows could spare this client its `40001`.

**Test.** `tests/test_pipelines.py`: `test_a_lone_update_is_run_again`.

**Cost.** None.
