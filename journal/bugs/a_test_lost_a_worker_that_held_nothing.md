# A test of large results sometimes lost a worker that no longer mattered

**How it showed.** `tests/faults/test_results.py` failed once with "the loss did not matter". The rows were exact, but nothing had been retried.

**Cause.** The test was wrong. It stops the holder of the first output, and takes that for a bucket of 41 MB. On a busy host the scheduler learns higher costs, and splits
the bucket. The coordinator has then read all of the first split before its holder is stopped. With thirty clusters at once, nothing was retried in 22 of 181 tries, and 21 of those had a split bucket.
In the other, we take it that the worker served on after `SIGSTOP` was sent, which the test did not wait for. That is not proven.

**Fix.** The cases that need whole buckets turn splitting off, and keep all their assertions. A pause is waited for, until every thread has stopped. Berth did not change.

**Test.** Split buckets, which those cases met by chance, have a test of their own in the same file.

**Cost.** Four more cases.
