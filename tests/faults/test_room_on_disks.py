"""What nothing needs leaves the disks, also when they are full."""

import contextlib
import random
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

import machines
from cluster import Cluster, ask, comes_true, settings, wait_until

FREED_WITHIN_S = 60


def load(db, table, rows, dice, options=""):
    """About 500 bytes a row, which do not compress."""
    with db.cursor().copy(f"COPY {table} FROM STDIN {options}") as copy:
        for id in range(rows):
            copy.write_row((id, dice.randbytes(500).hex()))


def free_mib(worker):
    return shutil.disk_usage(worker.data_dir).free >> 20


@contextlib.contextmanager
def on_small_disks(folder, size, small, **options):
    """A cluster whose first `small` workers have disks of that size."""
    with contextlib.ExitStack() as stack:
        for index in range(small):
            stack.enter_context(machines.own_disk(folder / f"data/w{index}", size))
        yield stack.enter_context(Cluster(folder, **options))


@pytest.mark.root
def test_dropping_a_table_frees_full_disks(tmp_path):
    dice = random.Random(1)
    with on_small_disks(tmp_path / "cluster", "48m", 3, workers=3) as cluster, cluster.connect() as db:
        db.execute("CREATE TABLE large (id int, body text); CREATE TABLE small (id int, body text)")
        for rows in 256, 16:
            with pytest.raises(psycopg.errors.DiskFull):
                while True:
                    with db.transaction():
                        load(db, "large", 3 * rows, dice)
                        load(db, "small", rows, dice)
        db.execute("DROP TABLE large PURGE")
        assert comes_true(lambda: min(map(free_mib, cluster.workers)) >= 24, FREED_WITHIN_S)
        load(db, "small", 2000, dice)


@pytest.mark.root
def test_a_worker_with_no_room_to_catch_up_says_that_it_is_full(tmp_path):
    """It has room for the commit itself."""
    dice = random.Random(1)
    with on_small_disks(tmp_path / "cluster", "32m", 1, workers=3) as cluster, cluster.connect() as db:
        db.execute("CREATE TABLE t (id int, body text) WITH (buckets = 1)")
        load(db, "t", 80_000, dice)
        cluster.workers[1].kill()
        assert ask(db, "INSERT INTO t VALUES (1, '')") == "53100"


@pytest.mark.root
@pytest.mark.parametrize("buckets", [1, 2, 64])
def test_deleting_rows_frees_disks_that_a_load_has_filled(tmp_path, buckets):
    dice, rows = random.Random(1), 0
    with on_small_disks(tmp_path / "cluster", "48m", 3, workers=3) as cluster, cluster.connect() as db:
        db.execute(f"CREATE TABLE t (id int PRIMARY KEY, body text) WITH (buckets = {buckets})")

        def add(count):
            with db.cursor().copy("COPY t FROM STDIN") as copy:
                for id in range(rows, rows + count):
                    copy.write_row((id, dice.randbytes(500).hex()))
            return count

        with pytest.raises(psycopg.errors.DiskFull):
            while True:
                rows += add(500)
        assert ask(db, "SELECT count(*) FROM t") == [(rows,)]
        # Seals that found no room rest for up to 30 s before each try.
        db.execute("SET statement_timeout = '180s'")
        kept = len(range(0, rows, 3))
        assert db.execute("DELETE FROM t WHERE id % 3 <> 0").rowcount == rows - kept
        db.execute("VACUUM t")
        assert comes_true(lambda: min(map(free_mib, cluster.workers)) >= 28, FREED_WITHIN_S)
        kept += add(2000)
        assert ask(db, "SELECT count(*) FROM t") == [(kept,)]


@pytest.mark.root
def test_a_full_worker_that_falls_behind_frees_the_tail_under_its_seal(tmp_path):
    dice, flags = random.Random(1), settings(coordinator="seal-bytes=2GiB")
    with on_small_disks(tmp_path / "cluster", "96m", 1, workers=3, flags=flags) as cluster:
        full = cluster.workers[0]
        with cluster.connect() as db, cluster.connect() as reader:
            db.execute("CREATE TABLE t (id int, body text) WITH (buckets = 1)")
            load(db, "t", 40_000, dice)
            # Without it, the tail would stay beside the seal for only some seconds.
            reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t")
            db.execute("DELETE FROM t WHERE id = 0")
            db.execute("VACUUM t")
            wait_until(lambda: free_mib(full) < 58 and not full.metric("berth_replicas_sealing"), "the seal")
            (full.data_dir / "ballast").write_bytes(bytes(shutil.disk_usage(full.data_dir).free - (8 << 20)))
            load(db, "t", 1, dice)
            db.execute("DELETE FROM t WHERE id % 3 <> 0")
            db.execute("VACUUM t")
            wait_until(lambda: full.metric("berth_replicas_lagging"), "the worker to fall behind")
            assert ask(reader, "SELECT count(*) FROM t") == [(40_000,)]
            reader.execute("COMMIT")
        assert comes_true(lambda: free_mib(full) >= 36 and not full.metric("berth_replicas_lagging"), FREED_WITHIN_S)
        cluster.workers[1].kill()
        cluster.sql("INSERT INTO t VALUES (-1, '')")
        assert cluster.sql("SELECT count(*) FROM t") == [(13_335,)]


@pytest.mark.root
def test_a_table_without_a_key_can_be_deleted_from_on_full_disks(tmp_path):
    dice = random.Random(1)
    with on_small_disks(tmp_path / "cluster", "48m", 1, workers=1) as cluster, cluster.connect() as db:
        db.execute("CREATE TABLE t (id int, body text) WITH (buckets = 64)")
        with pytest.raises(psycopg.errors.DiskFull):
            while True:
                load(db, "t", 500, dice)
        kept = ask(db, "SELECT count(*), max(body) FROM t WHERE id % 3 = 0")
        db.execute("DELETE FROM t WHERE id % 3 <> 0")
        assert ask(db, "SELECT count(*), max(body) FROM t") == kept


@pytest.mark.root
def test_a_long_query_leaves_room_to_delete_while_its_rows_are_sealed(tmp_path):
    dice, flags = random.Random(1), settings("threads=2", "seal-after=3s")
    with on_small_disks(tmp_path / "cluster", "48m", 1, workers=1, flags=flags) as cluster, cluster.connect() as db:
        db.execute("CREATE TABLE t (id int, body text) WITH (buckets = 64)")
        for _ in range(40):
            load(db, "t", 1200, dice)
        with contextlib.closing(cluster.connect()) as reader:
            # It keeps open the packs that had its rows, even if they are rewritten.
            reader.pgconn.send_query(b"SELECT count(*) FROM t, generate_series(1, 100000) n WHERE md5(body || n) = ''")
            time.sleep(12)
            assert db.execute("DELETE FROM t WHERE id % 3 <> 0").rowcount == 32_000


@pytest.mark.root
def test_full_workers_answer_a_join_with_a_replicated_table(tmp_path):
    dice, flags = random.Random(1), settings("threads=1")
    with on_small_disks(tmp_path / "cluster", "32m", 9, workers=9, flags=flags) as cluster, cluster.connect() as db:
        db.execute("CREATE TABLE t WITH (buckets = 36) AS SELECT generate_series(0, 199999)::int AS id")
        db.execute("CREATE TABLE ports (id int, body text) WITH (replicated = true)")
        load(db, "ports", 1000, dice)
        for worker in cluster.workers:
            # Less than the reserve, and more than the table.
            (worker.data_dir / "ballast").write_bytes(bytes(shutil.disk_usage(worker.data_dir).free - (7 << 19)))
        with pytest.raises(psycopg.errors.DiskFull):
            load(db, "ports", 1000, dice)
        assert ask(db, "SELECT count(*), min(length(body)) FROM t JOIN ports USING (id)") == [(1000, 1000)]


@pytest.mark.root
def test_one_bucket_leaves_room_to_purge_it(tmp_path):
    dice, flags = random.Random(1), settings(coordinator="seal-bytes=2MiB")
    with on_small_disks(tmp_path / "cluster", "96m", 1, workers=1, flags=flags) as cluster, cluster.connect() as db:
        db.execute("CREATE TABLE t (id int, body text) WITH (buckets = 1)")

        def finds_room():
            with contextlib.suppress(psycopg.errors.DiskFull):
                load(db, "t", 8000, dice)
                return True

        # A seal that is under way may have the room for now.
        while comes_true(finds_room, 10):
            pass
        [(rows,)] = ask(db, "SELECT count(*) FROM t")
        db.execute("SET statement_timeout = '180s'")
        db.execute("DELETE FROM t WHERE id = 0")
        db.execute("VACUUM t")
        assert ask(db, "SELECT count(*) FROM t") == [(rows - rows // 8000,)]


@pytest.mark.root
@pytest.mark.parametrize("reads_its_rows", [False, True])
def test_a_full_worker_that_lags_frees_a_load_that_was_rolled_back(tmp_path, reads_its_rows):
    dice, flags = random.Random(1), settings(coordinator="load-memory=12MiB")
    with on_small_disks(tmp_path / "cluster", "32m", 1, workers=3, flags=flags) as cluster:
        with cluster.connect() as db, cluster.connect() as loader:
            db.execute("CREATE TABLE t (id int, body text) WITH (buckets = 4)")
            load(db, "t", 100, dice)
            with loader.transaction(force_rollback=True):
                for _ in range(10):
                    load(loader, "t", 10_000, dice)
                    if reads_its_rows:
                        loader.execute("SELECT count(*) FROM t")
                for _ in range(30):
                    load(db, "t", 500, dice)
        full = cluster.workers[0]
        assert comes_true(lambda: free_mib(full) >= 8 and not full.metric("berth_replicas_lagging"), FREED_WITHIN_S)


def test_an_open_transaction_keeps_only_what_it_can_read(start_cluster):
    cluster, dice = start_cluster(workers=1), random.Random(1)
    with cluster.connect() as db, cluster.connect() as idle:
        db.execute("CREATE TABLE t (id int PRIMARY KEY, body text) WITH (buckets = 1); CREATE TABLE other (id int)")
        db.execute("CREATE TABLE other_loads (id int, body text)")
        idle.execute("BEGIN; INSERT INTO other VALUES (1); SELECT count(*) FROM other")
        for _ in range(20):
            load(db, "t", 4000, dice, "(MODE upsert)")
            db.execute("VACUUM t")
        with db.transaction(force_rollback=True):
            load(db, "other_loads", 20_000, dice)
            db.execute("SELECT count(*) FROM other_loads")
        assert comes_true(lambda: cluster.workers[0].metric("berth_disk_bytes") < 8 << 20, FREED_WITHIN_S)
        idle.execute("COMMIT")
        assert ask(db, "SELECT count(*) FROM other") == [(1,)]


def test_hundreds_of_open_transactions_keep_no_garbage_of_others(start_cluster):
    cluster, dice = start_cluster(workers=1), random.Random(1)
    with cluster.connect() as db, contextlib.ExitStack() as stack:
        db.execute("CREATE TABLE t (id int, body text) WITH (buckets = 1); CREATE TEMP TABLE own AS SELECT 1 AS id")
        db.execute("CREATE TABLE other (id int) WITH (buckets = 1)")
        idle = [stack.enter_context(cluster.connect()) for _ in range(270)]
        for each in idle:
            each.execute("BEGIN; INSERT INTO other VALUES (1); SELECT count(*) FROM other")
        with db.transaction(force_rollback=True):
            load(db, "t", 30_000, dice)
            db.execute("SELECT count(*) FROM t")
        assert comes_true(lambda: cluster.workers[0].metric("berth_disk_bytes") < 8 << 20, FREED_WITHIN_S)
        for each in idle[:-1]:
            each.execute("COMMIT")
        # Surplus writers are retired meanwhile, but not that of the last.
        time.sleep(5)
        idle[-1].execute("COMMIT")
        assert ask(db, "SELECT count(*) FROM other, own") == [(len(idle),)]


def test_a_snapshot_keeps_only_its_own_version(start_cluster):
    cluster, dice = start_cluster(workers=1), random.Random(1)
    with cluster.connect() as db, cluster.connect() as reader:
        db.execute("CREATE TABLE t (id int PRIMARY KEY, body text) WITH (buckets = 1)")
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t")
        for _ in range(5):
            load(db, "t", 4000, dice, "(MODE upsert)")
            db.execute("VACUUM t")
        is_freed = comes_true(lambda: cluster.workers[0].metric("berth_disk_bytes") < 8 << 20, 30)
        assert ask(reader, "SELECT count(*) FROM t") == [(0,)]
        assert is_freed


def test_a_snapshot_keeps_no_later_rows_of_a_table_without_a_key(start_cluster):
    cluster, dice = start_cluster(workers=1), random.Random(1)
    with cluster.connect() as db, contextlib.ExitStack() as stack:
        db.execute("CREATE TABLE t (id int, body text) WITH (buckets = 1); INSERT INTO t VALUES (-1, ''), (-2, '')")
        readers = [stack.enter_context(contextlib.closing(cluster.connect())) for _ in range(2)]
        for reader in readers:
            reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t")
        for _ in range(8):
            load(db, "t", 4000, dice)
            db.execute("BEGIN; DELETE FROM t WHERE id >= -1; INSERT INTO t VALUES (-1, ''); COMMIT")
            db.execute("VACUUM t")
        db.execute("INSERT INTO t VALUES (-3, '')")
        assert comes_true(lambda: cluster.workers[0].metric("berth_disk_bytes") < 8 << 20, 60)
        assert ask(readers[0], "UPDATE t SET body = 'x' WHERE id = -1; COMMIT") == "40001"
        assert ask(readers[1], "UPDATE t SET body = 'x' WHERE id = -2; COMMIT") is None


def test_deleted_rows_leave_every_disk_after_a_vacuum(start_cluster):
    letters = [*map(chr, range(48, 92))] * 60 + [*map(chr, range(0x100, 0x800))]
    secret = "".join(random.Random(1).choices(letters, k=24))

    def has_it(path):
        with contextlib.suppress(OSError):
            return secret.encode() in path.read_bytes()

    def holders(cluster):
        return [worker for worker in cluster.workers if any(map(has_it, worker.data_dir.rglob("*")))]

    def is_erased(case, cluster):
        with cluster.connect() as db, cluster.connect() as other:
            db.execute("CREATE TABLE visits WITH (buckets = 32) AS SELECT generate_series(1, 1000) AS id")
            layout = "replicated = true" if case == "an old reader" else "buckets = 1"
            db.execute(f"CREATE TABLE people (id int PRIMARY KEY, name text) WITH ({layout})")
            if case == "an open writer":
                other.execute("BEGIN; INSERT INTO visits VALUES (0); SELECT count(*) FROM visits")
            db.execute("INSERT INTO people VALUES (1, %s), (2, 'stays')", [secret])
            wait_until(lambda: len(holders(cluster)) >= 3, "every replica to have the row")
            if case == "a moved bucket":
                (away := holders(cluster)[0]).kill()
                state = f"SELECT state FROM system.workers WHERE name = '{away.name}'"
                wait_until(lambda: ask(db, state) == [("removed",)], "its replacement")
                away.start()
                # It forgets the bucket after 90 s.
                for _ in range(51):
                    db.execute("INSERT INTO visits VALUES (0)")
                    time.sleep(2)
            if case == "an old reader":
                other.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM visits")
            db.execute("DELETE FROM people WHERE id = 1")
            db.execute("VACUUM people")
            time.sleep(15)
            for _ in range(10 if case == "an old reader" else 0):
                other.execute("SELECT count(name), random() FROM visits LEFT JOIN people USING (id)")
            other.execute("COMMIT")
        return comes_true(lambda: not holders(cluster), FREED_WITHIN_S + 2)

    flags = settings("threads=1", "replace-after=3s")
    cases = {"an open writer": 3, "an old reader": 5, "a moved bucket": 5}
    clusters = [start_cluster(workers=workers, flags=flags) for workers in cases.values()]
    with ThreadPoolExecutor() as pool:
        erased = dict(zip(cases, pool.map(is_erased, cases, clusters)))
    assert all(erased.values()), erased


@pytest.mark.root
def test_a_shuffle_leaves_room_on_the_disk(tmp_path):
    disk_mib, flags = 2200, settings(worker="memory=256MiB cache=64MiB threads=2")
    with on_small_disks(tmp_path / "cluster", f"{disk_mib}m", 1, workers=1, flags=flags) as cluster:
        cluster.sql("CREATE TABLE t WITH (buckets = 8) AS SELECT i, md5(i::text) s FROM generate_series(1, 400000) i")
        join = """SELECT count(*) FROM (SELECT s, repeat(s, 300) r FROM t) a
            JOIN (SELECT md5(i::text) s, repeat(s, 300) r FROM t) b ON a.s = b.s AND a.r <= b.r"""
        with cluster.connect() as db:
            (reader := threading.Thread(target=ask, args=(db, join))).start()
            while reader.is_alive() and (has_room := free_mib(cluster.workers[0]) > disk_mib / 4):
                time.sleep(0.005)
            db.cancel_safe()
            reader.join()
        assert has_room


@pytest.mark.root
def test_a_shuffle_that_does_not_fit_fails_alone(tmp_path):
    flags = settings(worker="memory=128MiB cache=32MiB threads=2")
    with on_small_disks(tmp_path / "cluster", "200m", 1, workers=1, flags=flags) as cluster:
        cluster.sql("CREATE TABLE t WITH (buckets = 8) AS SELECT i, md5(i::text) s FROM generate_series(1, 100000) i")
        cluster.sql("CREATE TABLE feed (id int)")
        join = """SELECT count(*) FROM (SELECT s, repeat(s, 300) r FROM t) a
            JOIN (SELECT md5(i::text) s, repeat(s, 300) r FROM t) b ON a.s = b.s AND a.r <= b.r"""
        with cluster.connect() as db, cluster.connect() as reader, ThreadPoolExecutor() as pool:
            answer = pool.submit(ask, reader, join)
            while not answer.done():
                db.execute("INSERT INTO feed SELECT generate_series(1, 20000)")
            assert answer.result() == "53100"
