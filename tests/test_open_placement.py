"""Where a cluster still does with fewer zones than it has."""

from cluster import comes_true, settings
from keepers import first_rows
from known_bugs import expect, known_bug


@known_bug("a move that gives a bucket its third zone waits for every open transaction, on any table")
def test_an_open_transaction_keeps_no_bucket_from_its_third_zone(start_cluster):
    cluster = start_cluster(workers=4, flags=settings(coordinator="replace-after=10s"))
    cluster.sql("CREATE TABLE t WITH (buckets = 4) AS SELECT 1 AS n; CREATE TABLE notes AS SELECT 1 AS n")
    alone = cluster.node("w1")

    def fewest_zones():
        voters = "system.replicas r JOIN system.workers w ON w.name = r.worker WHERE table_name = 't'"
        return min(first_rows(cluster, f"SELECT count(DISTINCT w.zone) FROM {voters} GROUP BY bucket"))[0]

    assert fewest_zones() == 3
    alone.kill()
    first_rows(cluster, "SELECT 1 FROM system.workers WHERE name = 'w1' AND state = 'removed'")
    with cluster.connect() as db:
        db.execute("BEGIN; UPDATE notes SET n = 2; TABLE notes")
        assert fewest_zones() == 2
        alone.start()
        expect(comes_true(lambda: fewest_zones() == 3, 30))
