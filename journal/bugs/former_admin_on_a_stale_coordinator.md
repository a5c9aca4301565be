# A former admin saw and stopped others' work, on a coordinator that had not heard

**How it showed.** After `ALTER ROLE boss NOSUPERUSER` was confirmed, an open session of that role still listed everybody's queries and could cancel any session of any coordinator.
Its own coordinator had been paused, or was cut off from etcd. In the second case this lasted as long as the cut. No rows of tables could be read or changed.

**Cause.** System tables, `pg_stat_activity`, its functions and `CANCEL QUERY` went by the coordinator's cached catalog, so that they work in an outage.

**Fix.** For those, a role that the cache takes for an admin is confirmed with the catalog first (`confirm_admin`). Other roles reach only their own work, and go on without it.

**Test.** `test_a_coordinator_that_was_paused_takes_no_former_admin_for_one`.

**Cost.** One read of the catalog for each such statement of such a role. In an outage they fail, and it takes an admin of `users.toml` to look at the cluster.
