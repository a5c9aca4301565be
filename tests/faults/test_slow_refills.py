"""A worker on an empty disk is not healthy while its peers have more for it, however slowly that comes."""

import random
import subprocess
from types import SimpleNamespace

import pytest

import machines
from cluster import Cluster, settings
from test_room_on_disks import load


@pytest.mark.root
def test_a_worker_is_not_healthy_while_a_slow_page_is_on_its_way(tmp_path):
    with machines.own_network(), Cluster(tmp_path / "cluster", workers=3, flags=settings("threads=1")) as cluster:
        with cluster.connect() as db:
            db.execute("CREATE TABLE t (id int, body text) WITH (buckets = 1)")
            load(db, "t", 4600, random.Random(1))
        worker = cluster.workers[0]
        worker.kill()
        worker.wipe()
        machines.throttle(SimpleNamespace(host=f"{worker.host}/24"), [worker], "1mbit")
        # Packets under 4 KiB pass at once, so the peers answer probes.
        subprocess.run(
            "tc filter add dev lo parent 1: prio 1 u32 match u16 0 0xf000 at 2 flowid 1:0".split(), check=True
        )
        worker.start(wait=False)
        worker.wait_healthy()
        assert worker.metric("berth_replicas_lagging") == 0


@pytest.mark.root
def test_a_worker_that_lacks_many_replicas_of_a_silent_peer_becomes_healthy(tmp_path):
    with machines.own_network(), Cluster(tmp_path / "cluster", workers=3, flags=settings("threads=1")) as cluster:
        cluster.sql("CREATE TABLE t (id int) WITH (buckets = 12600, replicas = 2)")
        cluster.sql("INSERT INTO t SELECT generate_series(1, 100000)")
        empty, silent, other = cluster.workers
        empty.kill()
        empty.wipe()
        silent.kill()
        # While that one's machine still refuses connections, it fetches all that the third has.
        empty.start(wait=False)
        empty.wait_healthy()
        empty.kill()
        with machines.cut([silent], [empty, other, *cluster.coordinators]):
            empty.start(wait=False)
            empty.wait_healthy(90)
            assert empty.metric("berth_replicas_lagging") > 4000
