"""A large load into a bucket that has lost its quorum."""

import random

from cluster import comes_true, settings, wait_until
from known_bugs import expect, known_bug


@known_bug("a large COPY that waits for a quorum does not see that its client has gone")
def test_a_disconnect_ends_a_copy_that_waits_for_a_quorum(start_cluster):
    cluster, dice = start_cluster(workers=3, flags=settings("threads=1")), random.Random(1)
    cluster.sql("CREATE TABLE t (a text) WITH (buckets = 2)")

    def is_copying():
        return cluster.sql("SELECT 1 FROM pg_stat_activity WHERE query LIKE 'COPY%' AND state = 'active'")

    with cluster.connect() as db:
        db.pgconn.nonblocking = 0
        db.pgconn.exec_(b"COPY t FROM STDIN")
        for worker in cluster.workers[1:]:
            worker.kill()
        for _ in range(100):
            db.pgconn.put_copy_data("".join(f"{dice.randbytes(500).hex()}\n" for _ in range(1000)).encode())
        db.pgconn.put_copy_end()
        wait_until(lambda: cluster.workers[0].metric("berth_disk_bytes") > 1 << 20, "the flush to begin")
        assert is_copying()
        db.close()
    expect(comes_true(lambda: not is_copying(), 10))
