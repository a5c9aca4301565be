"""Many writers at once. The catalog's own tests have the lock queue's bounds."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from aftermath import check_recovered
from cluster import ask
from keepers import enlarge_catalog

WRITERS = 400


def test_commits_that_have_given_up_hold_up_no_later_one(start_cluster):
    cluster = start_cluster(workers=3)
    cluster.sql("CREATE TABLE t (k INT PRIMARY KEY, v INT) WITH (buckets = 1)")
    cluster.sql(f"INSERT INTO t SELECT n, 0 FROM generate_series(1, {WRITERS}) g(n)")

    def update(key, db):
        outcomes = []
        with db:
            while time.monotonic() < ends:
                outcomes.append(ask(db, f"UPDATE t SET v = v + 1 WHERE k = {key}"))
        return outcomes

    with cluster.connect() as reader, ThreadPoolExecutor(WRITERS) as pool:
        # It holds the watermark back, which would clear the queue.
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t")
        sessions = [cluster.connect(options="-c statement_timeout=1s") for _ in range(WRITERS)]
        ends = time.monotonic() + 5
        outcomes = sum(pool.map(update, range(1, WRITERS + 1), sessions), [])
        assert "57014" in outcomes and set(outcomes) <= {None, "53000", "57014"}
        with cluster.connect(options="-c statement_timeout=30s") as db:
            db.execute("INSERT INTO t VALUES (0, 0)")
    assert cluster.sql("SELECT sum(v) FROM t") == [(outcomes.count(None),)]
    check_recovered(cluster)


def test_large_entries_get_in_beside_another_coordinators_feed(start_cluster):
    cluster, done = start_cluster(workers=3, coordinators=2), threading.Event()

    def feed(table):
        with cluster.connect(1) as db:
            db.execute(f"CREATE TABLE {table} WITH (buckets = 1) AS SELECT 0 AS n")
            while not done.is_set():
                db.execute(f"UPDATE {table} SET n = n + 1")

    etcd_mib = lambda: cluster.catalogs[0].metric("etcd_mvcc_db_total_size_in_bytes") / 2**20
    with ThreadPoolExecutor() as pool:
        feeds = pool.map(feed, "abcdef")
        try:
            for number in range(5):
                enlarge_catalog(cluster, f"wide{number}")
                # Each try that is lost leaves a megabyte behind.
                assert etcd_mib() < 60
        finally:
            done.set()
        list(feeds)
    check_recovered(cluster)
