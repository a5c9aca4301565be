"""What only a snapshot has is mended, waited for and shown as lacking, as the newest rows are."""

import random
import time

import psycopg
import pytest

from cluster import comes_true, settings, wait_until
from keepers import accept_loss, first_rows, start, way_on
from test_files_put_back import READ, RIGHT, flip, with_one_file
from test_room_on_disks import load, on_small_disks
from test_snapshots import as_of

pytestmark = [pytest.mark.without_history, pytest.mark.usefixtures("uncached")]
LAGGING = "SELECT table_name FROM system.replicas WHERE state = 'lagging'"


def leave_to_a_snapshot(cluster, mistake="DELETE FROM t"):
    size = sum(path.stat().st_size for path in cluster.dir.rglob("*.parquet"))
    cluster.sql("CREATE SNAPSHOT IF NOT EXISTS s")
    cluster.sql(mistake)
    wait_until(lambda: cluster.sql("SELECT bytes FROM system.snapshots")[0][0] >= size, "only it to have the files")


def test_copies_that_are_damaged_in_different_places_are_mended(start_cluster):
    cluster, files = with_one_file(start_cluster, 3)
    leave_to_a_snapshot(cluster)
    good = files[0].read_bytes()
    for replica, file in enumerate(files):
        flip(file, len(good) * (3 + 2 * replica) // 10)
    with cluster.connect() as db:
        wait_until(lambda: as_of(db, "s", READ) == RIGHT, "the snapshot's rows")


@pytest.mark.parametrize("mistake", ["DELETE FROM t", "TRUNCATE t"])
def test_a_replica_lags_until_its_snapshots_file_is_put_back(start_cluster, mistake):
    cluster, [file] = with_one_file(start_cluster, 1)
    leave_to_a_snapshot(cluster, mistake)
    good, [worker] = file.read_bytes(), cluster.workers
    worker.kill()
    file.unlink()
    worker.start()
    assert worker.metric("berth_replicas_lagging") == 1
    wait_until(lambda: cluster.sql(LAGGING) == [("t",)], "the replica to be listed")
    file.write_bytes(good)
    wait_until(lambda: not cluster.sql(LAGGING), "the file to be found")
    with cluster.connect() as db:
        assert as_of(db, "s", READ) == RIGHT


def test_a_drain_waits_for_the_only_worker_that_may_have_a_snapshots_rows(start_cluster):
    cluster, [file] = with_one_file(start_cluster, 1)
    leave_to_a_snapshot(cluster, "DELETE FROM t WHERE n > 1")
    [old], middle = cluster.workers, file.stat().st_size // 2
    # So that the learner gets the newest rows, and not the snapshot's.
    flip(file, middle)
    new = cluster.up("--workers", 2).workers[1]
    cluster.sql(f"DRAIN WORKER '{old.name}'")
    has_moved = lambda: cluster.sql("SELECT worker FROM system.replicas") == [(new.name,)]
    wait_until(lambda: new.metric("berth_links") and new.metric("berth_snapshot_buckets_lacking"), "the newest rows")
    assert not comes_true(has_moved, 10)
    flip(file, middle)
    wait_until(has_moved, "the move")
    with cluster.connect() as db:
        assert as_of(db, "s", READ) == RIGHT


@pytest.mark.parametrize("tail", ["SELECT 1", "UPDATE t SET n = 0 WHERE n = 5"])
def test_an_accepted_loss_takes_the_kept_rows_from_a_snapshot(start_cluster, tmp_path, tail):
    cluster = start_cluster(workers=3)
    [coordinator] = cluster.coordinators
    cluster.sql("CREATE TABLE t WITH (buckets = 1) AS SELECT n, md5(n::text) note FROM generate_series(1, 100000) n")
    cluster.vacuum("t")
    cluster.sql(tail)
    cluster.sql("CREATE SNAPSHOT s")
    coordinator.pause()
    earlier = coordinator.copy_disk(tmp_path / "earlier")
    coordinator.resume()
    cluster.sql("DELETE FROM t WHERE n > 1")
    cluster.vacuum("t")
    wait_until(lambda: all(it.metric("berth_links") == 1 for it in cluster.workers), "the kept head to be given up")
    for node in cluster.nodes:
        node.kill()
    coordinator.restore_disk(earlier)
    for log in cluster.dir.rglob("kept-log-*"):
        log.unlink()
    start(cluster.nodes)
    accept_loss(coordinator, way_on(coordinator)[0])
    first_rows(cluster, "SELECT 1 FROM system.losses")
    # Long enough for every worker to collect garbage.
    time.sleep(8)
    with cluster.connect() as db:
        assert first_rows(cluster, READ) == as_of(db, "s", READ) == RIGHT
        db.execute("UPDATE t SET n = -n WHERE n < 10")
        cluster.vacuum("t")
        for worker in cluster.workers:
            worker.restart()
        assert first_rows(cluster, READ) == as_of(db, "s", READ) == RIGHT


@pytest.mark.root
def test_a_named_snapshot_does_not_give_way_to_a_load(tmp_path):
    dice, flags = random.Random(1), settings(coordinator="seal-after=1s")
    with on_small_disks(tmp_path / "cluster", "64m", 1, workers=1, flags=flags) as cluster, cluster.connect() as db:
        db.execute("CREATE TABLE t (id int, body text) WITH (buckets = 8)")
        load(db, "t", 30_000, dice)
        leave_to_a_snapshot(cluster, "TRUNCATE t")
        with pytest.raises(psycopg.errors.DiskFull):
            while True:
                load(db, "t", 2000, dice)
        assert not comes_true(lambda: as_of(db, "s", "SELECT count(body) FROM t") != [(30_000,)], 8)
        db.execute("DROP SNAPSHOT s")
        [worker] = cluster.workers
        spare = lambda: worker.metric("berth_disk_free_bytes") - worker.metric("berth_disk_reserve_bytes")
        wait_until(lambda: spare() > 4 << 20, "its room")
