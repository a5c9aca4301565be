"""Rows that have been stored end no worker that seals, merges, indexes, rolls up, backs up or restores them."""

import contextlib
import random

import pyarrow.parquet as pq
import pytest

from cluster import berth, comes_true, memory_limit, settings

WORKER, WORKER_MIB = "memory=64MiB cache=32MiB threads=16", 64 + 32 + 256
COORDINATOR = "memory=2GiB load-memory=256MiB seal-after=1s"


def noise(length, seed=0):
    """Text that hardly compresses."""
    printable = bytes(93 + byte % 34 if byte % 3 == 0 else 33 + byte % 59 for byte in range(256))
    return random.Random(seed).randbytes(length).translate(printable).decode()


def copy(db, target, lines):
    with db.cursor().copy(f"COPY {target} FROM STDIN") as rows:
        for line in lines:
            rows.write(f"{line}\n")


def one(db, query):
    return db.execute(query).fetchone()


def await_seals(db):
    assert comes_true(lambda: one(db, "SELECT sum(tail_bytes) FROM system.storage") == (0,), 120)


@pytest.fixture
def small(start_cluster):
    """Connects to a cluster whose one worker must stay within its limits."""

    @contextlib.contextmanager
    def connect(coordinator=COORDINATOR):
        cluster = start_cluster(workers=1, flags=settings(WORKER, coordinator))
        with cluster.connect() as db, memory_limit(cluster.workers, WORKER_MIB) as killed:
            try:
                yield cluster, db
            finally:
                assert not killed

    return connect


def back_up_and_restore(cluster, db, folder):
    db.execute(f"BACKUP TO '{folder}'")
    db.execute("DROP TABLE t PURGE")
    berth("restore", "--url", cluster.url, "--from", folder)


def test_files_of_wide_rows_are_merged(small):
    with small() as (cluster, db):
        db.execute("CREATE TABLE t (id INTEGER PRIMARY KEY, body TEXT) WITH (buckets = 1)")
        for file in range(17):
            copy(db, "t", (f"{id}\t{id:09}{noise(200, file) * 25}" for id in range(file, 17 * 4000, 17)))
            await_seals(db)
        assert comes_true(lambda: cluster.workers[0].metric("berth_sealed_files") <= 4, 60)
        whole = "SELECT count(*), sum(length(body)) FROM t WHERE left(body, 9)::int = id"
        assert one(db, whole) == (17 * 4000, 17 * 4000 * 5009)


@pytest.mark.parametrize("columns", [1, 40])
def test_long_rows_are_sealed_in_many_buckets_at_once(small, columns):
    with small(COORDINATOR.replace("1s", "1h")) as (cluster, db):
        texts = ", ".join(f"c{n} TEXT" for n in range(columns))
        db.execute(f"CREATE TABLE t (id INTEGER PRIMARY KEY, {texts}) WITH (buckets = 256); CREATE INDEX ON t (c0)")
        row = "\t".join(["x" * (50_000_000 // columns)] * columns)
        for id in range(12):
            copy(db, "t", [f"{id}\t{row}"])
        db.execute("VACUUM t")
        assert one(db, "SELECT count(DISTINCT id) FROM t") == (12,)


def test_long_keys_are_sealed(small):
    with small() as (cluster, db):
        db.execute("CREATE TABLE t (k TEXT PRIMARY KEY, n INTEGER) WITH (buckets = 1)")
        for file in range(17):
            copy(db, "t", (f"{n:03}{file:02}{'k' * 500_000}\t{n}" for n in range(34)))
            await_seals(db)
        assert one(db, "SELECT count(*) FROM t WHERE left(k, 3)::int = n") == (17 * 34,)


def test_few_rows_that_are_left_keep_no_deleted_ones_in_memory(small):
    with small(COORDINATOR.replace("1s", "1h") + " seal-bytes=64GiB") as (cluster, db):
        db.execute("CREATE TABLE t (id INTEGER PRIMARY KEY, body TEXT) WITH (buckets = 1)")
        copy(db, "t", (f"{id}\t{id:09}{'x' * 100_000}" for id in range(6000)))
        db.execute("DELETE FROM t WHERE id % 100 > 0")
        db.execute("VACUUM t")
        assert one(db, "SELECT count(*) FROM t WHERE left(body, 9)::int = id") == (60,)


@pytest.mark.parametrize("length", [100_000, 1_000_000])
def test_a_long_default_is_spelled_out_a_little_at_a_time(small, tmp_path, length):
    rows, text = 600_000_000 // length, noise(1000)
    whole = f"SELECT count(*), sum(n) FROM t WHERE s = repeat(%s, {length // 1000})"
    with small(COORDINATOR.replace("1s", "1h")) as (cluster, db):
        db.execute("CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER) WITH (buckets = 1)")
        copy(db, "t", (f"{id}\t0" for id in range(1, rows)))
        db.execute(f"ALTER TABLE t ADD s TEXT DEFAULT repeat($_${text}$_$, {length // 1000})")
        db.execute("INSERT INTO t VALUES (0, 0)")
        db.execute(f"BACKUP TO '{tmp_path / 'tail'}'")
        db.execute("VACUUM t")
        back_up_and_restore(cluster, db, tmp_path / "sealed")
        assert db.execute(whole, [text]).fetchone() == (rows, 0)


@pytest.mark.parametrize(
    "statement", ["UPDATE t SET n = 1", "DELETE FROM t WHERE n = 0", "INSERT INTO t SELECT * FROM t"]
)
def test_rows_with_a_long_default_are_changed(small, statement):
    with small() as (cluster, db):
        db.execute("CREATE TABLE t WITH (buckets = 1) AS SELECT id, 0 AS n FROM generate_series(1, 6000) id")
        db.execute("ALTER TABLE t ADD s TEXT DEFAULT repeat('x', 100000)")
        assert db.execute(statement).rowcount == 6000
        db.execute("VACUUM t")


def test_a_long_default_is_rolled_up(small):
    with small() as (cluster, db):
        db.execute("CREATE TABLE t WITH (buckets = 1) AS SELECT id % 3 AS n FROM generate_series(1, 30000) id")
        db.execute("ALTER TABLE t ADD s TEXT DEFAULT repeat('x', 100000)")
        db.execute("CREATE MATERIALIZED VIEW v AS SELECT n, max(s) AS s, sum(length(s)) AS size FROM t GROUP BY n")
        assert comes_true(lambda: one(db, "SELECT built FROM system.views") == (1,), 60)
        assert one(db, "SELECT sum(size) FROM v") == (3 * 10**9,)


@pytest.mark.parametrize("length", [1_000_000, 60_000_000])
def test_long_rows_are_backed_up_restored_and_sealed(small, tmp_path, length):
    rows, text = 240_000_000 // length, noise(length)
    with small(COORDINATOR.replace("1s", "1h") + " seal-bytes=64GiB") as (cluster, db):
        db.execute("CREATE TABLE t (id INTEGER PRIMARY KEY, body TEXT) WITH (buckets = 8)")
        for id in range(rows):
            copy(db, "t", [f"{id}\t{id:09}{text}"])
        back_up_and_restore(cluster, db, tmp_path / "backups")
        db.execute("VACUUM t")
        db.execute(f"BACKUP TO '{tmp_path / 'sealed'}'")
    # A query of so small a worker may not read the longest.
    found = [row for file in tmp_path.glob("sealed/**/*.parquet") for row in pq.read_table(file).to_pylist()]
    assert sorted(row["c0"] for row in found if row["c1"] == f"{row['c0']:09}{text}") == list(range(rows))


def copy_a_row_of_400_mb(db):
    copy_row = [b"PGCOPY\n\xff\r\n\0", bytes(8), b"\0\3\0\0\0\4\0\0\0\7"]
    copy_row += [(200_000_000).to_bytes(4, "big"), b"x" * 200_000_000] * 2 + [b"\xff\xff"]
    with db.cursor().copy("COPY t FROM STDIN (FORMAT binary)") as rows:
        for piece in copy_row:
            rows.write(piece)


@pytest.mark.parametrize("key", ["", "PRIMARY KEY"])
def test_a_row_that_a_worker_cannot_hold_is_sealed_and_purged(small, key):
    with small(COORDINATOR.replace("2GiB", "16GiB")) as (cluster, db):
        db.execute(f"CREATE TABLE t (id INTEGER {key}, a TEXT, b TEXT) WITH (buckets = 1)")
        copy_a_row_of_400_mb(db)
        db.execute("SET statement_timeout = '60s'; INSERT INTO t (id) VALUES (1), (2)")
        db.execute("VACUUM t")
        db.execute("DELETE FROM t WHERE id = 1" if key else "INSERT INTO t (id) VALUES (3)")
        db.execute("VACUUM t")
        cluster.workers[0].restart()
        assert one(db, "SELECT sum(id) FROM t") == (9 if key else 13,)
        if key:
            db.execute("DELETE FROM t WHERE id = 7")
            db.execute("VACUUM t")
            assert db.execute("SELECT * FROM t").fetchall() == [(2, None, None)]


def test_long_keys_are_looked_up_in_many_buckets_at_once_and_again_at_a_start(small):
    with small(COORDINATOR.replace("1s", "1h") + " seal-bytes=64GiB") as (cluster, db):
        db.execute("CREATE TABLE t (k TEXT PRIMARY KEY, n INTEGER) WITH (buckets = 32)")
        for n in 1, 2:
            with db.cursor().copy("COPY t FROM STDIN (MODE upsert)") as rows:
                for key in range(16):
                    rows.write(f"{key:08}{'k' * 20_000_000}\t{n}\n")
        cluster.workers[0].restart()
        assert one(db, "SELECT count(*), sum(n) FROM t") == (16, 32)
