"""Skew splits of a sealed bucket read only their own rows, and add up while it is changed, sealed and failed over."""

import itertools
import threading

import pytest

from cluster import settings, wait_until

ROWS = 600_000
TOTALS = "SELECT count(*), sum(id), sum(debit + credit) FROM t"
EXPECTED = (ROWS, ROWS * (ROWS - 1) // 2, 0)
FORCED = "SET berth.query_cache = off; SET berth.always_split = on; SET berth.skew_splitting = always"


def start(start_cluster, *flags, rows=ROWS):
    cluster = start_cluster(workers=4, flags=["--coordinator-set", "seal-after=1s", *flags])
    cluster.sql("CREATE TABLE t (tenant INT, id BIGINT, debit BIGINT, credit BIGINT) WITH (buckets = 2)")
    cluster.sql(f"INSERT INTO t SELECT n % 16, n, n % 1009, -(n % 1009) FROM generate_series(0, {rows - 1}) s(n)")
    wait_until(lambda: total(cluster, "berth_seals_total") >= 6, "every replica to be sealed")
    return cluster


def total(cluster, metric):
    return sum(worker.metric(metric) for worker in cluster.workers)


def test_splits_decode_no_more_together_than_the_whole_bucket_does(start_cluster):
    # Row groups enough for four splits to take them in turn. With fewer, each reads a slice of every one.
    rows = 1_600_000
    cluster = start(start_cluster, "--worker-set", "cache=0", rows=rows)
    with cluster.connect() as db:

        def decoded(splitting):
            db.execute(f"{FORCED}; SET berth.skew_splitting = {splitting}")
            before = total(cluster, "berth_cache_misses_total")
            assert db.execute(TOTALS).fetchone() == (rows, rows * (rows - 1) // 2, 0)
            return total(cluster, "berth_cache_misses_total") - before

        whole = decoded("off")
        assert "skew splits" in str(db.execute(f"{FORCED}; EXPLAIN ANALYZE {TOTALS}").set_result(-1).fetchall())
        assert min(decoded("always") for _ in range(5)) == whole > 0


@pytest.mark.parametrize("hedging", ["auto", "always"])
def test_splits_add_up_under_updates_seals_and_a_lost_worker(start_cluster, hedging):
    cluster, stopping, failures = start(start_cluster), threading.Event(), []

    def update():
        try:
            with cluster.connect() as db:
                turn = 0
                while not stopping.wait(0.2):
                    turn += 1
                    db.execute(f"UPDATE t SET debit = debit + 1, credit = credit - 1 WHERE id % 211 = {turn % 211}")
        except Exception as error:
            failures.append(error)

    def read_through_seals(db, workers):
        seals = lambda: sum(worker.metric("berth_seals_total") for worker in workers)
        goal = seals() + 12

        def is_done():
            for _ in range(10):
                assert db.execute(TOTALS).fetchone() == EXPECTED
            return failures or seals() >= goal

        wait_until(is_done, "some more seals")

    updater = threading.Thread(target=update)
    updater.start()
    try:
        with cluster.connect() as db:
            db.execute(f"{FORCED}; SET berth.hedging = {hedging}")
            victim, *others = cluster.workers
            read_through_seals(db, cluster.workers)
            victim.kill()
            read_through_seals(db, others)
            # It comes back some seals behind.
            victim.start(wait=False)
            read_through_seals(db, others)
    finally:
        stopping.set()
        updater.join()
    assert not failures


def test_splits_add_up_though_only_one_replica_has_yet_to_read_a_small_file(start_cluster):
    """Until a worker has read that file, it cannot tell that the window misses it."""
    cluster = start_cluster(workers=3, flags=settings("threads=1 cache=1MiB", "seal-after=1s"))
    cluster.sql("CREATE TABLE trips (id BIGINT, sold DATE, sailed DATE) WITH (buckets = 1, partition_by = 'sold')")
    day = "make_date(2024, 1 + n / 100000, 1)"
    for rows in f"{day}, {day} + 2 FROM generate_series(0, 699999)", "'2024-12-01', NULL FROM generate_series(1, 200)":
        cluster.sql(f"INSERT INTO trips SELECT n, {rows} g(n)")
        wait_until(lambda: cluster.sql("SELECT tail_bytes FROM system.storage") == [(0,)], "a seal")
    salts = itertools.count()

    def first_sight():
        return f"SELECT count(*), min(md5((id + {next(salts)})::text)) FROM trips WHERE sailed < '2024-06-01'"

    with cluster.connect() as db, cluster.connect() as anywhere:
        anywhere.execute("SET berth.replica_choice = random")
        is_split = lambda: str(db.execute(f"EXPLAIN ANALYZE {first_sight()}").fetchall()).count("1 skew splits") == 3
        for worker in cluster.workers:
            for _ in range(15):
                anywhere.execute(f"SELECT * FROM trips WHERE sold = '2024-12-01' AND id = {next(salts)}")
            wait_until(is_split, "a split on each replica")
            worker.stop()
            worker.start()
            wait_until(lambda: cluster.sql("SELECT state FROM system.workers") == [("up",)] * 3, "its return")
            assert [db.execute(first_sight()).fetchone()[0] for _ in range(3)] == [500_000] * 3
