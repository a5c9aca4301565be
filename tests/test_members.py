"""Workers are added, drained and replaced while commits and queries go on."""

import collections
import time
from pathlib import Path

import psycopg
import pytest

from batches import Batches
from cluster import wait_until

REPLACE_SOON = ["--coordinator-set", "replace-after=4s"]


def holders(cluster, table):
    rows = cluster.sql("SELECT bucket, worker FROM system.replicas WHERE table_name = %s", [table])
    return set(rows)


def shares(cluster, table="orders"):
    return collections.Counter(worker for _, worker in holders(cluster, table))


def state_of(cluster, name):
    return cluster.sql("SELECT state FROM system.workers WHERE name = %s", [name])[0][0]


def reconfigure(node, old, new):
    config = Path(node.argv[-1])
    config.write_text(config.read_text().replace(f'"{old}"', f'"{new}"'))


def test_buckets_spread_to_new_workers_and_leave_drained_ones(start_cluster):
    cluster = start_cluster(workers=3, coordinators=3)
    batches = Batches(cluster)
    with pytest.raises(psycopg.Error, match="add one first"):
        cluster.sql("DRAIN WORKER 'w0'")
    with batches.running():
        cluster.up("--workers", 6)
        wait_until(lambda: set(shares(cluster).values()) == {12}, "the buckets to be even")
        assert holders(cluster, "orders") == holders(cluster, "lines")
        # In the end no first holder of any bucket is left, so every row has survived its moves.
        for name in ["w0", "w1", "w2"]:
            cluster.sql(f"DRAIN WORKER '{name}'")
        for name in ["w0", "w1", "w2"]:
            wait_until(lambda: state_of(cluster, name) == "removed", f"{name} to be drained")
        for name in ["w0", "w1", "w2"]:
            cluster.node(name).kill()
        batches.wait_for_commits()
    assert batches.errors == []
    assert set(shares(cluster, "days")) == {"w3", "w4", "w5"}


# With w1 gone, w2 is the only worker outside zone-0, and no commit is confirmed without it.
@pytest.mark.parametrize("lost, paused, share", [("w1", "w0", 24), ("w0", "w2", 12)])
def test_a_worker_that_stays_away_is_replaced_and_may_come_back(start_cluster, lost, paused, share):
    cluster = start_cluster(workers=4, coordinators=2, flags=REPLACE_SOON)
    batches = Batches(cluster)
    with batches.running():
        cluster.node(lost).kill()
        wait_until(lambda: state_of(cluster, lost) == "removed", f"{lost} to be replaced")
        # Some buckets would have no majority now, had it not been replaced.
        cluster.node(paused).pause()
        batches.wait_for_commits()
        cluster.node(paused).resume()
        cluster.node(lost).start()
        wait_until(lambda: shares(cluster)[lost] == share, f"{lost} to get its share of the buckets back")
    assert batches.errors == []


def test_a_worker_at_the_address_of_a_lost_one_does_not_vote_for_it(start_cluster):
    cluster = start_cluster(workers=3, coordinators=2)
    cluster.sql("CREATE TABLE notes (id BIGINT)")
    lost, mover, third = cluster.workers
    lost.kill()
    mover.kill()
    reconfigure(mover, mover.host, lost.host)
    mover.http = lost.http
    mover.start()
    cluster.sql("INSERT INTO notes VALUES (1)")
    third.kill()
    with pytest.raises(psycopg.errors.SystemError, match="w1 has its address now"):
        cluster.sql("INSERT INTO notes VALUES (2)")


def test_a_lost_worker_is_replaced_though_a_new_one_has_its_address(start_cluster):
    cluster = start_cluster(workers=3, flags=REPLACE_SOON)
    Batches(cluster)
    machine = cluster.node("w1")
    machine.kill()
    machine.wipe()
    reconfigure(machine, "w1", "new")
    machine.start()
    wait_until(lambda: set(shares(cluster)) == {"w0", "w2", "new"}, "w1 to be replaced", timeout=30)


def test_nobody_is_replaced_when_many_are_away_at_once(start_cluster):
    cluster = start_cluster(workers=6, flags=REPLACE_SOON)
    Batches(cluster)
    before = holders(cluster, "orders")
    for worker in cluster.workers[:2]:
        worker.kill()
    time.sleep(12)
    assert holders(cluster, "orders") == before


def test_tables_gain_their_replicas_as_workers_arrive(start_cluster):
    cluster = start_cluster(workers=1)
    with cluster.connect() as connection:
        notices = []
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        connection.execute("CREATE TABLE notes (id BIGINT)")
        assert "only 1 of its 3 replicas" in notices[0]
    batches = Batches(cluster)
    with batches.running():
        cluster.up("--workers", 3)
        wait_until(lambda: len(holders(cluster, "orders")) == 72, "three replicas of every bucket")
        wait_until(lambda: len(holders(cluster, "days")) == 3, "three replicas of the replicated table")
        cluster.node("w0").kill()
        batches.wait_for_commits()
    assert batches.errors == []


def test_a_load_outlives_the_drain_of_all_its_holders(start_cluster):
    cluster = start_cluster(workers=3, flags=["--coordinator-set", "load-memory=12MiB"])
    cluster.sql("CREATE TABLE big (id BIGINT) WITH (buckets = 12)")
    with cluster.connect(autocommit=False) as connection:
        connection.execute("INSERT INTO big SELECT * FROM generate_series(1, 2000000)")
        cluster.up("--workers", 6)
        for name in ["w0", "w1", "w2"]:
            cluster.sql(f"DRAIN WORKER '{name}'")
        time.sleep(6)
        connection.execute("INSERT INTO big SELECT * FROM generate_series(2000001, 4000000)")
    wait_until(lambda: set(shares(cluster, "big")) == {"w3", "w4", "w5"}, "the buckets to move")
    for worker in cluster.workers[:3]:
        worker.kill()
    assert cluster.sql("SELECT count(*), count(DISTINCT id) FROM big") == [(4_000_000, 4_000_000)]


def test_a_drained_worker_keeps_the_outputs_that_it_holds(start_cluster):
    """The query reads no table, so its version does not hold up the removal."""
    cluster = start_cluster(workers=4)
    drawn = "SELECT n, repeat(md5(n::TEXT), 10), random() FROM generate_series(1, 200000) s(n)"
    with cluster.connect(autocommit=False) as db:
        db.execute(f"DECLARE c CURSOR FOR {drawn}")
        rows = db.execute("FETCH 1000 FROM c").fetchall()
        holder = next(node for node in cluster.workers if node.instances())
        cluster.sql(f"DRAIN WORKER '{holder.name}'")
        wait_until(lambda: state_of(cluster, holder.name) == "removed", "it to be drained")
        time.sleep(6)
        rows += db.execute("FETCH ALL FROM c").fetchall()
    assert sorted(row[0] for row in rows) == list(range(1, 200001))
    wait_until(lambda: not holder.instances(), "it to let go")


def test_another_coordinator_takes_over_the_upkeep(start_cluster):
    cluster = start_cluster(workers=4, coordinators=2)
    Batches(cluster)
    cluster.node("c0").kill()
    cluster.nodes.remove(cluster.node("c0"))
    cluster.sql("DRAIN WORKER 'w3'")
    wait_until(lambda: state_of(cluster, "w3") == "removed", "w3 to be drained")
