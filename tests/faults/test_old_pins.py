"""An old transaction keeps its own version and the keys that were written since, through whatever happens to the workers."""

import contextlib
import random
import time

import pytest

from cluster import ask, comes_true, settings, wait_until

SNAPSHOT = "BEGIN ISOLATION LEVEL REPEATABLE READ"
COMMITS = 150


def wait_until_thinned(workers, tables):
    """Until the heads of most of the commits have gone."""
    most = tables * COMMITS // 3
    assert comes_true(lambda: all(worker.metric("berth_links") < most for worker in workers), 60)


def test_old_snapshots_conflict_only_with_their_own_rows(start_cluster):
    cluster, dice = start_cluster(workers=3, flags=settings("threads=1")), random.Random(1)
    tables = {"keyed": "PRIMARY KEY", "keyless": ""}
    with cluster.connect() as db, contextlib.ExitStack() as stack:
        for table, key in tables.items():
            db.execute(f"CREATE TABLE {table} (k int {key}, v int) WITH (buckets = 1)")
            db.execute(f"INSERT INTO {table} SELECT k, 0 FROM generate_series(0, 99) k")
        cases = [(table, k, error) for table in tables for k, error in [(0, None), (1, "40001"), (2, "40001")]]
        readers = [stack.enter_context(contextlib.closing(cluster.connect())) for _ in cases]
        for reader in readers:
            reader.execute(f"{SNAPSHOT}; SELECT count(*) FROM keyed")
        for commit in range(COMMITS):
            for table in tables:
                # The row ends as it began, so only its history tells.
                change = {20: "v = v WHERE k = 1", 70: "v = 1 WHERE k = 2", 71: "v = 0 WHERE k = 2"}.get(commit)
                db.execute(f"UPDATE {table} SET {change or f'v = v + 1 WHERE k = {dice.randrange(3, 100)}'}")
                if commit % 50 == 49:
                    db.execute(f"VACUUM {table}")
        wait_until_thinned(cluster.workers, len(tables))
        for worker in cluster.workers:
            worker.kill()
            worker.wipe()
            db.execute("INSERT INTO keyed SELECT max(k) + 1, 0 FROM keyed")
            worker.start()
            wait_until(lambda: worker.metric("berth_replicas") == len(tables), f"{worker.name} to be refilled")
            wait_until(lambda: not worker.metric("berth_replicas_lagging"), f"{worker.name} to catch up")
        for reader, (table, k, error) in zip(readers, cases, strict=True):
            assert ask(reader, f"SELECT count(*), sum(v) FROM {table}") == [(100, 0)]
            assert ask(reader, f"UPDATE {table} SET v = -1 WHERE k = {k}; COMMIT") == error, (table, k)
        for table in tables:
            assert ask(db, f"SELECT k FROM {table} WHERE v < 0") == [(0,)]


def test_a_large_block_keeps_every_version_that_its_changes_read(start_cluster):
    cluster = start_cluster(workers=1)
    with cluster.connect() as db, cluster.connect() as block:
        db.execute("CREATE TABLE loaded (k bigint) WITH (buckets = 1)")
        for table in "first", "second":
            db.execute(f"CREATE TABLE {table} (k int PRIMARY KEY, v int) WITH (buckets = 1)")
            db.execute(f"INSERT INTO {table} VALUES (-1, 0)")
        block.execute("BEGIN; INSERT INTO loaded SELECT generate_series(1, 400000); UPDATE first SET v = 1")
        for k in range(COMMITS):
            db.execute("INSERT INTO second VALUES (%s, 0)", [k])
            if k == 5:
                block.execute("UPDATE second SET v = 1 WHERE k = -1")
        block.execute("SELECT count(*) FROM second")
        wait_until_thinned(cluster.workers, 1)
        # Until the records on both sides of a dropped head would have been joined.
        time.sleep(3)
        block.execute("COMMIT")
        assert ask(db, "SELECT sum(first.v + second.v) FROM first JOIN second USING (k)") == [(2,)]


@pytest.mark.usefixtures("uncached")
def test_a_snapshot_outlives_all_of_its_voters(start_cluster):
    cluster = start_cluster(workers=6, flags=settings("threads=1", "replace-after=2s"))

    def voters():
        return {name for (name,) in cluster.sql("SELECT worker FROM system.replicas WHERE table_name = 't'")}

    with cluster.connect() as db, contextlib.closing(cluster.connect()) as reader:
        db.execute("CREATE TABLE t (k int PRIMARY KEY, v int) WITH (buckets = 1); INSERT INTO t VALUES (0, 0)")
        reader.execute(f"{SNAPSHOT}; SELECT count(*) FROM t")
        for k in range(1, 50):
            db.execute("INSERT INTO t VALUES (%s, 0)", [k])
        for name in sorted(voters()):
            cluster.node(name).kill()
            wait_until(lambda: name not in voters(), f"{name} to be replaced")
        assert ask(reader, "SELECT k FROM t") == [(0,)]
        assert ask(reader, "UPDATE t SET v = 1; COMMIT") is None
        assert ask(db, "SELECT count(*), sum(v) FROM t") == [(50, 1)]


@pytest.mark.usefixtures("uncached")
def test_a_snapshot_outlives_voters_whose_places_read_replicas_take(start_cluster):
    cluster = start_cluster(workers=6, flags=settings("threads=1", "replace-after=2s"))

    def voters():
        return {name for (name,) in cluster.sql("SELECT worker FROM system.replicas WHERE table_name = 't'")}

    with cluster.connect() as db, contextlib.ExitStack() as stack:
        db.execute("CREATE TABLE t (k int PRIMARY KEY, v int) WITH (replicated); INSERT INTO t VALUES (0, 0), (1, 0)")
        db.execute("CREATE TABLE facts WITH (buckets = 24) AS SELECT generate_series(0, 300000)::int AS k")
        readers = [stack.enter_context(contextlib.closing(cluster.connect())) for _ in range(2)]
        for reader in readers:
            reader.execute(f"{SNAPSHOT}; SELECT count(*) FROM t")
        db.execute("UPDATE t SET v = 0 WHERE k = 1")
        for k in range(2, 50):
            db.execute("INSERT INTO t VALUES (%s, 0)", [k])
        # Until the newest head has its shortcut, which is all that a read replica then fetches.
        time.sleep(2)
        for _ in range(10):
            db.execute("SELECT count(*) FROM facts JOIN t ON facts.k % 7 = t.k")
        for name in sorted(voters()):
            cluster.node(name).kill()
            wait_until(lambda: not cluster.sql("SELECT 1 FROM system.replicas WHERE worker = %s", [name]), name)
        for k, (reader, error) in enumerate(zip(readers, [None, "40001"], strict=True)):
            assert ask(reader, "SELECT k FROM t ORDER BY k") == [(0,), (1,)]
            assert ask(reader, f"UPDATE t SET v = 1 WHERE k = {k}; COMMIT") == error
        assert ask(db, "SELECT count(*), sum(v) FROM t") == [(50, 1)]


@pytest.mark.parametrize(
    "change",
    [
        "UPDATE t SET v = 1 WHERE k = %s",
        "DELETE FROM t WHERE k = %s",
        "UPDATE t SET v = %s WHERE k = 1",
        "INSERT INTO t VALUES (1000 + %s, 1)",
    ],
)
@pytest.mark.without_history
def test_a_long_transaction_beside_a_feed_takes_room_by_its_length(start_cluster, change):
    cluster = start_cluster(workers=1)
    with cluster.connect() as db, contextlib.closing(cluster.connect()) as block:
        db.execute("CREATE TABLE t (k int PRIMARY KEY, v int) WITH (buckets = 1)")
        db.execute("INSERT INTO t SELECT k, 0 FROM generate_series(0, 300) k")
        block.execute("BEGIN")
        written = [cluster.workers[0].metric("berth_written_bytes_total")]
        for k in range(1, 301):
            block.execute(change, [k])
            db.execute("UPDATE t SET v = v + 1 WHERE k = 0")
            if k % 100 == 0:
                written.append(cluster.workers[0].metric("berth_written_bytes_total"))
        assert ask(block, "COMMIT") is None
        assert written[3] - written[2] < 1.5 * (written[1] - written[0]), written
