"""Seals and expiries lose nothing when every worker loses power at once, or has no room."""

import contextlib
import random
import time

import pytest

import machines
from cluster import Cluster, wait_until

pytestmark = [pytest.mark.root, pytest.mark.skipif(not machines.can_make_flaky_disks(), reason="needs loop devices")]

NAMES = ["w0", "w1", "w2"]
FLAGS = ["--coordinator-set", "seal-after=100ms"]
ROWS = 30_000
CREATE = """CREATE TABLE t (id BIGINT, day DATE, note TEXT)
            WITH (buckets = 2, partition_by = 'day', partition_interval = 'year', retention = '5 years')"""


def load(cluster, batch):
    """A third of the rows are old, and expire."""
    cluster.sql(
        f"""INSERT INTO t SELECT n, CASE WHEN n % 3 = 0 THEN DATE '2000-01-01' ELSE current_date END, md5(CAST(n AS TEXT))
            FROM generate_series({batch * ROWS}, {(batch + 1) * ROWS - 1}) AS s(n)"""
    )


def check(cluster, batches):
    kept = [n for n in range(batches * ROWS) if n % 3]
    found = cluster.sql("SELECT count(*), sum(id) FROM t WHERE id % 3 > 0 AND note = md5(CAST(id AS TEXT))")
    assert found == [(len(kept), sum(kept))]


def settle(cluster, batches):
    wait_until(lambda: cluster.sql("SELECT count(*) FROM t WHERE id % 3 = 0") == [(0,)], "the expiry")
    for worker in cluster.workers:
        wait_until(lambda: worker.metric("berth_links") == 2 and worker.metric("berth_sealed_files"), "the seals")
    check(cluster, batches)


def test_power_cuts_at_every_stage_of_a_seal(tmp_path):
    rng = random.Random(1)
    with contextlib.ExitStack() as stack:
        disks = [stack.enter_context(machines.powered_disk(tmp_path / "cluster/data" / name)) for name in NAMES]
        cluster = stack.enter_context(Cluster(tmp_path / "cluster", workers=3, flags=FLAGS))
        cluster.sql(CREATE)
        for batch in range(6):
            load(cluster, batch)
            # A seal takes about two seconds from the commit to its installation, and the old files go four later.
            time.sleep(batch + rng.random())
            for worker, disk in zip(cluster.workers, disks):
                worker.pause()
                disk.cut_power()
            for worker, disk in zip(cluster.workers, disks):
                worker.kill()
                disk.restore_power()
                worker.start(wait=False)
            for worker in cluster.workers:
                worker.wait_healthy()
            check(cluster, batch + 1)
        settle(cluster, 6)
    assert not cluster.panics()


def test_a_seal_waits_for_room(tmp_path):
    with contextlib.ExitStack() as stack:
        for name in NAMES:
            stack.enter_context(machines.own_disk(tmp_path / "cluster/data" / name))
        cluster = stack.enter_context(
            Cluster(
                tmp_path / "cluster",
                workers=3,
                flags=["--coordinator-set", "seal-bytes=1GiB", "--coordinator-set", "seal-after=4s"],
            )
        )
        cluster.sql(CREATE)
        load(cluster, 0)
        with contextlib.ExitStack() as full:
            for worker in cluster.workers:
                full.enter_context(machines.full_disk(worker.data_dir))
            wait_until(lambda: any("cannot build sealed" in it.log.read_text() for it in cluster.workers), "a failure")
            check(cluster, 1)
        settle(cluster, 1)
        assert not [path for worker in cluster.workers for path in worker.data_dir.rglob("*.tmp")]
    assert not cluster.panics()


def test_a_disk_that_is_two_thirds_full_of_tails_gets_sealed(tmp_path):
    """As after an upgrade, or a load in one commit: each pack has some rows of every bucket."""
    flushes, rows = 14, 12_000
    note = " || ".join(f"md5(CAST(n * 16 + {part} AS TEXT))" for part in range(16))
    with contextlib.ExitStack() as stack:
        for name in NAMES:
            stack.enter_context(machines.own_disk(tmp_path / "cluster/data" / name))
        flags = ["--coordinator-set", "seal-bytes=16GiB"]
        cluster = stack.enter_context(Cluster(tmp_path / "cluster", workers=3, flags=flags))
        cluster.sql("CREATE TABLE t (id BIGINT, note TEXT) WITH (buckets = 128)")
        with cluster.connect() as connection, connection.transaction():
            for first in range(0, flushes * rows, rows):
                connection.execute(
                    f"INSERT INTO t SELECT n, {note} FROM generate_series({first}, {first + rows - 1}) s(n)"
                )
                # A transaction that reads its own rows stages them.
                connection.execute("SELECT count(*) FROM t")
        cluster.down()
        for worker in cluster.workers:
            machines.leave_room(worker.data_dir, 1 / 3)
        cluster.up(*FLAGS)

        def is_sealed():
            backlog = cluster.sql("SELECT sum(tail_bytes), sum(buckets_to_seal) FROM system.storage")
            return backlog == [(0, 0)] and all(
                worker.metric("berth_pack_bytes") < worker.metric("berth_disk_bytes") / 10 for worker in cluster.workers
            )

        wait_until(is_sealed, "the seals", timeout=180)
        assert cluster.sql(f"SELECT count(*) FROM (SELECT id n, note FROM t) s WHERE note = {note}") == [
            (flushes * rows,)
        ]
    assert not cluster.panics()
