# A dropped role read `system.workers`, and no admin could list sessions while etcd was down

**How it showed.** On a coordinator that was paused or cut off, the open session of a role that had been dropped still read the `system` tables.
And without etcd, `pg_stat_activity` failed even for the admin of `users.toml`, who so could not find a session to end.

**Cause.** Only roles that are admins were confirmed with the catalog. `pg_stat_activity` has the roles' numbers, and so waited for the newest catalog as a list of roles does.

**Fix.** Every role is confirmed before it reads a `system` table, but for its own rows of `system.queries`. `pg_stat_activity` takes the numbers from the cached catalog.

**Test.** `tests/test_roles_in_an_outage.py`.

**Cost.** One read of the catalog for each such statement of a role, which fails in an outage. The users of `users.toml` need none.
