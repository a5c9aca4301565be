"""Tables that nobody uses cost the cluster nothing."""

from cluster import wait_until
from test_keys import SECRET, files_with, keep_secret


def test_workers_are_not_told_again_of_tables_that_have_not_changed(start_cluster):
    cluster = start_cluster(workers=3)
    (coordinator,) = cluster.coordinators

    def bytes_to_make_and_drop_a_table():
        """Its rows go only once every worker has had a new desired state."""
        sent = coordinator.metric("berth_bytes_sent")
        cluster.sql("CREATE TABLE brief WITH (buckets = 1) AS SELECT 1 AS k")
        wait_until(lambda: all(worker.metric("berth_replicas") for worker in cluster.workers), "its replicas")
        cluster.sql("DROP TABLE brief PURGE")
        wait_until(lambda: not any(worker.metric("berth_replicas") for worker in cluster.workers), "their deletion")
        return coordinator.metric("berth_bytes_sent") - sent

    for number in range(20):
        cluster.sql(f"CREATE TABLE idle{number} (k BIGINT) WITH (buckets = 8192)")
    bytes_to_make_and_drop_a_table()
    replicas = 20 * 8192 * 3
    assert bytes_to_make_and_drop_a_table() < replicas


def test_a_worker_with_many_idle_replicas_still_catches_up_compacts_and_purges(start_cluster):
    cluster = start_cluster(workers=3)
    for number in range(10):
        cluster.sql(f"CREATE TABLE idle{number} (k BIGINT) WITH (buckets = 8192)")
    keep_secret(cluster)
    behind, *others = cluster.workers
    with behind.cut_off(), cluster.connect() as db:
        for id in range(2, 200):
            db.execute("INSERT INTO t VALUES (%s, 'plain')", [id])
        db.execute("DELETE FROM t WHERE id = 1")
        db.execute("VACUUM t")
    wait_until(lambda: not files_with(cluster, SECRET), "the row to be gone")
    wait_until(lambda: all(worker.metric("berth_links") < 100 for worker in cluster.workers), "compaction")
    for worker in others:
        worker.kill()
    assert cluster.sql("SELECT count(*), min(id) FROM t") == [(198, 2)]
