"""Of three workers, one is away until the other two are the keepers. Then one of those dies, and the third is back."""

import pytest

from cluster import comes_true, wait_until
from keepers import SCHEMA, answer, commit, cut_power, first_rows, keepers_of, snapshot, start
from known_bugs import expect, known_bug

NOTES = "SELECT id FROM notes ORDER BY id"


@pytest.fixture(params=[1, 2], ids=["embedded", "etcd"])
def shrunk(start_cluster, request):
    cluster = start_cluster(workers=3, coordinators=request.param)
    *keepers, absent = cluster.workers
    cluster.sql("CREATE TABLE notes (id BIGINT) WITH (buckets = 1); INSERT INTO notes VALUES (0)")
    absent.kill()
    wait_until(lambda: keepers_of(cluster) == keepers, "the others to go on without it")
    cluster.sql("INSERT INTO notes VALUES (1)")
    return cluster


def commits(cluster):
    return comes_true(lambda: answer(cluster, "CREATE SCHEMA IF NOT EXISTS s") is None, 15)


@known_bug("once two of three workers are the keepers, the third cannot stand in for one that died before its return")
def test_a_worker_that_had_long_been_gone_stands_in_for_a_dead_keeper(shrunk):
    restarted, dead, absent = shrunk.workers
    cut_power([restarted, dead])
    start([restarted, absent])
    expect(commits(shrunk))
    absent.wait_healthy()
    assert first_rows(shrunk, NOTES) == [(0,), (1,)]


def test_an_empty_worker_of_the_dead_keepers_name_ends_the_wait_and_loses_nothing(shrunk):
    restarted, dead, absent = shrunk.workers
    cut_power([restarted, dead])
    start([restarted, absent])
    log = shrunk.coordinators[0].log

    def is_asked_for():
        answer(shrunk, "CREATE SCHEMA IF NOT EXISTS s")
        return f"start {dead.name} " in log.read_text()

    wait_until(is_asked_for, "the coordinator to name the keeper")
    dead.wipe()
    dead.start()
    assert first_rows(shrunk, NOTES) == [(0,), (1,)]
    wait_until(lambda: keepers_of(shrunk) == shrunk.workers, "three keepers")
    commit(shrunk, "later")
    assert shrunk.sql("SELECT * FROM system.losses") == []


def test_nothing_is_confirmed_that_an_old_store_and_one_old_keeper_would_lose(shrunk, tmp_path):
    (forgetful, dead, absent), control = shrunk.workers, shrunk.catalogs + shrunk.coordinators
    dead.kill()
    restore = snapshot([*control, forgetful], tmp_path)
    absent.start(wait=False)
    is_confirmed = commits(shrunk)
    cut_power(shrunk.nodes)
    restore()
    start([*control, forgetful, dead])
    assert first_rows(shrunk, NOTES) == [(0,), (1,)]
    assert not is_confirmed or first_rows(shrunk, SCHEMA) == [(1,)]
