"""Snapshots keep their rows through seals, restarts, lost disks and moves, and give way before a disk fills."""

import random
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from cluster import ask, comes_true, settings, wait_until
from test_room_on_disks import load, on_small_disks
from test_snapshots import as_of, take_automatic

LAYOUTS = {"keyed": "buckets = 6", "copied": "replicated = true", "emptied": "buckets = 3"}
DIGEST = " UNION ALL ".join(
    f"SELECT '{name}', count(*), sum(t.id * t.n), sum(c.n) FROM {name} t LEFT JOIN copied c USING (id)"
    for name in LAYOUTS
)
DIGEST += " ORDER BY 1"


class History:
    """One writer's changes, and what each of its snapshots must give."""

    def __init__(self, cluster):
        self.cluster, self.dice, self.expected = cluster, random.Random(1), {}
        for name, layout in LAYOUTS.items():
            cluster.sql(f"CREATE TABLE {name} (id BIGINT PRIMARY KEY, n BIGINT, pad TEXT) WITH ({layout})")
            cluster.sql(f"INSERT INTO {name} SELECT id, 1, md5(id::text) FROM generate_series(1, 60000) AS s(id)")

    def change(self):
        table, first = self.dice.choice(list(LAYOUTS)), self.dice.randrange(70_000)
        rows = f"SELECT id, {first}, '' FROM generate_series({first}, {first + 200}) AS s(id)"
        changes = [
            f"INSERT INTO {table} {rows} ON CONFLICT (id) DO UPDATE SET n = excluded.n",
            f"DELETE FROM {table} WHERE id BETWEEN {first} AND {first + 100}",
            f"UPDATE {table} SET n = n + 1 WHERE id % 3 = {first % 3}",
            "TRUNCATE emptied",
        ]
        return self.dice.choices(changes, [30, 10, 1, 1])[0]

    def advance(self):
        """A change may fail, since what the snapshot must give is read only afterwards."""
        with self.cluster.connect() as db:
            for _ in range(24):
                ask(db, self.change())
            name, rows = f"s{self.dice.randrange(10**9)}", ask(db, DIGEST)
            if isinstance(rows, list) and not ask(db, f"CREATE SNAPSHOT {name}") and ask(db, DIGEST) == rows:
                self.expected[name] = rows

    def check(self, may_fail=()):
        with self.cluster.connect() as db:
            for name, rows in list(self.expected.items()):
                assert as_of(db, name, DIGEST) in [rows, *may_fail], name


def refill(cluster, worker, disk=None):
    worker.kill()
    worker.restore_disk(disk) if disk else worker.wipe()
    worker.start()
    wait_until(lambda: not cluster.sql("SELECT 1 FROM system.replicas WHERE state <> 'ok'"), "the repair")
    wait_until(lambda: not worker.metric("berth_snapshot_buckets_lacking"), "the snapshots to be fetched")


def start(start_cluster, workers):
    history = History(start_cluster(workers=workers, flags=settings(coordinator="seal-after=3s")))
    for _ in range(3):
        history.advance()
    assert len(history.expected) == 3
    for name in LAYOUTS:
        history.cluster.sql(f"UPDATE {name} SET n = -1")
    wait_until(lambda: history.cluster.sql("SELECT min(bytes) > 0 FROM system.snapshots") == [(True,)], "the seals")
    return history, history.cluster


def test_snapshots_outlive_restarts_and_every_disk(start_cluster):
    history, cluster = start(start_cluster, 4)
    history.check()
    for node in cluster.nodes:
        node.kill()
    cluster.up()
    history.check()
    for worker in cluster.workers:
        refill(cluster, worker)
    history.check()


def test_snapshots_move_with_their_buckets(start_cluster):
    history, cluster = start(start_cluster, 3)
    first = cluster.workers
    cluster.up("--workers", 6)
    for worker in first:
        cluster.sql(f"DRAIN WORKER '{worker.name}'")
    removed = "SELECT count(*) FROM system.workers WHERE state = 'removed'"
    wait_until(lambda: cluster.sql(removed) == [(3,)], "the first workers to be removed", 180)
    for worker in first:
        worker.kill()
    history.check()


def test_a_damaged_file_of_a_snapshot_is_repaired_or_refused(start_cluster):
    history, cluster = start(start_cluster, 3)

    def damage(worker):
        worker.kill()
        for path in worker.data_dir.glob("packs/*.parquet"):
            path.write_bytes(bytes(path.stat().st_size))
        worker.start()

    damage(cluster.workers[0])
    history.check()
    for worker in cluster.workers:
        damage(worker)
    history.check(may_fail=["58000"])


def test_snapshots_are_exact_while_commits_go_on_and_nodes_fail(start_cluster, tmp_path):
    history, cluster = start(start_cluster, 4)
    done, (w0, w1, w2, w3) = threading.Event(), cluster.workers

    def repeat(work):
        while not done.wait(0.05):
            try:
                work()
            except psycopg.OperationalError:
                continue

    def two_more_snapshots():
        count = len(history.expected)
        wait_until(lambda: len(history.expected) >= count + 2, "more snapshots", 120)

    with ThreadPoolExecutor() as pool:
        clients = [pool.submit(repeat, history.advance), pool.submit(repeat, lambda: history.check(["58000", "lost"]))]
        try:
            w0.pause()
            old_disk = w0.copy_disk(tmp_path / "old")
            two_more_snapshots()
            w0.resume()
            two_more_snapshots()
            w1.kill()
            two_more_snapshots()
            cluster.coordinators[0].restart()
            w1.start()
            two_more_snapshots()
            for worker, disk in (w0, old_disk), (w2, None):
                refill(cluster, worker, disk)
                two_more_snapshots()
        finally:
            done.set()
        for client in clients:
            client.result()
    w3.kill()
    history.check()


@pytest.mark.root
@pytest.mark.parametrize("mistake", ["TRUNCATE large", "DELETE FROM large"])
def test_automatic_snapshots_give_way_before_a_disk_fills(tmp_path, mistake):
    dice, flags = random.Random(1), settings(coordinator="seal-after=1s")
    with on_small_disks(tmp_path / "cluster", "96m", 1, workers=1, flags=flags) as cluster, cluster.connect() as db:
        db.execute("CREATE TABLE large (id int, body text) WITH (buckets = 8); CREATE TABLE small AS SELECT 0 AS n")
        names = []
        # Twice the disk in all.
        for _ in range(24):
            load(db, "large", 16_000, dice)
            names.append(take_automatic(db))
            db.execute(f"{mistake}; UPDATE small SET n = n + 1")
            kept = f"SELECT bytes > 4e6 OR erased_tables > 0 FROM system.snapshots WHERE name = '{names[-1]}'"
            wait_until(lambda kept=kept: ask(db, kept) == [(True,)], "only the snapshot to have the rows")
        assert as_of(db, names[0], "SELECT count(*) FROM large") == "72000"
        assert as_of(db, names[0], "TABLE small") == [(0,)]
        assert as_of(db, names[23], "SELECT count(*) FROM large") == [(16_000,)]


@pytest.mark.root
def test_an_automatic_snapshot_does_not_give_way_to_a_restore_from_itself(tmp_path):
    dice, flags = random.Random(1), settings(coordinator="seal-after=1s")
    with on_small_disks(tmp_path / "cluster", "256m", 1, workers=1, coordinators=2, flags=flags) as cluster:
        [worker], db = cluster.workers, cluster.connect(1)
        db.execute("CREATE TABLE large (id int, body text) WITH (buckets = 8)")
        load(db, "large", 60_000, dice)
        db.execute("VACUUM large")
        name = take_automatic(db)
        db.execute("TRUNCATE large")
        kept = f"SELECT bytes FROM system.snapshots WHERE name = '{name}' AND bytes > 25e6"
        wait_until(lambda: ask(db, kept), "only the snapshot to have the rows")
        [(size,)] = ask(db, kept)
        # Room for one more copy, and not for two.
        spare = shutil.disk_usage(worker.data_dir).free - worker.metric("berth_disk_reserve_bytes")
        (tmp_path / "cluster/data/w0/filler").write_bytes(bytes(int(spare - 1.8 * size)))
        db.execute(f"BEGIN; RESTORE TABLE large FROM SNAPSHOT {name}")
        erased = f"SELECT erased_tables FROM system.snapshots WHERE name = '{name}'"
        before = cluster.sql(erased)
        assert not comes_true(lambda: cluster.sql(erased) != before, 25)
        db.execute("ROLLBACK")
        assert as_of(db, name, "SELECT count(*) FROM large") == [(60_000,)]


@pytest.mark.root
def test_the_other_tables_of_a_snapshot_give_way_to_a_restore_from_it(tmp_path):
    dice, flags = random.Random(1), settings(coordinator="seal-after=1s")
    with on_small_disks(tmp_path / "cluster", "256m", 1, workers=1, flags=flags) as cluster:
        [worker], db = cluster.workers, cluster.connect()
        db.execute("CREATE TABLE staging (id int, body text) WITH (buckets = 8); CREATE TABLE t AS SELECT 1 AS id")
        load(db, "staging", 60_000, dice)
        db.execute("VACUUM staging")
        name = take_automatic(db)
        db.execute("TRUNCATE staging, t")
        kept = f"SELECT bytes FROM system.snapshots WHERE name = '{name}' AND bytes > 25e6"
        wait_until(lambda: ask(db, kept), "only the snapshot to have the rows")
        [(size,)] = ask(db, kept)
        db.execute(f"BEGIN; RESTORE TABLE t FROM SNAPSHOT {name}")
        spare = shutil.disk_usage(worker.data_dir).free - worker.metric("berth_disk_reserve_bytes")
        (tmp_path / "cluster/data/w0/filler").write_bytes(bytes(int(spare - 0.5 * size)))
        with cluster.connect() as other:
            wait_until(lambda: as_of(other, name, "SELECT count(*) FROM staging") == "72000", "it to give way", 40)
        db.execute("COMMIT")
        assert ask(db, "TABLE t") == [(1,)]
