"""A large load into a bucket that has lost its quorum."""

import random
import time

import pytest

from cluster import comes_true, settings, wait_until


@pytest.mark.parametrize("in_block", [False, True])
def test_a_disconnect_ends_a_copy_that_waits_for_a_quorum(start_cluster, in_block):
    cluster, dice = start_cluster(workers=3, flags=settings("threads=1")), random.Random(1)
    cluster.sql("CREATE TABLE t (a text) WITH (buckets = 2)")

    def is_loading():
        return cluster.sql("SELECT 1 FROM pg_stat_activity WHERE query ~ '^(COPY|COMMIT)' AND state = 'active'")

    with cluster.connect() as db:
        db.pgconn.nonblocking = 0
        db.pgconn.exec_(b"BEGIN; " * in_block + b"COPY t FROM STDIN")
        for worker in cluster.workers[1:]:
            worker.kill()
        for _ in range(100):
            db.pgconn.put_copy_data("".join(f"{dice.randbytes(500).hex()}\n" for _ in range(1000)).encode())
        db.pgconn.put_copy_end()
        if in_block:
            while db.pgconn.get_result():
                pass
            db.pgconn.send_query(b"COMMIT")
        wait_until(lambda: cluster.workers[0].metric("berth_disk_bytes") > 1 << 20, "the flush to begin")
        wait_until(is_loading, "the commit to begin")
        db.close()
    left = time.monotonic()
    wait_until(lambda: not is_loading(), "the load to end", timeout=10)
    time.sleep(max(0, left + 10 - time.monotonic()))
    for worker in cluster.workers[1:]:
        worker.start()
    assert not comes_true(lambda: cluster.sql("SELECT count(*) FROM t") != [(0,)], 5), "it was still waiting"
