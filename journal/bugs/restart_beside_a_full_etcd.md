# While etcd stays full, a worker that restarts does not serve

**How it showed.** Live data filled etcd, and three workers were restarted in turn. None became healthy, and from the second on every query failed. Nothing was lost, and a larger quota ended it.
An outside check of clients' records found it. 0.2.0 has it too. **It is open.**

**Cause.** A worker serves only once its start is in the catalog, and counts as a keeper only after a repair. Both are writes, and a full etcd takes none.

**Fix.** None yet. A worker must not serve before its start is on record, since its disk may be an old one. A fix would refuse growth some way below etcd's own quota, and keep the rest for upkeep. Coordinators do not know that quota.

Serving without the record is no way out. A transaction's rows are synced on w0 and w1, and w1 restarts with an old disk. Once etcd has room, the commit would count w1's earlier sync, and be confirmed with one copy.
That loses it with w0's disk. The reserve is safe, but has not been built.

**Test.** `tests/test_full_etcd.py`, as a known bug.

**Cost.** None.
