"""A worker on an empty disk is not healthy while its peers have more for it, however slowly that comes.
And a slow copy holds up no query."""

import random
import subprocess
import time
from types import SimpleNamespace

import pytest

import machines
from cluster import Cluster, ask, settings, wait_until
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


@pytest.mark.root
def test_slow_copies_of_a_giant_bucket_keep_no_query_from_fetching(tmp_path):
    flags = settings("threads=1", coordinator="seal-after=2s")
    with machines.own_network(), Cluster(tmp_path / "cluster", workers=9, flags=flags) as cluster:
        for number in range(5):
            cluster.sql(f"""CREATE TABLE large{number} (account int, a float8, b float8, c float8, d float8, note text)
                            WITH (bucket_by = 'account', buckets = 16, colocate_with = 'accounts')""")
        cluster.sql("CREATE TABLE facts WITH (buckets = 36) AS SELECT n, n % 10 AS k FROM generate_series(1, 100000) n")
        cluster.sql("CREATE TABLE labels (k int) WITH (replicated = true); INSERT INTO large0 VALUES (0)")
        voters = lambda: cluster.sql("SELECT worker FROM system.replicas WHERE table_name = 'large0' AND rows > 0")
        wait_until(lambda: len(voters()) == 3, "the bucket's voters")
        names = [name for (name,) in voters()]
        others = [worker for worker in cluster.workers if worker.name not in names]
        machines.throttle_each([worker for worker in cluster.workers if worker.name in names], others, "3mbit")
        pulled = lambda: max(worker.metric("berth_pulled_bytes_total") for worker in others)

        cluster.sql("INSERT INTO large0 (account, note) SELECT 0, repeat('x', 10000) FROM generate_series(1, 220000)")
        for number in range(5):
            cluster.sql(f"""INSERT INTO large{number} SELECT 0, sin(n), cos(n), sin(-n - .5), cos(n + .5)
                            FROM generate_series(1, 1000000) n""")
            # Each table's seal then begins a fetch of its own.
            time.sleep(8)
            cluster.sql(f"INSERT INTO labels VALUES ({number})")
            with cluster.connect(options="-c statement_timeout=10s -c berth.hedging=off") as db:
                assert ask(db, "SELECT count(*) FROM facts JOIN labels USING (k)") == [(10_000 * (number + 1),)]
        assert 1 << 20 < pulled() < 100 << 20, "the copies must be under way"
