"""Faults after which a purged row stays on the disks of workers that are up."""

import random
import time
from pathlib import Path

import pytest

from cluster import Cluster, comes_true, settings, wait_until
from faults.machines import cut, own_network
from keepers import accept_loss, answer, commit, cut_power, first_rows, paused, snapshot, start, way_on
from known_bugs import expect, known_bug
from test_keys import SECRET, files_with, keep_secret

pytestmark = pytest.mark.without_history

# A worker sweeps once more, 8 s after the rows have gone.
LAST_SWEEP_S = 20


def holders(cluster):
    files = files_with(cluster, SECRET)
    running = (worker for worker in cluster.workers if worker.is_running())
    return {worker.name for worker in running if any(file.is_relative_to(worker.data_dir) for file in files)}


def delete(cluster):
    wait_until(lambda: answer(cluster, "DELETE FROM t WHERE id > 0") is None, "the delete")


def purge(cluster):
    delete(cluster)
    cluster.sql("VACUUM t")


def expect_erased(cluster, seconds=60):
    expect(comes_true(lambda: not holders(cluster) or time.sleep(1), seconds), holders(cluster))


def keep_replicated_secret(cluster):
    cluster.sql("CREATE TABLE facts WITH (buckets = 48) AS SELECT n, n % 2 AS id FROM generate_series(1, 200000) n")
    cluster.sql("CREATE TABLE t (id INT PRIMARY KEY, secret TEXT) WITH (replicated = true)")
    cluster.sql(f"INSERT INTO t VALUES (0, 'other'), (1, '{SECRET}')")


def holders_after_a_join(cluster):
    """Every worker that takes part fetches a copy of the replicated table."""
    widely = "SET berth.query_cache = off; SET berth.width = widest"
    answer(cluster, f"{widely}; SELECT secret, count(*) FROM facts JOIN t USING (id) GROUP BY 1")
    return holders(cluster)


@known_bug("a worker spares the read replicas of all tables for as long as it is asked to catch up on any bucket")
def test_a_move_that_cannot_end_keeps_no_row_of_another_table(start_cluster):
    cluster = start_cluster(workers=6, flags=settings(worker="threads=1", coordinator="replace-after=10s"))
    cluster.sql("CREATE TABLE scratch WITH (buckets = 48, replicas = 1) AS SELECT generate_series(1, 5000) AS n")
    keep_replicated_secret(cluster)
    wait_until(lambda: len(holders_after_a_join(cluster)) == 6, "every worker to have the row")
    cluster.workers[0].kill()
    first_rows(cluster, "SELECT 1 FROM system.replicas WHERE table_name = 'facts' HAVING count(DISTINCT worker) = 5")
    purge(cluster)
    # A worker that has just been given a bucket may spare its read replicas for 90 s.
    expect_erased(cluster, 120)


@known_bug("after an accepted loss, no table is swept until every worker has answered")
def test_a_dead_worker_stops_no_erasure_after_an_accepted_loss(start_cluster, tmp_path):
    cluster = start_cluster(workers=3, flags=settings(worker="threads=1"))
    [coordinator], live = cluster.coordinators, cluster.workers[:2]
    cluster.sql("CREATE TABLE t (id INT PRIMARY KEY, secret TEXT) WITH (buckets = 1); CREATE TABLE other (note TEXT)")
    put_back = snapshot([coordinator], tmp_path / "disks")
    cluster.sql("INSERT INTO other VALUES ('lost')")
    cluster.vacuum("other")
    cut_power(cluster.nodes)
    put_back()
    for worker in live:
        for file in worker.data_dir.glob("kept-log-*"):
            file.unlink()
    start([coordinator, *live])
    offer = wait_until(lambda: "gives up versions" in (found := way_on(coordinator))[1] and found, "the workers")
    accept_loss(coordinator, offer[0])
    first_rows(cluster, "SELECT 1 FROM system.losses")
    commit(cluster, "later")
    insert = f"INSERT INTO t VALUES (1, '{SECRET}') ON CONFLICT DO NOTHING"
    wait_until(lambda: answer(cluster, insert) is None, "the insert")
    # These keep the pack from being all garbage.
    cluster.sql("CREATE TABLE filler AS SELECT md5(n::text) FROM generate_series(1, 100) n")
    wait_until(lambda: len(holders(cluster)) == 2, "both workers to have the row")
    purge(cluster)
    expect_erased(cluster)


@known_bug("a pack with a torn end is not rewritten while its worker lacks a bucket of any table")
def test_a_torn_write_beside_a_lost_bucket_keeps_no_row(start_cluster):
    cluster = start_cluster(workers=3, flags=settings(worker="threads=1"))
    worker = cluster.workers[0]
    cluster.sql("CREATE TABLE scratch WITH (buckets = 12, replicas = 1) AS SELECT generate_series(1, 5000) AS n")
    keep_secret(cluster)
    worker.kill()
    worker.wipe()
    worker.start(wait=False)
    wait_until(lambda: worker.name in holders(cluster), "the worker to be refilled")
    worker.kill()
    for pack in files_with(cluster, SECRET):
        if pack.is_relative_to(worker.data_dir):
            with pack.open("ab") as file:
                file.write(random.Random(0).randbytes(3000))
    worker.start()
    purge(cluster)
    expect_erased(cluster)


@known_bug("a copy that is fetched after the last sweep, from a voter that has missed the purge, is never swept")
@pytest.mark.root
def test_a_voter_that_missed_a_purge_hands_out_no_row_for_good(start_cluster):
    cluster = start_cluster(workers=6, flags=settings(worker="threads=1"))
    keep_replicated_secret(cluster)
    cluster.vacuum("t")
    wait_until(lambda: len(holders_after_a_join(cluster)) == 6, "every worker to have the row")
    names = cluster.sql("SELECT worker FROM system.replicas WHERE table_name = 't' ORDER BY 1")
    stale, *voters = (cluster.node(name) for (name,) in names)
    readers = [worker for worker in cluster.workers if (worker.name,) not in names]
    # So that the stale one is in the commit's quorum.
    with paused(voters[:1]):
        delete(cluster)
    wait_until(lambda: answer(cluster, "SELECT 1 FROM system.replicas WHERE state <> 'ok'") == [], "the repair")
    with cut([stale], cluster.coordinators):
        cluster.sql("VACUUM t")
        wait_until(lambda: holders(cluster) == {stale.name} or time.sleep(1), "the others to sweep", 120)
        time.sleep(LAST_SWEEP_S)
        # A reader takes its copy from the first voter that answers.
        with cut(readers, voters):
            comes_true(lambda: holders_after_a_join(cluster) != {stale.name}, 30)
    expect_erased(cluster)


@known_bug("a commit's message that arrives after the last sweep writes its rows to a pack again")
@pytest.mark.root
def test_a_message_that_a_cut_has_delayed_brings_no_row_back(tmp_path):
    flags = settings(worker="threads=1", coordinator="query-history=false")
    with own_network(), Cluster(tmp_path / "cluster", workers=3, coordinators=3, flags=flags) as cluster:
        # The kernel goes on sending what is left in a closed connection, however long the sweeps take.
        Path("/proc/sys/net/ipv4/tcp_orphan_retries").write_text("15")
        cluster.sql("CREATE TABLE t (id INT PRIMARY KEY, secret TEXT) WITH (buckets = 1)")
        for sender in 1, 2:
            cluster.sql(f"INSERT INTO t VALUES (-{sender}, 'other')", coordinator=sender)
        with cut(cluster.coordinators[1:], cluster.workers[:1], both_ways=False):
            for sender in 1, 2:
                cluster.sql(f"INSERT INTO t VALUES ({sender}, '{SECRET}')", coordinator=sender)
            purge(cluster)
            wait_until(lambda: not holders(cluster) or time.sleep(1), "the sweeps", 120)
            time.sleep(LAST_SWEEP_S)
        # Its tries are up to two minutes apart.
        comes_true(lambda: holders(cluster) or time.sleep(1), 130)
        expect_erased(cluster)
