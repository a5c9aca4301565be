# The workers' key could not be revoked

**How it showed.** After a leak of `worker.key`, the only way out was a new folder of credentials: a stop of the whole cluster, and a new authority for every client.
It was a known limit.

**Cause.** Nodes took up new files while they ran, but no command made a new authority for workers, and a connection that was open stayed so for good.

**Fix.** `berth credentials --revoke-worker-key` makes a new authority and key for the workers. A node that stops trusting an authority ends all its connections to other nodes, in both directions.

**Not done.** All workers still share the key. A key for each, with its name in it, would stop one from posing as another. But any worker fetches any bucket from its peers, so one key would still read every row, until each fetch carried a coordinator's signed permission.

**Test.** `tests/test_revoked_key.py`. For the shared key, `test_each_worker_has_a_certificate_of_its_own` in `tests/test_open_secrets.py` is expected to fail.

**Cost.** Nodes with the new files cannot reach those with the old, so queries may fail until all have them.
