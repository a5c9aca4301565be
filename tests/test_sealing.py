"""Buckets are sealed into the same files on every replica, under commits and faults, and partitions expire."""

import contextlib
import threading

import psycopg
import pytest

from cluster import wait_until

BUCKETS = 4
LOADED = 200_000
BATCH = 40
OFTEN = ["--coordinator-set", "seal-after=1s"]
#: Two years of days, with a NULL now and then, and a text that does not compress.
ROWS = """SELECT n, CASE WHEN n % 97 > 0 THEN DATE '2025-01-01' + CAST(n * 7 % 730 AS INTEGER) END, md5(CAST(n AS TEXT))
          FROM generate_series({}, {}) AS s(n)"""


class Feed:
    """Commits the next `BATCH` ids again and again, so that any version's rows are known from their count."""

    def __init__(self, cluster, coordinator=0):
        cluster.sql(
            f"""CREATE TABLE t (id BIGINT, day DATE, note TEXT)
                WITH (buckets = {BUCKETS}, partition_by = 'day', partition_interval = 'year', sort_by = 'id')"""
        )
        cluster.sql("INSERT INTO t " + ROWS.format(0, LOADED - 1))
        self.node, self.confirmed, self.failure = cluster.coordinators[coordinator], LOADED, None
        self.stopping = threading.Event()
        self.thread = threading.Thread(target=self.run)

    def __enter__(self):
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.stopping.set()
        self.thread.join()
        assert self.failure is None

    def run(self):
        try:
            with self.node.connect() as connection:
                while not self.stopping.wait(0.05):
                    connection.execute("INSERT INTO t " + ROWS.format(self.confirmed, self.confirmed + BATCH - 1))
                    self.confirmed += BATCH
        except Exception as error:
            self.failure = error

    def check(self):
        least = self.confirmed
        with self.node.connect() as connection:
            rows, total, whole, in_2026 = connection.execute(
                """SELECT count(*), sum(id), count(*) FILTER (WHERE note = md5(CAST(id AS TEXT))),
                          (SELECT count(*) FROM t WHERE day >= DATE '2026-01-01') FROM t"""
            ).fetchone()
        assert rows >= least and rows % BATCH == 0
        assert (total, whole) == (rows * (rows - 1) // 2, rows)
        assert in_2026 == sum(n % 97 > 0 and n * 7 % 730 >= 365 for n in range(rows))

    def await_seals(self, worker, each=2):
        goal = worker.metric("berth_seals_total") + each * BUCKETS
        wait_until(lambda: self.check() or worker.metric("berth_seals_total") >= goal, f"seals on {worker.name}")


def files(worker):
    return {path.name: path for path in (worker.data_dir / "packs").glob("*.parquet")}


def bytes_of_tables(worker):
    """Not `berth_disk_bytes`, which has a keeper's log too."""
    sizes = []
    for path in (worker.data_dir / "packs").rglob("*.*"):
        with contextlib.suppress(FileNotFoundError):
            sizes.append(path.stat().st_size)
    return sum(sizes)


def await_same_files(workers):
    def are_same():
        at_rest = all(worker.metric("berth_links") == worker.metric("berth_replicas") for worker in workers)
        return at_rest and files(workers[0]) and all(files(it).keys() == files(workers[0]).keys() for it in workers)

    wait_until(are_same, "the same sealed files on every replica")


def test_seals_go_on_under_a_feed_without_a_worker_and_an_empty_one_gets_the_same_files(start_cluster):
    cluster = start_cluster(workers=3, flags=OFTEN)
    first, second, third = cluster.workers
    with Feed(cluster) as feed:
        feed.await_seals(first)
        third.kill()
        feed.await_seals(first)
        third.start()
        feed.await_seals(third)
        second.kill()
        second.wipe()
        second.start()
        feed.await_seals(second)
    await_same_files(cluster.workers)
    for name, path in files(first).items():
        assert path.read_bytes() == files(second)[name].read_bytes() == files(third)[name].read_bytes()

    # A file that rots, and one that vanishes, come back from the peers.
    rotten, lost, *_ = files(second).values()
    sound = rotten.read_bytes()
    second.kill()
    rotten.write_bytes(sound[:1000] + bytes(len(sound) - 1000))
    lost.unlink()
    second.start()
    first.kill()
    wait_until(lambda: feed.check() or lost.exists() and rotten.read_bytes() == sound, "repair", timeout=120)


def test_a_damaged_block_is_repaired_alone_even_if_every_replica_has_one(start_cluster):
    cluster = start_cluster(workers=3, flags=OFTEN)
    feed = Feed(cluster)
    await_same_files(cluster.workers)
    name, sound = max(
        ((name, path.read_bytes()) for name, path in files(cluster.workers[0]).items()), key=lambda it: len(it[1])
    )
    for worker in cluster.workers:
        worker.kill()
    for quarters, worker in enumerate(cluster.workers, 1):
        at = len(sound) * quarters // 4
        files(worker)[name].write_bytes(sound[:at] + bytes([sound[at] ^ 1]) + sound[at + 1 :])
        worker.start(wait=False)

    def are_repaired():
        with contextlib.suppress(psycopg.errors.SystemError):
            feed.check()
        return all(files(worker)[name].read_bytes() == sound for worker in cluster.workers)

    wait_until(are_repaired, "repair", timeout=120)
    feed.check()
    assert all(worker.metric("berth_pulled_bytes_total") < len(sound) / 2 for worker in cluster.workers)


def test_another_coordinator_finishes_the_seals_of_one_that_dies(start_cluster):
    cluster = start_cluster(workers=3, coordinators=2, flags=OFTEN)
    with Feed(cluster, coordinator=1) as feed:
        feed.await_seals(cluster.workers[0], each=1)
        cluster.coordinators[0].kill()
        feed.await_seals(cluster.workers[0], each=3)
    await_same_files(cluster.workers)


@pytest.mark.parametrize("key", ["", ", PRIMARY KEY (id, at)"])
def test_old_partitions_expire_in_one_commit_and_leave_the_disks(start_cluster, key):
    cluster = start_cluster(workers=3, flags=OFTEN)
    cluster.sql(
        f"""CREATE TABLE t (id BIGINT, at TIMESTAMPTZ, note TEXT {key})
            WITH (buckets = 2, partition_by = 'at', partition_interval = 'year', retention = '20 years')"""
    )
    old, recent = "TIMESTAMPTZ '1999-12-31 23:00:00+00'", "now() - INTERVAL '19 years'"

    def insert(count, at):
        return f"INSERT INTO t SELECT n, {at}, md5(CAST(n AS TEXT)) FROM generate_series(1, {count}) AS s(n);"

    def await_count(kept, with_old):
        def is_expired():
            [(count,)] = cluster.sql("SELECT count(*) FROM t")
            assert count in (kept, with_old)
            return count == kept

        wait_until(is_expired, "the expiry")

    kept = 40_000 if key else 40_007
    cluster.sql(f"BEGIN; {insert(100_000, old)} {insert(40_000, recent)} {'' if key else insert(7, 'NULL')} COMMIT")
    await_count(kept, kept + 100_000)
    # Rows that come too late go as well, and their keys are free again.
    cluster.sql(insert(5, old))
    await_count(kept, kept + 5)

    await_same_files(cluster.workers)
    for worker in cluster.workers:
        wait_until(lambda: bytes_of_tables(worker) < 30 * kept, "the expired rows to leave the disk")
        worker.restart()
    assert cluster.sql("SELECT count(*), count(at) FROM t") == [(kept, 40_000)]


def test_partition_options_are_checked(db):
    for options, error in [
        ("partition_by = 'id'", psycopg.errors.InvalidTableDefinition),
        ("partition_by = 'nothing'", psycopg.errors.UndefinedColumn),
        ("partition_by = 'day, id'", psycopg.errors.InvalidTableDefinition),
        ("retention = '1 year'", psycopg.errors.InvalidTableDefinition),
        ("partition_by = 'day', partition_interval = 'hour'", psycopg.errors.InvalidTableDefinition),
        ("partition_by = 'day', retention = '7'", psycopg.errors.InvalidTableDefinition),
    ]:
        with pytest.raises(error):
            db.execute(f"CREATE TABLE refused (id BIGINT, day DATE) WITH ({options})")


def test_the_metrics_count_all_of_the_data_folder_and_what_is_free(start_cluster):
    [worker] = start_cluster(workers=1).workers
    (worker.data_dir / "beside").write_bytes(bytes(3 << 20))
    wait_until(lambda: worker.metric("berth_disk_bytes") >= 3 << 20, "the file to be counted")
    assert 0 < worker.metric("berth_disk_reserve_bytes") < worker.metric("berth_disk_free_bytes")


@pytest.mark.parametrize("site", ["coordinator", "workers"])
def test_a_large_delete_is_sealed_without_waiting_for_its_age(start_cluster, site):
    cluster = start_cluster(workers=1, flags=["--coordinator-set", "seal-bytes=1MiB"])
    cluster.sql("CREATE TABLE t (id BIGINT PRIMARY KEY) WITH (buckets = 1)")
    cluster.sql("INSERT INTO t SELECT * FROM generate_series(1, 1500000)")
    sealed = "SELECT rows FROM system.storage WHERE table_name = 't' AND tail_bytes = 0"
    wait_until(lambda: cluster.sql(sealed) == [(1_500_000,)], "the load's seal")
    cluster.sql(f"SET berth.writes = {site}; DELETE FROM t WHERE id <= 200000")
    wait_until(lambda: cluster.sql(sealed) == [(1_300_000,)], "the delete's seal")
    assert cluster.sql("SELECT count(*), min(id) FROM t") == [(1_300_000, 200_001)]
