# The test of a worker's key failed by chance

**How it showed.** In one whole run of CI, a coordinator still showed its old certificate after it had logged three renewals.

**Cause.** The test was wrong. A coordinator with etcd has four followers of those files, and the one for clients happened to be last.

**Fix.** It waits for all four.

**Test.** `tests/test_certificates.py`.

**Cost.** None.
