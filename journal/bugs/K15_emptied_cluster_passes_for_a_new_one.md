# An emptied catalog and an emptied worker passed for a new cluster

**How it showed.** With default settings, they began a new cluster, in which no table existed. It was a known issue.

**Cause.** Every node that is up is just as in a new cluster. Only the setting `established` told them apart, and it was off.

**Fix.** It is on. A new cluster takes `berth coordinator --vouch new`, as etcd's members do. That leaves a file in the coordinator's folder, which goes once a worker has joined, so it cannot be forgotten there.

**What failed.** Both on paper. A wait for earlier workers helps only if one is up. A mark among the credentials needs a folder that coordinators can write to, and that is never copied afresh.

**Test.** `tests/test_new_cluster.py`.

**Cost.** One more command in an installation by hand. `berth up` and existing clusters need nothing.
