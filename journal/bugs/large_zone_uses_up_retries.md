# The loss of a large zone failed queries

**How it showed.** In the simulation's `--stress zone`, 30 of 160 clusters of 600 workers had a query fail with `58000`: "workers keep failing to read each other's rows", or "every worker that was tried has failed it".

**Cause.** A query met the zone's 200 workers one by one, and gives up after 16 lost outputs or 12 tries. Its retries went to workers that were about to fail too. If they came back at once, each retry of a reader
complained of another producer, so none ever had a second witness.

**Fix.** After three failed workers in one zone a query keeps out of that zone, and gives up all its outputs there with the next that is lost (`supervisor/query/outage.rs`). A retry that cannot read from the
zone that its predecessor could not read from is a second witness.

**Test.** Six of those seeds are in `simulation/tests/seeds.rs`.

**Cost.** A query that meets three unrelated failures in one zone may compute a third of its work again, and then uses two zones.

**Tried since.** A zone of six real workers in eighteen was killed, restarted or paused, up to 1.5 s apart, again and again for four minutes under joins, aggregates, windows and sorted results. All 2,553 queries got the right rows.
