"""Whatever else is amiss, a lost worker's buckets get their replicas back, and the cluster says what is true of it."""

import dataclasses
import shutil
import time
import tomllib
from pathlib import Path

import pytest

import machines
from cluster import Cluster, ask, berth, by_hand, comes_true, fill, settings, total, wait_until

HASTY = settings(worker="threads=1", coordinator="replace-after=4s")
REPLACED_WITHIN_S = 45


def is_replaced(cluster, name="w0", coordinator=0, within_s=REPLACED_WITHIN_S):
    replicas = f"SELECT 1 FROM system.replicas WHERE table_name = 'numbers' AND worker = '{name}'"
    return comes_true(lambda: not cluster.sql(replicas, coordinator=coordinator), within_s)


def state(cluster, name="w0"):
    return dict(cluster.sql("SELECT name, state FROM system.workers"))[name]


def packed_bytes(workers):
    return sum(pack.stat().st_size for worker in workers for pack in Path(worker.data_dir).glob("packs/*.pack"))


def node_port(node):
    return tomllib.loads(Path(node.argv[3]).read_text())["node-port"]


@pytest.mark.root
def test_a_coordinator_that_reaches_no_worker_does_not_lead(start_cluster):
    cluster = start_cluster(workers=6, coordinators=2, flags=HASTY)
    expected = fill(cluster)
    with machines.cut(cluster.coordinators[:1], cluster.workers):
        cluster.workers[0].kill()
        assert total(cluster, 1) == expected
        assert is_replaced(cluster, coordinator=1)
        assert not cluster.coordinators[0].is_healthy() and cluster.coordinators[1].is_healthy()
    cluster.coordinators[0].wait_healthy()


@pytest.mark.root
def test_a_worker_that_one_coordinator_cannot_reach_keeps_its_buckets(start_cluster):
    cluster = start_cluster(workers=6, coordinators=2, flags=HASTY)
    fill(cluster)
    with machines.cut(cluster.coordinators[:1], cluster.workers[1:2]):
        cluster.workers[0].kill()
        assert is_replaced(cluster, coordinator=1)
        assert cluster.sql("SELECT 1 FROM system.replicas WHERE worker = 'w1'", coordinator=1)


@pytest.mark.root
def test_repair_passes_over_a_learner_that_is_cut_off_from_its_peers(start_cluster):
    cluster = start_cluster(workers=9, flags=HASTY)
    cluster.sql("CREATE TABLE numbers WITH (buckets = 36) AS SELECT generate_series(1, 1000) AS n")
    learner = cluster.workers[3]
    with machines.cut([learner], [worker for worker in cluster.workers if worker is not learner]):
        cluster.workers[0].kill()
        assert is_replaced(cluster, within_s=2 * REPLACED_WITHIN_S)


@pytest.mark.root
def test_repair_passes_over_a_full_worker(tmp_path):
    disk = tmp_path / "cluster/data/w3"
    with machines.own_disk(disk, "24m"), Cluster(tmp_path / "cluster", workers=9, flags=HASTY) as cluster:
        cluster.sql(
            "CREATE TABLE numbers WITH (buckets = 36) AS SELECT n, md5(n::text) FROM generate_series(1, 200000) n"
        )
        with open(disk / "ballast", "wb", buffering=0) as ballast:
            ballast.write(bytes(shutil.disk_usage(disk).free))
        cluster.workers[0].kill()
        assert is_replaced(cluster)


@pytest.mark.root
def test_a_worker_that_knows_no_live_coordinator_catches_up_or_says_so(start_cluster):
    cluster = start_cluster(workers=3, coordinators=2, flags=settings(worker="threads=1"))
    (old, new), laggard = cluster.coordinators, cluster.workers[2]
    for worker in cluster.workers:
        worker.argv += ["--coordinators", f"{old.host}:{node_port(old)}"]
        worker.restart()
    fill(cluster)
    old.kill()
    with cluster.connect(1) as db:
        with machines.cut([laggard], [new]):
            time.sleep(5)
            db.execute("INSERT INTO numbers SELECT generate_series(1000, 1999)")
            time.sleep(5)
        time.sleep(25)
        looks_well = laggard.is_healthy() and not laggard.metric("berth_replicas_lagging")
        looks_well &= ask(db, "SELECT DISTINCT state FROM system.replicas") == [("ok",)]
        cluster.workers[0].kill()
        assert not looks_well or ask(db, "INSERT INTO numbers SELECT generate_series(2000, 2999)") is None


@pytest.mark.root
def test_a_worker_whose_heartbeats_are_dropped_says_so_and_is_replaced(start_cluster):
    cluster = start_cluster(workers=6, flags=settings("threads=1", "replace-after=15s"))
    fill(cluster)
    mute, coordinator = cluster.workers[0], cluster.coordinators[0]
    with machines.dropping([f"ip saddr {mute.host} ip daddr {coordinator.host} tcp dport {node_port(coordinator)}"]):
        wait_until(lambda: not mute.is_healthy() and state(cluster) == "suspect", "it to say so", 60)
        assert cluster.sql("SELECT DISTINCT state FROM system.replicas WHERE worker = 'w0'") == [("unknown",)]
        assert berth("status", "--url", cluster.url, check=False).returncode == 1
        assert is_replaced(cluster)
    wait_until(lambda: mute.is_healthy() and state(cluster) == "up", "it to come back")


@pytest.mark.root
def test_a_worker_whose_port_is_blocked_is_replaced(start_cluster):
    cluster = start_cluster(workers=6, flags=HASTY)
    fill(cluster)
    blocked = cluster.workers[0]
    with machines.dropping([f"ip daddr {blocked.host} tcp dport {node_port(blocked)}"]):
        assert is_replaced(cluster)
    wait_until(lambda: state(cluster) == "up", "it to come back")


def test_a_dead_worker_is_down_though_another_has_its_address(start_cluster):
    cluster = start_cluster(workers=3, flags=settings(coordinator="replace-after=15m"))
    fill(cluster)
    dead = cluster.workers[0]
    dead.kill()
    wait_until(lambda: state(cluster) == "down", "the death to be noticed")
    dead.wipe()
    with by_hand(*dead.argv[1:], "--name", "newcomer") as process:
        dataclasses.replace(dead, pid=process.pid).wait_healthy()
        assert not comes_true(lambda: state(cluster) == "up", 10)
        assert berth("status", "--url", cluster.url, check=False).returncode == 1


def test_an_open_transaction_does_not_delay_repair(start_cluster):
    cluster = start_cluster(workers=6, flags=HASTY)
    cluster.sql("CREATE TABLE numbers WITH (buckets = 96) AS SELECT n FROM generate_series(1, 1000) n")
    cluster.sql("CREATE TABLE other WITH (buckets = 1) AS SELECT 0 AS n")
    with cluster.connect() as loader:
        loader.execute("BEGIN; INSERT INTO other VALUES (1); SELECT count(*) FROM other")
        cluster.up("--workers", 9)
        time.sleep(6)
        cluster.workers[0].kill()
        assert is_replaced(cluster)


def test_a_drain_counts_dropped_tables(start_cluster):
    cluster = start_cluster(workers=3)
    fill(cluster)
    with cluster.connect() as db:
        assert ask(db, "DRAIN WORKER 'w0'")
        db.execute("DROP TABLE numbers")
        assert ask(db, "DRAIN WORKER 'w0'") or comes_true(lambda: state(cluster) == "removed", 20)


def test_one_table_does_not_stop_the_upkeep_of_others(start_cluster):
    def without_a_worker(replace_after, layout):
        cluster = start_cluster(flags=settings("threads=1", f"replace-after={replace_after}"))
        fill(cluster)
        cluster.sql(f"CREATE TABLE other WITH ({layout}) AS SELECT generate_series(1, 100000) AS n")
        cluster.workers[3].kill()
        return cluster

    with without_a_worker("1h", "replicas = 2, buckets = 8192").connect() as db:
        db.execute("SET statement_timeout = '15s'")
        assert ask(db, "VACUUM other") == "57014"
        db.execute("SET statement_timeout = '30s'; DELETE FROM numbers WHERE n < 100")
        assert ask(db, "VACUUM numbers") is None
    assert is_replaced(without_a_worker("3s", "replicas = 4, buckets = 1"), "w3")


@pytest.mark.parametrize("loss", ["wiped", "replaced"])
def test_an_open_load_outlives_all_of_its_voters_if_they_are_lost_in_turn(start_cluster, loss):
    cluster = start_cluster(workers=3 if loss == "wiped" else 6, flags=HASTY)
    with cluster.connect() as db:
        db.execute("CREATE TABLE numbers (n INT PRIMARY KEY, text TEXT) WITH (buckets = 1)")
        voters = [cluster.node(name) for (name,) in cluster.sql("SELECT worker FROM system.replicas")]
        db.execute("BEGIN")
        db.execute("INSERT INTO numbers SELECT n, md5(n::text) FROM generate_series(1, 50000) g(n)")
        assert ask(db, "SELECT count(*) FROM numbers") == [(50_000,)]
        for voter in voters:
            voter.kill()
            if loss == "wiped":
                voter.wipe()
                voter.start()
            else:
                with_a_copy = packed_bytes(cluster.workers) + 0.9 * packed_bytes([voter])
                assert is_replaced(cluster, voter.name)
                wait_until(lambda least=with_a_copy: packed_bytes(cluster.workers) > least, "a copy")
        db.execute("INSERT INTO numbers VALUES (0, '')")
        assert ask(db, "SELECT count(*) FROM numbers") == [(50_001,)]
        db.execute("COMMIT")
    assert cluster.sql("SELECT count(*), sum(n) FROM numbers") == [(50_001, 50_000 * 50_001 // 2)]


def test_an_open_load_that_has_rotted_on_each_voter_is_not_confirmed(start_cluster):
    cluster = start_cluster(workers=3)
    with cluster.connect() as db:
        db.execute("CREATE TABLE numbers (n INT PRIMARY KEY, text TEXT) WITH (buckets = 1)")
        db.execute("BEGIN")
        db.execute("INSERT INTO numbers SELECT n, md5(n::text) FROM generate_series(1, 50000) g(n)")
        time.sleep(0.5)
        for voter in cluster.workers:
            voter.kill()
            for pack in voter.data_dir.glob("packs/*.pack"):
                if len(content := bytearray(pack.read_bytes())) > 100_000:
                    content[len(content) // 2] ^= 1
                    pack.write_bytes(content)
            voter.start()
        is_confirmed = ask(db, "COMMIT") is None
    with cluster.connect(options="-c statement_timeout=10s") as db:
        found = ask(db, "SELECT count(*), min(length(text)) FROM numbers")
    assert not is_confirmed or found == [(50_000, 32)], found


def begin_load(cluster, db, key=""):
    db.execute(f"CREATE TABLE numbers (n INT {key}, text TEXT) WITH (buckets = 1)")
    db.execute("BEGIN")
    db.execute("INSERT INTO numbers SELECT n, md5(n::text) FROM generate_series(1, 50000) g(n)")
    assert ask(db, "SELECT count(*) FROM numbers") == [(50_000,)]
    wait_until(lambda: all(packed_bytes([voter]) > 700_000 for voter in cluster.workers), "the load to be staged")


def rot(voter, offset=400_000):
    with open(max(voter.data_dir.glob("packs/*.pack"), key=lambda pack: pack.stat().st_size), "r+b") as pack:
        pack.seek(offset)
        pack.write(bytes(4096))


def sound_rows(cluster):
    with cluster.connect(options="-c statement_timeout=30s") as db:
        return ask(db, "SELECT count(*) FROM numbers WHERE text = md5(n::text)")


@pytest.mark.parametrize("key", ["PRIMARY KEY", ""])
def test_a_load_that_has_rotted_alike_on_running_voters_commits_nothing(start_cluster, key):
    cluster = start_cluster(workers=3)
    with cluster.connect() as db:
        begin_load(cluster, db, key)
        for voter in cluster.workers:
            rot(voter)
        assert ask(db, "COMMIT") == "58000"
    assert sound_rows(cluster) == [(0,)]


@pytest.mark.parametrize("key", ["PRIMARY KEY", ""])
def test_a_voter_mends_a_rotted_load_before_it_votes(start_cluster, key):
    cluster = start_cluster(workers=3)
    with cluster.connect() as db:
        begin_load(cluster, db, key)
        for voter in cluster.workers[:2]:
            rot(voter)
        db.execute("COMMIT")
    cluster.workers[2].kill()
    assert sound_rows(cluster) == [(50_000,)]


def test_a_load_that_has_rotted_elsewhere_on_each_voter_is_pieced_together(start_cluster):
    cluster = start_cluster(workers=3)
    with cluster.connect() as db:
        begin_load(cluster, db)
        for voter, offset in zip(cluster.workers, [300_000, 450_000, 600_000], strict=True):
            rot(voter, offset)
        db.execute("COMMIT")
    assert sound_rows(cluster) == [(50_000,)]


def test_an_open_load_is_repaired_once_it_is_found_rotted(start_cluster):
    cluster = start_cluster(workers=3)
    rotted, wiped, sound = cluster.workers
    with cluster.connect() as db:
        begin_load(cluster, db)
        with_a_copy = 1.9 * packed_bytes([rotted])
        rot(rotted)
        # A peer that asks for the load finds the rot, sooner than the scrub would.
        sound.kill()
        wiped.kill()
        wiped.wipe()
        wiped.start()
        wait_until(lambda: rotted.metric("berth_segments_damaged_total"), "the rot to be found")
        sound.start()
        wait_until(lambda: rotted.metric("berth_written_bytes_total") > with_a_copy, "a good copy", 30)
        sound.kill()
        db.execute("COMMIT")
    assert sound_rows(cluster) == [(50_000,)]
