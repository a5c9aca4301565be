# While etcd stayed full, a worker that restarted did not serve

**How it showed.** Live data filled etcd, and three workers were restarted in turn. None became healthy, and from the second on every query failed. Nothing was lost, and a larger quota ended it.
An outside check of clients' records found it. 0.2.0 has it too.

**Cause.** A worker serves only once its start is in the catalog, and counts as a keeper only after a repair. Both are writes, and a full etcd takes none.

**Fix.** A reserve (`catalog/src/store/quota.rs`). Each member keeps two numbers under a key of its own: where growth must stop, and where etcd refuses writes. A coordinator reads them and the database's size
every 2 s, and before an append if etcd has had an election or half of the room may be gone. It refuses the changes that a full keeper would get refused, and lets the rest take the reserve.
A member that starts with more than its quota allows runs etcd with a limit of its present size and a whole reserve, or lowering the quota would lock the cluster.

| Not chosen | Why |
|---|---|
| The leader's probe sets a key while etcd is nearly full | It looks once a second, and a burst passes a small reserve sooner. A coordinator knows the size of a change before it sends it |
| The reserve on top of `quota` | Then `quota` bounds nothing, and history is defragmented only 2 GiB later |
| etcd's own report of its quota | Only 3.6 and later give it |

Serving without the record is no way out. A transaction's rows are synced on w0 and w1, and w1 restarts with an old disk. Once etcd has room, the commit would count w1's earlier sync, and be confirmed with one copy.
That loses it with w0's disk.

**What failed.** At first an election did not count. A commit then got in just after the quota had been lowered, and a test found that.

**Test.** `tests/test_full_etcd.py`. As an expected failure it once passed, on a busy machine. Six more runs did not show that again, and its cause is not known.

**Cost.** Two small requests from each coordinator every 2 s, and from each member every 5 s. A quota under 4 GiB holds half as much. An etcd that `berth catalog` does not run has no reserve.
