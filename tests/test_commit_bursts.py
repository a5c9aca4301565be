"""Many writers of one table at once. The catalog's own tests have the lock queue's bounds."""

import time
from concurrent.futures import ThreadPoolExecutor

from aftermath import check_recovered
from cluster import ask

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
