"""Two prunes that each remove what the other keeps do not leave a location empty."""

import threading
from concurrent.futures import ThreadPoolExecutor

from cluster import ask
from lakes import cluster_with_s3


def test_a_prune_that_was_paused_spares_the_last_backup(tmp_path):
    reached, released = threading.Event(), threading.Event()

    def hold(method, path):
        if method == "PUT" and path.endswith("/abandoned") and not reached.is_set():
            reached.set(), released.wait()

    with cluster_with_s3(tmp_path, workers=1) as cluster, ThreadPoolExecutor() as pool:
        db, place = cluster.connect(), cluster.store.url("backups")
        db.execute("CREATE TABLE t AS SELECT 1 AS n")
        db.execute(f"BACKUP TO '{place}'")
        db.execute("INSERT INTO t VALUES (2)")
        db.execute(f"BACKUP TO '{place}'")
        newest = max(path.name for path in cluster.store.path("backups/backups").iterdir())
        cluster.proxy.fault = hold
        paused = pool.submit(ask, cluster.connect(), f"PRUNE BACKUPS FROM '{place}' KEEP 1")
        try:
            assert reached.wait(60)
            assert ask(db, f"PRUNE BACKUP '{newest}' FROM '{place}'")[0][:2] == (1, 1)
        finally:
            released.set()
        assert paused.result() == "53000"
        db.execute(f"RESTORE TABLE t AS again FROM '{place}'")
        assert ask(db, "TABLE again") == [(1,)]
