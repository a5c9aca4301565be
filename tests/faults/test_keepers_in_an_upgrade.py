"""The catalog goes back at each step of an upgrade from the last release, and of its rollback."""

import contextlib
import itertools
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import psycopg
import pytest

import cluster as clusters
import releases
import upgrade
from cluster import BERTH, ask, comes_true, wait_until
from keepers import SCHEMA, answer, commit, cut_power, first_rows, keepers_of, snapshot, start

RELEASED = releases.V0_2_1
# So many changes take the log past two checkpoints.
TRIMMED_AFTER = 3500
STEPS = "SELECT count(*) FROM pg_namespace WHERE nspname LIKE 'step%'"
both_catalogs = pytest.mark.parametrize("coordinators", [1, 2], ids=["embedded", "etcd"])


@pytest.fixture
def start_released(tmp_path):
    with contextlib.ExitStack() as stack:

        def started(coordinators, workers=3):
            with mock.patch.object(clusters, "BERTH", RELEASED):
                return stack.enter_context(clusters.Cluster(tmp_path / "cluster", workers, coordinators))

        yield started


def roll(cluster, steps, binary):
    for node in itertools.chain(*steps):
        upgrade.replace(cluster, node, binary)


def switch(nodes, binary):
    cut_power(nodes)
    for node in nodes:
        node.argv[0] = str(binary)
    start(nodes)


def commit_on_the_release(cluster, schema):
    wait_until(lambda: answer(cluster, f"CREATE SCHEMA IF NOT EXISTS {schema}", 1) is None, "a commit")


def copy_catalog(cluster):
    """Returns what cuts the power of the catalog and the coordinators, puts their disks back, and starts them."""
    nodes, folder = cluster.catalogs + cluster.coordinators, cluster.dir.parent / "copy"
    shutil.rmtree(folder, ignore_errors=True)
    restore = snapshot(nodes, folder)

    def put_back(without=()):
        cut_power(nodes)
        restore()
        start(node for node in nodes if node not in without)

    return put_back


@contextlib.contextmanager
def commits(cluster):
    """Inserts through every coordinator. Yields the keys that are confirmed, by coordinator."""
    confirmed, keys, done = [[] for _ in cluster.coordinators], itertools.count(), threading.Event()

    def insert(at):
        while not done.wait(0.05):
            with contextlib.suppress(psycopg.Error), cluster.connect(at) as db:
                while not done.is_set():
                    db.execute(f"INSERT INTO t VALUES ({(key := next(keys))})")
                    confirmed[at].append(key)

    cluster.sql("CREATE TABLE t (k BIGINT) WITH (buckets = 3)")
    threads = [threading.Thread(target=insert, args=[at]) for at in range(len(confirmed))]
    for thread in threads:
        thread.start()
    try:
        yield confirmed
    finally:
        done.set()
        for thread in threads:
            thread.join()


def check_commits_go_on(cluster, confirmed):
    for at, keys in enumerate(confirmed):
        enough = len(keys) + 20
        wait_until(lambda: len(keys) >= enough, f"commits on c{at}")
    for at in range(len(confirmed)):
        expected = set(itertools.chain(*confirmed))
        assert not expected - {key for (key,) in first_rows(cluster, "TABLE t", at)}


@both_catalogs
@pytest.mark.parametrize("workers", [3, 6])
def test_no_commit_is_lost_at_any_step_of_an_upgrade_its_rollback_and_another(start_released, coordinators, workers):
    cluster = start_released(coordinators, workers)
    steps = [nodes for nodes in upgrade.steps(cluster) if nodes]
    there, back = [(nodes, BERTH) for nodes in steps], [(nodes, RELEASED) for nodes in reversed(steps)]
    with commits(cluster) as confirmed:
        for nodes, binary in there + back + there:
            print([node.name for node in nodes], "to", binary)
            roll(cluster, [nodes], binary)
            check_commits_go_on(cluster, confirmed)
            if all(node.argv[0] == str(BERTH) for node in cluster.coordinators):
                put_back = copy_catalog(cluster)
                check_commits_go_on(cluster, confirmed)
                put_back()
                check_commits_go_on(cluster, confirmed)
        put_back = copy_catalog(cluster)
        wait_until(lambda: answer(cluster, "FINISH UPGRADE") is None, "the upgrade")
        put_back()
        check_commits_go_on(cluster, confirmed)
    assert cluster.coordinators[0].metric("berth_feature_version") == 9


def test_this_build_repairs_etcd_for_a_coordinator_of_the_release(start_released):
    cluster = start_released(2)
    roll(cluster, upgrade.steps(cluster)[:2], BERTH)
    put_back = copy_catalog(cluster)
    commit(cluster, "s")
    put_back(without=cluster.coordinators[1:])
    assert first_rows(cluster, SCHEMA) == [(1,)]
    cluster.coordinators[1].start()
    assert first_rows(cluster, SCHEMA, 1) == [(1,)]


def test_this_build_starts_beside_the_release_or_alone_with_a_zone_down(start_released):
    cluster = start_released(2)
    new, old = cluster.coordinators
    roll(cluster, upgrade.steps(cluster)[:2], BERTH)
    for node in cluster.workers[2], old:
        node.kill()
        new.restart()
        commit(cluster, f"without_{node.name}")


@pytest.mark.parametrize("members", [RELEASED, BERTH], ids=["old members", "new members"])
def test_the_release_does_not_serve_without_what_this_build_confirmed(start_released, members):
    cluster = start_released(2)
    (empty, old, left), new = cluster.catalogs, cluster.coordinators[0]
    roll(cluster, upgrade.steps(cluster)[:3], BERTH)
    cut_power([cluster.coordinators[1], left])
    commit(cluster, "earlier")
    restore = snapshot([old], cluster.dir.parent)
    commit(cluster, "s")
    cut_power([new, empty, old])
    empty.wipe()
    restore()
    for member in cluster.catalogs:
        member.argv[0] = str(members)
    start([cluster.coordinators[1], *cluster.catalogs])
    assert not comes_true(lambda: answer(cluster, SCHEMA, 1) == [(0,)], 15)
    new.start(wait=False)
    assert first_rows(cluster, SCHEMA) == [(1,)]


def test_this_build_reads_what_the_release_has_just_confirmed(start_released):
    cluster = start_released(2)
    roll(cluster, upgrade.steps(cluster)[:2], BERTH)
    with cluster.connect(0) as new, cluster.connect(1) as old:
        old.execute("CREATE TABLE t (k BIGINT)")
        for count in range(1, 50):
            old.execute("INSERT INTO t VALUES (1)")
            assert ask(new, "SELECT count(*) FROM t") == [(count,)]


@both_catalogs
def test_a_second_upgrade_goes_on_though_most_keepers_of_the_first_still_run_the_release(start_released, coordinators):
    cluster = start_released(coordinators)
    with commits(cluster) as confirmed:
        roll(cluster, upgrade.steps(cluster), BERTH)
        wait_until(lambda: keepers_of(cluster) == cluster.workers, "three keepers")
        switch(cluster.coordinators + cluster.workers, RELEASED)
        check_commits_go_on(cluster, confirmed)
        for nodes in reversed(upgrade.steps(cluster)):
            roll(cluster, [nodes], BERTH)
            check_commits_go_on(cluster, confirmed)
        put_back = copy_catalog(cluster)
        check_commits_go_on(cluster, confirmed)
        put_back()
        check_commits_go_on(cluster, confirmed)


def change_often_on_the_release(cluster, changes):
    commit_on_the_release(cluster, "busy")
    with cluster.connect(1) as db:
        for number in range(changes):
            db.execute(f"COMMENT ON SCHEMA busy IS '{number}'")


def test_this_build_goes_on_after_the_release_has_trimmed_the_keepers_tip_from_the_log(start_released):
    cluster = start_released(2)
    new, old = cluster.coordinators
    roll(cluster, upgrade.steps(cluster)[:2], BERTH)
    commit_on_the_release(cluster, "s")
    assert first_rows(cluster, SCHEMA) == [(1,)]
    new.kill()
    change_often_on_the_release(cluster, TRIMMED_AFTER)
    cut_power(cluster.nodes)
    start(node for node in cluster.nodes if node is not old)
    assert first_rows(cluster, "SELECT count(*) FROM pg_namespace WHERE nspname IN ('s', 'busy')") == [(2,)]
    commit(cluster, "later")


def test_an_old_copy_is_repaired_after_many_changes_of_the_release(start_released):
    cluster = start_released(2)
    roll(cluster, upgrade.steps(cluster)[:2], BERTH)
    commit_on_the_release(cluster, "earlier")
    put_back = copy_catalog(cluster)
    change_often_on_the_release(cluster, TRIMMED_AFTER)
    commit(cluster, "s")
    put_back(without=cluster.coordinators[1:])
    assert first_rows(cluster, SCHEMA) == [(1,)]


def test_coordinators_that_start_together_do_not_keep_outbidding_each_others_repairs(start_released):
    cluster = start_released(4)
    # A large catalog makes a repair long enough to be interrupted.
    columns = ", ".join(f"c{number} INT" for number in range(1500))
    for number in range(60):
        cluster.sql(f"CREATE TABLE wide{number} ({columns}) WITH (buckets = 1)")
    roll(cluster, upgrade.steps(cluster), BERTH)
    control, restore = cluster.catalogs + cluster.coordinators, snapshot(cluster.catalogs, cluster.dir.parent)
    commit(cluster, "s")
    cut_power(control)
    restore()
    fetches = lambda: sum(node.log.read_text().count("catalog from its keepers") for node in cluster.coordinators)
    fetches_max = fetches() + 10 * len(cluster.coordinators)
    start(control)

    def has_repaired(index):
        assert fetches() <= fetches_max
        return answer(cluster, SCHEMA, index) == [(1,)]

    # A coordinator tries most often while a client waits for it.
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda index: wait_until(lambda: has_repaired(index), "the repair", timeout=120), range(4)))


@both_catalogs
def test_each_build_brings_back_what_the_other_has_confirmed(start_released, tmp_path, coordinators):
    cluster = start_released(coordinators)
    control, nodes = cluster.catalogs + cluster.coordinators, list(itertools.chain(*upgrade.steps(cluster)))
    steps = [(node, BERTH) for node in nodes] + [(node, RELEASED) for node in reversed(nodes)]
    for number, (node, binary) in enumerate(steps, 1):
        restore = snapshot(control, tmp_path / str(number))
        commit(cluster, f"step{number}")
        stopped = control if node in control else [*control, node]
        cut_power(stopped)
        restore()
        node.argv[0] = str(binary)
        start(stopped)
        for at in range(coordinators):
            assert first_rows(cluster, STEPS, at) == [(number,)]
        for each in stopped:
            each.wait_healthy()


def test_an_embedded_catalogs_coordinator_is_upgraded_while_a_keeper_is_down(start_released):
    cluster = start_released(1)
    commit(cluster, "s")
    for worker in cluster.workers[:2]:
        upgrade.replace(cluster, worker, BERTH)
    cluster.workers[2].kill()
    upgrade.replace(cluster, cluster.coordinators[0], BERTH)
    assert first_rows(cluster, SCHEMA) == [(1,)]
    commit(cluster, "later")


def test_a_power_cut_halfway_needs_no_operator(start_released):
    cluster = start_released(2)
    roll(cluster, upgrade.steps(cluster)[:2], BERTH)
    commit_on_the_release(cluster, "s")
    cut_power(cluster.nodes)
    start(cluster.nodes)
    assert comes_true(lambda: answer(cluster, SCHEMA) == [(1,)], 30)


def test_a_commit_of_the_release_outlasts_an_etcd_that_goes_back_while_this_build_is_down(start_released):
    cluster = start_released(2)
    new, old = cluster.coordinators
    roll(cluster, upgrade.steps(cluster)[:2], BERTH)
    commit_on_the_release(cluster, "earlier")
    new.kill()
    restore = snapshot([*cluster.catalogs, old], cluster.dir.parent)
    commit_on_the_release(cluster, "s")
    cut_power(cluster.nodes)
    restore()
    start(node for node in cluster.nodes if node is not old)
    assert first_rows(cluster, SCHEMA) == [(1,)]
    old.start(wait=False)
    assert first_rows(cluster, SCHEMA, 1) == [(1,)]
