"""A disk that fails for a moment. The kernel then keeps pages that look written, and never will be."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

import machines
from cluster import Cluster, wait_until

pytestmark = [pytest.mark.root, pytest.mark.skipif(not machines.can_make_flaky_disks(), reason="needs loop devices")]


@contextlib.contextmanager
def with_flaky_disk(folder, name):
    with machines.flaky_disk(folder / "cluster/data" / name) as outage:
        with Cluster(folder / "cluster", workers=3) as cluster:
            cluster.sql("CREATE TABLE notes (id BIGINT) WITH (buckets = 1); INSERT INTO notes VALUES (0)")
            yield cluster, cluster.node(name), outage


def test_an_embedded_catalog_builds_on_nothing_that_its_disk_lacks(tmp_path):
    with with_flaky_disk(tmp_path, "c0") as (cluster, coordinator, outage):
        for number in range(1, 40):
            with outage(), pytest.raises(psycopg.Error):
                cluster.sql("INSERT INTO notes VALUES (-1)")
            cluster.sql(f"INSERT INTO notes VALUES ({number})")
        coordinator.kill()
        machines.evict(coordinator.data_dir)
        coordinator.start()
        assert cluster.sql("SELECT count(*) FROM notes WHERE id >= 0") == [(40,)]


def test_a_worker_that_restarts_votes_with_nothing_that_its_disk_lacks(tmp_path):
    with with_flaky_disk(tmp_path, "w0") as (cluster, flaky, outage), ThreadPoolExecutor() as pool:
        _, other, absent = cluster.workers
        absent.kill()
        wait_until(lambda: flaky.metric("berth_links") == 1, "the first commit")
        with outage():
            commit = pool.submit(cluster.sql, "INSERT INTO notes VALUES (1)")
            wait_until(lambda: flaky.metric("berth_links") == 2, "the link")
            flaky.kill()
            machines.spend_errors(flaky.data_dir)
        flaky.start()
        commit.result()
        for node in (flaky, other):
            node.kill()
        machines.evict(flaky.data_dir)
        flaky.start(wait=False)
        absent.start()
        assert cluster.sql("SELECT count(*) FROM notes") == [(2,)]
