# A request went on after a duplicate key (u1, u9)

**How it showed.** Without `BEGIN`, an `INSERT` of a taken key succeeded, and a `ROLLBACK` and a `DELETE` behind it were run. psycopg fell out of step when the error came only at Sync, and then committed a batch that it reported as failed. An outside test of clients found both at c10d57bf.

**Cause.** Plain inserts, planned ones and `COPY` each left the check to a commit that they assumed would follow at once.

**Fix.** `session/keys.rs` keeps one flag, and checks the keys before any statement but a further `INSERT`, a labelled `COPY` or the commit. The connection checks before it sends the last tag, so the error takes that tag's place, also at a Flush.

**What failed on the way.** At first the keys were checked before DDL and `SET` too. An outside test found that the repeat of a request then got `23505` before it reached its label. Without `BEGIN` those statements now pass, since the failure undoes them.

**Elsewhere.** `DISCARD ALL` in a transaction now gets `25001`, and an unknown savepoint `3B001`. A `40001` can still come at Sync, as a deferred constraint's error does in PostgreSQL.

**Test.** `tests/test_pipelines.py`.

**Cost.** Without `BEGIN`, an `INSERT` of keys that another kind of statement follows costs the replicas one more write, as it did after `BEGIN`. So does each `INSERT ... RETURNING` of a batch.
