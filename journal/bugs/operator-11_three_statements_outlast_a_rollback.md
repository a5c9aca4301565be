# PRUNE, DRAIN WORKER and FINISH UPGRADE outlasted a ROLLBACK

**How it showed.** Each was accepted after `BEGIN`, and stayed in force. An outside test of the operator's tools found it at c10d57bf.

**Cause.** They act outside the transaction, and lacked the check that snapshots have.

**Fix.** Each gets `25001` after `BEGIN` or a write.

**Elsewhere.** `VACUUM` and `RESUME` had the check. `BACKUP` and exports only add files, and are still allowed.

**Test.** `tests/test_session_and_catalog.py`.

**Cost.** A client must send them in autocommit.
