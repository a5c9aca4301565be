"""Whatever a node holds counts against its limits. One that passes them by more than the documented room is killed."""

import contextlib
import random

import psycopg

from cluster import ask, comes_true, memory_limit, settings

ROOM_MIB = 256
SMALL_WORKER, SMALL_WORKER_MIB = "memory=128MiB cache=64MiB threads=2", 128 + 64 + ROOM_MIB


@contextlib.contextmanager
def staying_within(nodes, most_mib):
    """Its statements may be refused."""
    with memory_limit(nodes, most_mib) as killed, contextlib.suppress(psycopg.Error):
        yield killed
    assert not killed


def copy(db, target, lines):
    with db.cursor().copy(f"COPY {target}") as rows:
        rows.write("".join(f"{line}\n" for line in lines))


def test_a_long_default_is_not_copied_for_each_row(start_cluster):
    flags = settings("memory=256MiB cache=64MiB threads=2", "memory=256MiB load-memory=64MiB threads=2")
    cluster, column = start_cluster(workers=1, flags=flags), "s TEXT DEFAULT repeat('x', 100000)"
    with cluster.connect() as db:
        db.execute(f"CREATE TABLE loaded (id INTEGER, {column}) WITH (buckets = 1)")
        db.execute("CREATE TABLE altered WITH (buckets = 1) AS SELECT generate_series(1, 30000) AS id")
        db.execute(f"ALTER TABLE altered ADD {column}")
        with (
            memory_limit(cluster.workers, 256 + 64 + ROOM_MIB) as killed,
            memory_limit(cluster.coordinators, 256 + ROOM_MIB) as killed_coordinators,
        ):
            copy(db, "loaded (id) FROM STDIN", range(30_000))
            for table in "altered", "loaded":
                assert db.execute(f"SELECT sum(length(s)) FROM {table}").fetchone() == (3 * 10**9,)
        assert not killed and not killed_coordinators


def test_a_seal_of_long_values_stays_within_the_limits(start_cluster):
    flags = settings("memory=256MiB cache=64MiB threads=1", "memory=1GiB load-memory=64MiB seal-after=1s")
    cluster = start_cluster(workers=1, flags=flags)
    with cluster.connect() as db:
        db.execute("CREATE TABLE documents (id INTEGER PRIMARY KEY, body TEXT) WITH (buckets = 1)")
        with memory_limit(cluster.workers, 256 + 64 + ROOM_MIB) as killed:
            for id in range(16):
                copy(db, "documents FROM STDIN", [f"{id}\t{chr(97 + id) * 60_000_000}"])
                assert comes_true(lambda: killed or ask(db, "SELECT tail_bytes FROM system.storage") == [(0,)], 60)
                assert not killed


def test_an_idle_reader_does_not_make_a_feed_take_memory(start_cluster):
    cluster, dice, rows = start_cluster(workers=1, flags=settings(SMALL_WORKER)), random.Random(1), 8_000_000
    with cluster.connect() as db, contextlib.closing(cluster.connect()) as reader:
        db.execute("CREATE TABLE t (id int PRIMARY KEY) WITH (buckets = 1); CREATE TABLE other (id int)")
        copy(db, "t FROM STDIN", range(rows))
        db.execute("VACUUM t")
        copy(db, "t FROM STDIN (MODE delete)", range(0, rows, 12))
        cluster.workers[0].restart()
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM other")
        with memory_limit(cluster.workers, SMALL_WORKER_MIB) as killed:
            for _ in range(1500):
                copy(db, "t FROM STDIN (MODE delete)", [at + dice.randrange(65536) for at in range(0, rows, 65536)])
            assert ask(reader, "SELECT count(*) FROM t") == [(rows - len(range(0, rows, 12)),)]
        assert not killed


def test_a_transaction_of_many_updates_stays_within_the_limits(start_cluster):
    cluster, rows = start_cluster(workers=1, flags=settings(SMALL_WORKER)), 6000
    with contextlib.closing(cluster.connect()) as db:
        db.execute("CREATE TABLE rate (id INT PRIMARY KEY, cents INT) WITH (replicated)")
        db.execute(f"INSERT INTO rate SELECT id, 0 FROM generate_series(1, {rows}) id")
        db.execute("SET statement_timeout = '10s'; BEGIN")
        with memory_limit(cluster.workers, SMALL_WORKER_MIB) as killed:
            for id in range(1, rows + 1):
                db.execute(f"UPDATE rate SET cents = cents + 1 WHERE id = {id}")
            assert ask(db, "SELECT sum(cents) FROM rate") == [(rows,)]
        assert not killed
