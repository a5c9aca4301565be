"""A worker whose disk fails or hangs is treated as lost. One whose disk is full or slow is not."""

import contextlib
import time

import pytest

import machines
from batches import Batches
from cluster import Cluster, fill, total, wait_until

pytestmark = [pytest.mark.root, pytest.mark.skipif(not machines.can_make_flaky_disks(), reason="needs loop devices")]

PROMISED_S = 30
SETTINGS = ["--coordinator-set", "replace-after=3s", "--worker-set", "cache=0"]


def states(cluster):
    return dict(cluster.sql("SELECT name, state FROM system.workers"))


@contextlib.contextmanager
def gone(folder):
    moved = (folder / "packs").rename(folder / "elsewhere")
    try:
        yield
    finally:
        moved.rename(folder / "packs")


@pytest.mark.parametrize("fault", ["fails", "hangs", "is_gone"])
def test_an_idle_worker_is_replaced_while_its_disk_is_out_of_order(tmp_path, fault):
    disk = tmp_path / "cluster/data/w0"
    with machines.flaky_disk(disk) as outage, Cluster(tmp_path / "cluster", flags=SETTINGS) as cluster:
        rows, sum_of_rows = fill(cluster)
        victim, other, *_ = cluster.workers
        with {"fails": outage(), "hangs": machines.hung_disk(disk), "is_gone": gone(disk)}[fault]:
            wait_until(lambda: not victim.is_healthy() and states(cluster)["w0"] == "down", "the alarm", PROMISED_S)
            assert victim.metric("berth_disk_failed") == 1
            instances = victim.metric("berth_instances_total")
            assert total(cluster) == (rows, sum_of_rows)
            wait_until(lambda: states(cluster)["w0"] == "removed", "the replacement")

            # Every bucket has three replicas again, so it can spare one.
            other.kill()
            for _ in range(2):
                cluster.sql("INSERT INTO numbers SELECT n FROM generate_series(-100, 100) AS s(n)")
                rows += 201
                assert total(cluster) == (rows, sum_of_rows)
                time.sleep(1.5)
                assert states(cluster)["w0"] == "removed", "it joined again by checking in"
            assert victim.metric("berth_instances_total") == instances
            other.start()

        wait_until(lambda: victim.is_healthy() and states(cluster)["w0"] == "up", "its return")
        wait_until(lambda: cluster.sql("SELECT 1 FROM system.replicas WHERE worker = 'w0'"), "its share of buckets")
        assert total(cluster) == (rows, sum_of_rows)
    assert not cluster.panics()


def test_neither_a_full_disk_nor_a_slow_one_has_failed(tmp_path):
    full, slow = tmp_path / "cluster/data/w0", tmp_path / "cluster/data/w1"
    with machines.own_disk(full), machines.flaky_disk(slow), Cluster(tmp_path / "cluster", flags=SETTINGS) as cluster:
        expected = fill(cluster)
        with machines.full_disk(full):
            # It then has to find room for its probe, too.
            cluster.node("w0").restart()
            wait_until(lambda: set(states(cluster).values()) == {"up"}, "the restart")
            for _ in range(3):
                with machines.hung_disk(slow):
                    time.sleep(6)
                    assert all(worker.is_healthy() for worker in cluster.workers)
                    assert not {"down", "removed"} & set(states(cluster).values())
                time.sleep(0.2)
        assert total(cluster) == expected
    assert not [worker.name for worker in cluster.workers if "the disk has failed" in worker.log.read_text()]


def test_queries_leave_hung_disks_before_they_count_as_failed(tmp_path):
    """Their workers still answer, but cannot take the commits that queries need."""
    disks = [tmp_path / f"cluster/data/w{index}" for index in range(2)]
    with (
        machines.flaky_disk(disks[0]),
        machines.flaky_disk(disks[1]),
        Cluster(tmp_path / "cluster", workers=6) as cluster,
    ):
        batches, hung = Batches(cluster), cluster.workers[:2]
        with batches.running(), machines.hung_disk(disks[0]), machines.hung_disk(disks[1]):
            wait_until(lambda: "up" not in {states(cluster)[each.name] for each in hung}, "suspicion", PROMISED_S)
            assert [each.metric("berth_disk_failed") for each in hung] == [0, 0]
            batches.check_everywhere()
        wait_until(lambda: set(states(cluster).values()) == {"up"}, "their return")
        batches.check_everywhere()


def test_an_outage_of_every_disk_under_load_loses_no_confirmed_commit(tmp_path):
    """Meanwhile the workers go on compacting and rewriting, into pages that the kernel then drops."""
    disks = [tmp_path / f"cluster/data/w{index}" for index in range(3)]
    with contextlib.ExitStack() as stack:
        outages = [stack.enter_context(machines.flaky_disk(disk)) for disk in disks]
        cluster = stack.enter_context(Cluster(tmp_path / "cluster", workers=3, flags=SETTINGS))
        batches = Batches(cluster)
        with batches.running():
            batches.wait_for_commits(50)
            with outages[0](), outages[1](), outages[2]():
                for disk in disks * 6:
                    time.sleep(0.6)
                    with contextlib.suppress(OSError):  # Packs come and go.
                        machines.evict(disk)
            batches.wait_for_commits()
        for worker in cluster.workers:
            worker.kill()
            machines.evict(worker.data_dir)
        cluster.up()
        batches.check_everywhere()
    assert not cluster.panics()
