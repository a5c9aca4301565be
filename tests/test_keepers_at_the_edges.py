"""The keepers after an accepted loss, after many changes of their list, and where a cluster has too few or none."""

import contextlib
import re
import tarfile

import psycopg
import pytest

from cluster import ROOT, Cluster, berth, comes_true, wait_until
from keepers import (
    SCHEMA,
    accept_loss,
    answer,
    commit,
    cut_power,
    first_rows,
    give_up_what_is_lost,
    keepers_of,
    paused,
    snapshot,
    spoil_kept_log,
    start,
    way_on,
)
from known_bugs import expect, known_bug


def answers_for(seconds, cluster):
    """All that the coordinators say meanwhile."""
    said = []
    comes_true(lambda: said.extend(answer(cluster, SCHEMA, at) for at in range(len(cluster.coordinators))), seconds)
    return said


@pytest.mark.root
@pytest.mark.parametrize("fault", ["paused", "cut off"])
def test_keepers_that_were_given_up_hold_nothing_up_and_bear_out_no_old_store(start_cluster, tmp_path, fault):
    cluster = start_cluster(workers=12, coordinators=2)
    control, gone = cluster.catalogs + cluster.coordinators, keepers_of(cluster)[:3]
    with contextlib.ExitStack() as stack:
        for keeper in gone:
            stack.enter_context(paused([keeper]) if fault == "paused" else keeper.cut_off())
        version, _ = way_on(cluster.coordinators[0], "CREATE SCHEMA refused")
        restore = snapshot(control, tmp_path)
        accept_loss(cluster.coordinators[0], version)
        commit(cluster, "s")
        assert answers_for(3, cluster)[-2:] == [[(1,)]] * 2
    # Each has then heard of the new era.
    wait_until(lambda: answer(cluster, "SELECT count(*) FROM system.workers WHERE state = 'up'") == [(12,)], "workers")
    answers_for(5, cluster)
    cut_power(control)
    restore()
    start(control)
    said = answers_for(12, cluster)
    assert [(0,)] not in said and said[-2:] == [[(1,)]] * 2


def test_an_old_store_is_repaired_though_its_keepers_have_made_different_promises(start_cluster, tmp_path):
    cluster = start_cluster(workers=12, coordinators=2)
    control, first = cluster.catalogs + cluster.coordinators, keepers_of(cluster)
    restore = snapshot(control, tmp_path)
    for keeper in first[:4]:
        cluster.sql(f"DRAIN WORKER '{keeper.name}'")
        wait_until(lambda keeper=keeper: keeper not in keepers_of(cluster), "another keeper")
    commit(cluster, "s")
    for _ in range(3):
        cut_power(control)
        restore()
        start(control)
        assert first_rows(cluster, SCHEMA) == [(1,)]


@pytest.mark.root
def test_a_coordinator_that_no_worker_calls_follows_the_repair_of_an_emptied_etcd(start_cluster):
    cluster = start_cluster(workers=3, coordinators=2)
    commit(cluster, "s")
    cut_power(cluster.nodes)
    for member in cluster.catalogs:
        member.wipe()
        berth(*member.argv[1:], "--vouch", "new")
    start(cluster.catalogs + cluster.coordinators)
    wait_until(lambda: answer(cluster, SCHEMA, coordinator=1) == "58000", "it to find etcd empty")
    with cluster.coordinators[1].cut_off():
        start(cluster.workers)
        for worker in cluster.workers:
            worker.wait_healthy()
    assert first_rows(cluster, SCHEMA, coordinator=1) == [(1,)]


def test_two_workers_answer_without_one(start_cluster):
    cluster = start_cluster(workers=2, coordinators=2)
    cluster.sql("CREATE TABLE t WITH (buckets = 2) AS SELECT 1 AS x")
    cluster.workers[1].kill()
    assert answer(cluster, "CREATE SCHEMA s") in ["58000", "40003"]
    assert answer(cluster, "SELECT x FROM t") == [(1,)]


def test_queries_that_need_no_lost_bucket_are_answered_without_three_keepers(start_cluster):
    cluster = start_cluster(workers=9, coordinators=2)
    commit(cluster, "s")
    cut_power(keepers_of(cluster)[:3])
    assert answer(cluster, SCHEMA) == [(1,)]


@known_bug("after a power cut, one keeper that stays down stops the cluster until an operator steps in")
def test_a_cluster_comes_back_from_a_power_cut_without_one_worker(start_cluster):
    cluster = start_cluster(workers=3)
    commit(cluster, "s")
    cut_power(cluster.nodes)
    start(cluster.coordinators + cluster.workers[1:])
    expect(comes_true(lambda: answer(cluster, SCHEMA) == [(1,)], 10))


def test_keepers_that_are_not_known_yet_are_not_listed_as_none(start_cluster):
    cluster = start_cluster(workers=3)
    commit(cluster, "s")
    cut_power(cluster.nodes)
    start(cluster.coordinators)
    assert comes_true(lambda: answer(cluster, "SELECT count(*) FROM system.workers") == [(3,)], 30)
    assert answer(cluster, "SELECT * FROM system.keepers") == "58000"


def test_an_old_embedded_catalog_is_noticed_before_the_upgrade_is_finished(tmp_path):
    with tarfile.open(ROOT / "tests/compat/folders/5c98419e-kinds-embedded.tar.xz") as files:
        files.extractall(tmp_path / "cluster")
    with Cluster(tmp_path / "cluster", workers=3) as cluster:
        assert cluster.coordinators[0].metric("berth_feature_version") == 7
        # So that no heartbeat tells them of the commit.
        with paused(cluster.workers):
            restore = snapshot(cluster.coordinators, tmp_path)
            is_confirmed = answer(cluster, "CREATE SCHEMA s") is None
            cut_power(cluster.coordinators)
        restore()
        start(cluster.coordinators)
        assert not (is_confirmed and comes_true(lambda: answer(cluster, SCHEMA) == [(0,)], 15)), "the schema is gone"


@pytest.mark.parametrize("copy", ["of the release", "of this build", "empty"])
def test_keepers_bring_back_an_embedded_catalog_before_the_upgrade_is_finished(tmp_path, copy):
    for folder in "cluster", "released":
        with tarfile.open(ROOT / "tests/compat/folders/5c98419e-kinds-embedded.tar.xz") as files:
            files.extractall(tmp_path / folder)
    with Cluster(tmp_path / "cluster", workers=3) as cluster:
        (coordinator,) = cluster.coordinators
        restore = {
            "of the release": lambda: coordinator.restore_disk(
                tmp_path / "released" / coordinator.data_dir.relative_to(cluster.dir)
            ),
            "of this build": snapshot([coordinator], tmp_path),
            "empty": coordinator.wipe,
        }[copy]
        commit(cluster, "s")
        cut_power(cluster.nodes)
        restore()
        start(cluster.nodes)
        assert first_rows(cluster, SCHEMA) == [(1,)]
        commit(cluster, "later")
        assert coordinator.metric("berth_feature_version") == 7


@pytest.fixture
def stopped(tmp_path):
    """A stopped cluster, and what gives nodes their disks of 0.1.0 back."""
    for folder in "cluster", "released":
        with tarfile.open(ROOT / "tests/compat/folders/5c98419e-kinds-embedded.tar.xz") as files:
            files.extractall(tmp_path / folder)

    def put_back(nodes):
        for node in nodes:
            node.restore_disk(tmp_path / "released" / node.data_dir.relative_to(cluster.dir))

    with Cluster(tmp_path / "cluster", workers=3) as cluster:
        commit(cluster, "s")
        cut_power(cluster.nodes)
        yield cluster, put_back


@pytest.mark.parametrize("way", ["its disk", "an empty disk", "an operator"])
def test_the_first_start_after_a_release_without_keepers_names_the_worker_that_it_waits_for(stopped, way):
    cluster, put_back = stopped
    put_back(cluster.nodes)
    start(cluster.coordinators + cluster.workers[1:])

    def refusal():
        with pytest.raises(psycopg.Error) as raised:
            cluster.sql("CREATE SCHEMA s")
        return str(raised.value)

    wait_until(lambda: re.search(r"start w0(?!.*\bw[12]\b).*or empty workers", refusal()), "the advice", 30)
    if way == "an operator":
        accept_loss(cluster.coordinators[0], way_on(cluster.coordinators[0])[0])
    else:
        if way == "an empty disk":
            cluster.workers[0].wipe()
        start(cluster.workers[:1])
    commit(cluster, "s")
    assert first_rows(cluster, "SELECT count(*) FROM ports") == [(3,)]


def test_the_first_start_after_a_release_without_keepers_waits_for_the_only_witness_of_a_lost_commit(stopped):
    cluster, put_back = stopped
    (coordinator,), (*others, witness) = cluster.coordinators, cluster.workers
    put_back([coordinator, *others])
    # Like a worker of that release, it then has only the number of the last version that it was told of.
    spoil_kept_log(witness)
    start([coordinator, *others])
    assert not comes_true(lambda: answer(cluster, SCHEMA) == [(0,)], 15)
    start([witness])
    give_up_what_is_lost(cluster)
    commit(cluster, "later")
