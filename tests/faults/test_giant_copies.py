"""The read replicas of a giant bucket harm nobody, however slowly they come and however small the disk."""

import shutil
import time

import pytest

import machines
from cluster import Cluster, ask, settings, wait_until


def voters_of(cluster, table):
    sql = "SELECT worker FROM system.replicas WHERE table_name = %s AND rows > 0"
    wait_until(lambda: len(cluster.sql(sql, [table])) == 3, "three voters with rows")
    return {name for (name,) in cluster.sql(sql, [table])}


@pytest.mark.root
def test_slow_copies_of_a_giant_bucket_keep_no_query_from_fetching(tmp_path):
    flags = settings("threads=1", coordinator="seal-after=2s")
    with machines.own_network(), Cluster(tmp_path / "cluster", workers=9, flags=flags) as cluster:
        for number in range(5):
            cluster.sql(f"""CREATE TABLE large{number} (account int, a float8, b float8, c float8, d float8, note text)
                            WITH (bucket_by = 'account', buckets = 16, colocate_with = 'accounts')""")
        cluster.sql("CREATE TABLE facts WITH (buckets = 36) AS SELECT n, n % 10 AS k FROM generate_series(1, 100000) n")
        cluster.sql("INSERT INTO large0 VALUES (0)")
        names = voters_of(cluster, "large0")

        def has_labels_elsewhere():
            """A link that a copy fills is slow for anything, whoever has the turn."""
            cluster.sql("DROP TABLE IF EXISTS labels PURGE; CREATE TABLE labels (k int) WITH (replicated = true)")
            cluster.sql("INSERT INTO labels VALUES (-1)")
            return not names & voters_of(cluster, "labels")

        wait_until(has_labels_elsewhere, "a small table on other workers", 300)
        others = [worker for worker in cluster.workers if worker.name not in names]
        machines.throttle_each([worker for worker in cluster.workers if worker.name in names], others, "3mbit")
        pulled = lambda: max(worker.metric("berth_pulled_bytes_total") for worker in others)

        # So that no rows pass between the workers.
        load = lambda sql: cluster.sql(f"SET berth.writes = coordinator; {sql}")
        load("INSERT INTO large0 (account, note) SELECT 0, repeat('x', 10000) FROM generate_series(1, 220000)")
        for number in range(5):
            load(f"""INSERT INTO large{number} SELECT 0, sin(n), cos(n), sin(-n - .5), cos(n + .5)
                            FROM generate_series(1, 1000000) n""")
            # Each table's seal then begins a fetch of its own.
            time.sleep(8)
            cluster.sql(f"INSERT INTO labels VALUES ({number})")
            with cluster.connect(options="-c statement_timeout=10s -c berth.hedging=off") as db:
                assert ask(db, "SELECT count(*) FROM facts JOIN labels USING (k)") == [(10_000 * (number + 1),)]
        assert 1 << 20 < pulled() < 100 << 20, "the copies must be under way"


@pytest.mark.root
def test_a_copy_is_not_made_where_it_would_fill_the_disk(tmp_path):
    """Its rows fit uncompressed. But its files are over half of that, and the reserve would grow by as much."""
    floats, folder = range(16), tmp_path / "cluster"
    with Cluster(folder, workers=2, flags=settings("threads=2 memory=2GiB", "seal-after=2s")) as cluster:
        cluster.sql(f"""CREATE TABLE t (account int, k int, {", ".join(f"f{n} float8" for n in floats)}, note text)
                        WITH (bucket_by = 'account', buckets = 16, replicas = 1, sort_by = 'k')""")
        cluster.sql("CREATE TABLE small (k int) WITH (buckets = 4, replicas = 2); INSERT INTO t VALUES (0, 0)")
        voter = lambda: cluster.sql("SELECT worker FROM system.replicas WHERE table_name = 't' AND rows > 0")
        wait_until(voter, "the bucket's voter")
        (other,) = (worker for worker in cluster.workers if [(worker.name,)] != voter())
        other.kill()
        was = other.data_dir.rename(tmp_path / "was")
        with machines.own_disk(other.data_dir, "2400m"):
            shutil.copytree(was, other.data_dir, dirs_exist_ok=True)
            other.start()
            try:
                for first in range(0, 10_000_000, 1_000_000):
                    cluster.sql(f"""INSERT INTO t SELECT 0, k, {", ".join(f"sin(k + {n}e0 / 16)" for n in floats)},
                                    repeat('x', 70) FROM generate_series({first + 1}, {first + 1_000_000}) k""")
                for _ in range(30):
                    cluster.sql("INSERT INTO small SELECT generate_series(1, 20)")
                    time.sleep(1)
                assert shutil.disk_usage(other.data_dir).used < 600 << 20
            finally:
                other.kill()
