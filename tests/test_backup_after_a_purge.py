"""A backup that begins after a VACUUM gets no purged row from a replica that has missed that purge."""

import time
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pyarrow.parquet as pq

from cluster import ask, wait_until
from lakes import cluster_with_s3


def test_a_replica_has_passed_the_purge_over_for_a_later_seal(tmp_path):
    has_begun, may_go_on = Event(), Event()

    def hold_up_the_first_table(method, path):
        if method == "PUT" and "/tables/" in path and not may_go_on.is_set():
            has_begun.set()
            return "throttle"

    with cluster_with_s3(tmp_path, workers=3) as cluster, cluster.connect() as db, ThreadPoolExecutor() as pool:
        rows = "SELECT k, CASE k % 1000 WHEN 0 THEN 'hush' ELSE md5(k::text) END FROM generate_series({}, {}) k"
        db.execute("CREATE TABLE a AS SELECT 1 AS k; CREATE TABLE t (k INT PRIMARY KEY, s TEXT) WITH (buckets = 12)")
        db.execute(f"INSERT INTO t {rows.format(1, 200_000)}")
        cluster.vacuum("t")
        db.execute("DELETE FROM t WHERE s = 'hush'")
        is_whole = lambda: ask(db, "SELECT 1 FROM system.replicas WHERE state <> 'ok'") == []
        # So that every replica has the delete.
        time.sleep(4)
        cluster.workers[0].kill()
        db.execute("VACUUM t")
        cluster.proxy.fault = hold_up_the_first_table
        backup = pool.submit(cluster.sql, f"BACKUP TO '{cluster.store.url('purged')}'")
        try:
            assert has_begun.wait(60)
            db.execute(f"INSERT INTO t {rows.format(200_001, 300_000)}")
            db.execute("VACUUM t")
            cluster.workers[0].start()
            wait_until(is_whole, "the worker")
            # Its seals come after its rows.
            time.sleep(4)
        finally:
            may_go_on.set()
        backup.result()
        db.execute("DROP TABLE a, t")
        db.execute(f"RESTORE FROM '{cluster.store.url('purged')}'")
        assert ask(db, "SELECT count(*), count(DISTINCT s) FROM t") == [(199_800, 199_800)]
        files = [pq.read_table(file) for file in cluster.store.path("purged").glob("tables/*/*/*.parquet")]
        assert files and not [it for it in files if "c1" in it.column_names and "hush" in it["c1"].to_pylist()]
