"""What is served while the keepers are slow, full or gone."""

import concurrent.futures
import contextlib
import itertools
import random
import re
import time
from types import SimpleNamespace

import psycopg
import pytest

from cluster import Cluster, ask, comes_true, free_port, wait_until
from faults import machines
from keepers import (
    SCHEMA,
    answer,
    commit,
    copies_kept_by,
    cut_power,
    enlarge_catalog,
    first_rows,
    keepers_of,
    paused,
    snapshot,
    start,
)
from known_bugs import expect, known_bug
from test_etcd import etcdctl


@pytest.mark.root
@pytest.mark.parametrize("coordinators", [1, 2], ids=["embedded", "etcd"])
def test_statements_wait_for_a_slow_copy_of_the_catalog_that_is_made_once(tmp_path, coordinators):
    with machines.own_network(), Cluster(tmp_path, 5, coordinators) as cluster:
        enlarge_catalog(cluster)
        repairs = lambda: sum(it.log.read_text().count("the catalog is up to date") for it in cluster.coordinators)
        # A copy to all keepers takes about 25 s, from either coordinator.
        machines.throttle(SimpleNamespace(host="127.0.0.0/8"), cluster.workers, "8mbit")
        before, restarted, numbers = repairs(), cluster.workers[0], itertools.count()
        restarted.restart(wait=False)

        def is_back(at):
            created = answer(cluster, f"CREATE SCHEMA s{next(numbers)}", at)
            counted = answer(cluster, "SELECT count(*) FROM pg_tables WHERE tablename = 'wide'", at)
            assert (created, counted) == (None, [(1,)])
            return restarted.is_healthy() and repairs() > before

        with concurrent.futures.ThreadPoolExecutor() as pool:
            list(pool.map(lambda at: wait_until(lambda: is_back(at), "the repair", 200), range(coordinators)))
        assert repairs() == before + 1


@pytest.mark.root
def test_statements_wait_for_the_heir_of_a_coordinator_that_dies_in_a_slow_copy(tmp_path):
    with machines.own_network(), Cluster(tmp_path, 5, 2) as cluster, concurrent.futures.ThreadPoolExecutor() as pool:
        (dying, heir), restarted = cluster.coordinators, cluster.workers[0]
        enlarge_catalog(cluster)
        wait_until(lambda: len(keepers_of(cluster)) == 5, "five keepers")
        dying.kill()
        machines.throttle(SimpleNamespace(host="127.0.0.0/8"), cluster.workers, "8mbit")
        # So the heir knows that repairs are slow here.
        repairs = lambda: heir.log.read_text().count("the catalog is up to date")
        before = repairs()
        restarted.restart(wait=False)
        wait_until(lambda: repairs() > before, "its own repair", 200)
        dying.start()
        note = lambda: wait_until(
            lambda: re.findall(r'"kvs".*', etcdctl(cluster.catalogs[0], "get", "/berth/progress").stdout), "a note"
        )
        wait_until(lambda: (last := note()) and not comes_true(lambda: note() != last, 4), "the last copies", 200)
        with paused([heir]):
            last = note()
            restarted.restart(wait=False)
            wait_until(lambda: note() != last, "the other's copy")
        created = pool.submit(answer, cluster, "CREATE SCHEMA s", 1)
        concurrent.futures.wait([created], 2)
        assert not created.done(), "it has not waited for the copy"
        dying.kill()
        assert created.result() is None
        assert answer(cluster, SCHEMA, 1) == [(1,)]


@pytest.mark.root
def test_an_embedded_catalog_answers_with_one_keeper_after_a_copy_that_was_cut_short(start_cluster):
    cluster = start_cluster(workers=3)
    dead, restarted, running = cluster.workers
    enlarge_catalog(cluster)
    commit(cluster, "s")
    cut_power([dead, restarted])
    copies = copies_kept_by(running)
    with machines.dropping([f"ip daddr {restarted.host} meta length > 5000"]):
        restarted.start(wait=False)
        wait_until(lambda: copies_kept_by(running) > copies, "the repair")
        restarted.kill()
    assert not comes_true(lambda: answer(cluster, SCHEMA) != [(1,)], 20)


@pytest.mark.root
def test_a_keeper_that_moved_just_before_a_power_cut_moves_back(start_cluster):
    cluster = start_cluster(workers=3)
    moved, log = cluster.workers[0], cluster.coordinators[0].log
    enlarge_catalog(cluster)
    moved.kill()
    repairs, argv = log.read_text().count("the catalog is up to date"), moved.argv
    moved.argv = [*argv, "--node-port", str(free_port())]
    with machines.dropping([f"ip daddr {moved.host} meta length > 5000"]):
        moved.start(wait=False)
        wait_until(lambda: log.read_text().count("the catalog is up to date") > repairs, "its new seat")
        commit(cluster, "s")
        cut_power(cluster.nodes)
    moved.argv = argv
    start(cluster.nodes)
    assert first_rows(cluster, SCHEMA) == [(1,)]
    commit(cluster, "later")


@contextlib.contextmanager
def two_keepers_on_own_disks(folder, coordinators):
    """Yields a cluster with the tables `t` and `spare`, and those disks."""
    disks = [folder / f"data/w{number}" for number in range(2)]
    with machines.own_disk(disks[0]), machines.own_disk(disks[1]), Cluster(folder, 3, coordinators) as cluster:
        cluster.sql("CREATE TABLE t WITH (buckets = 1) AS SELECT 'a' AS note; CREATE TABLE spare (x INT)")
        yield cluster, disks


@pytest.mark.root
def test_full_keepers_refuse_growth_and_go_on_answering(tmp_path):
    with two_keepers_on_own_disks(tmp_path, 2) as (cluster, disks):
        view = lambda n: f"CREATE VIEW v{n} AS SELECT * FROM t WHERE note > '{random.Random(n).randbytes(3000).hex()}'"
        with machines.full_disk(disks[0]), machines.full_disk(disks[1]), cluster.connect() as db:
            assert next(filter(None, (ask(db, view(n)) for n in range(1000)))) == "53100"
            assert [answer(cluster, "TABLE t", at) for at in range(2)] == [[("a",)]] * 2
            db.execute("DROP TABLE spare PURGE")
        wait_until(lambda: answer(cluster, view(1000)) is None, "room")


@pytest.mark.root
@pytest.mark.parametrize("coordinators", [1, 2], ids=["embedded", "etcd"])
def test_a_large_change_that_full_keepers_refuse_holds_up_no_drop_and_no_restart(tmp_path, coordinators):
    with two_keepers_on_own_disks(tmp_path, coordinators) as (cluster, disks):
        with machines.full_disk(disks[0]), machines.full_disk(disks[1]):
            with pytest.raises(psycopg.errors.DiskFull):
                enlarge_catalog(cluster)
            cluster.sql("DROP TABLE spare PURGE")
            cluster.coordinators[0].restart()
            assert first_rows(cluster, "TABLE t") == [("a",)]
        enlarge_catalog(cluster)


def test_a_store_that_went_back_is_not_read_without_most_keepers(start_cluster, tmp_path):
    cluster = start_cluster(workers=3, coordinators=2)
    assert first_rows(cluster, SCHEMA, 1) == [(0,)]
    with paused(cluster.coordinators[1:]):
        restore = snapshot(cluster.catalogs, tmp_path)
        commit(cluster, "s")
        cut_power([cluster.coordinators[0], *cluster.catalogs, *cluster.workers])
        restore()
        start(cluster.catalogs)
        for member in cluster.catalogs:
            member.wait_healthy()
    assert [answer(cluster, SCHEMA, 1) for _ in range(2)] == ["58000"] * 2


def test_an_outage_of_the_keepers_refuses_commits_by_their_names(start_cluster):
    cluster = start_cluster(workers=3, coordinators=2)
    with paused(keepers_of(cluster)[:2]), cluster.connect() as db:
        for _ in range(2):
            with pytest.raises(psycopg.Error, match="start w0") as refusal:
                db.execute("CREATE SCHEMA s")
            assert "etcd" not in str(refusal.value)


def test_a_commit_that_waits_for_the_keepers_obeys_its_timeout(start_cluster):
    cluster = start_cluster(workers=3, coordinators=2)
    with cluster.connect() as db:
        db.execute("CREATE TABLE t AS SELECT 1 AS x")
        db.execute("BEGIN; DROP TABLE t PURGE")
        cut_power(cluster.workers[:2])
        assert answer(cluster, "CREATE SCHEMA s") in ["58000", "40003"]
        assert ask(db, "SET LOCAL statement_timeout = 500") is None and ask(db, "COMMIT") == "57014"
    start(cluster.workers[:2])
    commit(cluster, "later")
    assert first_rows(cluster, "TABLE t") == [(1,)]


@contextlib.contextmanager
def commit_stuck_at(cluster, keeper):
    """The keeper answers questions, but a commit does not reach it."""
    commit(cluster, "s")
    with machines.dropping([f"ip daddr {keeper.host} meta length > 5000"]):
        assert answer(cluster, f"COMMENT ON SCHEMA s IS '{random.Random(0).randbytes(6000).hex()}'") == "40003"
        yield


@pytest.mark.root
def test_a_query_that_is_late_for_the_keepers_does_not_blame_etcd(start_cluster):
    cluster = start_cluster(workers=2, coordinators=2)
    with cluster.connect(1) as db, commit_stuck_at(cluster, cluster.workers[1]):
        for _ in range(5):
            try:
                assert db.execute(SCHEMA).fetchall() == [(1,)]
            except psycopg.errors.SystemError as error:
                assert re.search("keepers|start w1", str(error)) and "etcd" not in str(error)


@known_bug("with etcd, a coordinator that restarts without most keepers answers no query")
def test_a_coordinator_that_restarts_answers_without_most_keepers(start_cluster):
    cluster = start_cluster(workers=3, coordinators=2)
    commit(cluster, "s")
    cut_power([*cluster.workers[:2], *cluster.coordinators])
    start(cluster.coordinators)
    wait_until(lambda: answer(cluster, "SELECT count(*) FROM system.workers") == [(3,)], "its start")
    expect(answer(cluster, SCHEMA) == [(1,)])


@pytest.mark.root
@known_bug("with etcd and two workers, the loss of one in a commit stops queries")
def test_two_workers_answer_without_one_that_died_in_a_commit(start_cluster):
    cluster = start_cluster(workers=2, coordinators=2)
    with commit_stuck_at(cluster, cluster.workers[1]):
        cluster.workers[1].kill()
    expect(answer(cluster, SCHEMA) == [(1,)])


@pytest.mark.root
@known_bug("under a leader of etcd that commits nothing, 58000 takes 20 s")
def test_a_leader_that_commits_nothing_fails_a_statement_as_soon_as_no_quorum_does(start_cluster):
    cluster = start_cluster(workers=1, coordinators=2)
    commit(cluster, "s")
    hosts = "{" + ", ".join(member.host for member in cluster.catalogs) + "}"
    with machines.dropping([f"ip saddr {hosts} ip daddr {hosts} meta length > 200"]):
        began = time.monotonic()
        assert answer(cluster, "CREATE SCHEMA later") in ["58000", "40003"]
        expect(time.monotonic() - began < 6)
