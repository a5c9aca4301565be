"""The catalog goes back at each step of an upgrade from 5c98419e, which knows no keepers."""

import contextlib
import itertools
import re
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
from keepers import (
    SCHEMA,
    accept_loss,
    answer,
    commit,
    cut_power,
    first_rows,
    keepers_of,
    paused,
    snapshot,
    start,
    way_on,
)

RELEASED = releases.V0_1
# So many changes take the log past two checkpoints.
TRIMMED_AFTER = 3500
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


def vouch_for_etcd(coordinator):
    """An operator must, once etcd has stopped together with a coordinator of the release."""
    version, _ = wait_until(lambda: "etcd has restarted" in (found := way_on(coordinator))[1] and found, "the question")
    assert "nothing was given up" in accept_loss(coordinator, version).stdout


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
    assert cluster.coordinators[0].metric("berth_feature_version") == 7


def test_this_build_repairs_etcd_for_a_coordinator_of_the_release(start_released):
    cluster = start_released(2)
    roll(cluster, upgrade.steps(cluster)[:2], BERTH)
    put_back = copy_catalog(cluster)
    commit(cluster, "s")
    put_back(without=cluster.coordinators[1:])
    vouch_for_etcd(cluster.coordinators[0])
    assert first_rows(cluster, SCHEMA) == [(1,)]
    cluster.coordinators[1].start()
    assert first_rows(cluster, SCHEMA, 1) == [(1,)]


def test_this_build_notices_the_loss_of_what_the_release_confirmed_without_keepers(start_released):
    cluster = start_released(2)
    new, old = cluster.coordinators
    roll(cluster, upgrade.steps(cluster)[:3], BERTH)
    new.kill()
    restore = snapshot(cluster.catalogs, cluster.dir.parent)
    cluster.sql("CREATE SCHEMA s", coordinator=1)
    cut_power([old, *cluster.catalogs])
    restore()
    start([new, *cluster.catalogs])
    assert not comes_true(lambda: answer(cluster, SCHEMA) == [(0,)], 10)
    assert "behind its workers" in way_on(new)[1]


@pytest.mark.parametrize("is_running", [False, True], ids=["starting", "running"])
def test_this_build_waits_for_the_old_workers_that_alone_were_told_of_a_lost_commit(start_released, is_running):
    cluster = start_released(2)
    (new, old), (keeper, *told) = cluster.coordinators, cluster.workers
    roll(cluster, upgrade.steps(cluster)[:2], BERTH)
    keeper.kill()
    cut_power(cluster.catalogs[2:])
    commit_on_the_release(cluster, "earlier")
    with paused([new]):
        restore = snapshot(cluster.catalogs[1:2], cluster.dir.parent)
        commit_on_the_release(cluster, "s")
        cut_power([old, *told, *cluster.catalogs])
    cluster.catalogs[0].wipe()
    restore()
    if not is_running:
        new.restart(wait=False)
    start([keeper, *cluster.catalogs])
    assert not comes_true(lambda: answer(cluster, SCHEMA) == [(0,)], 15)
    start(told[:1])
    version, words = way_on(new)
    assert "behind its workers" in words
    accept_loss(new, version)
    commit(cluster, "later")


def test_this_build_starts_beside_the_release_or_alone_with_a_zone_down(start_released):
    cluster = start_released(2)
    new, old = cluster.coordinators
    roll(cluster, upgrade.steps(cluster)[:2], BERTH)
    for node in cluster.workers[2], old:
        node.kill()
        new.restart()
        commit(cluster, f"without_{node.name}")


def test_the_release_notices_an_embedded_catalog_that_lacks_what_this_build_confirmed(start_released):
    cluster = start_released(1)
    roll(cluster, upgrade.steps(cluster)[:2], BERTH)
    commit(cluster, "earlier")
    restore = snapshot(cluster.coordinators, cluster.dir.parent)
    commit(cluster, "s")
    cut_power([*cluster.coordinators, cluster.workers[0]])
    restore()
    switch(cluster.coordinators, RELEASED)
    assert not comes_true(lambda: answer(cluster, SCHEMA) == [(0,)], 8)
    wait_until(lambda: "behind its workers" in cluster.coordinators[0].log.read_text(), "the reason")


def test_vouching_for_a_member_of_the_release_does_not_replace_the_keepers_log(start_released):
    cluster = start_released(2)
    roll(cluster, upgrade.steps(cluster)[:4], BERTH)
    put_back, nodes = copy_catalog(cluster), cluster.catalogs + cluster.coordinators
    commit(cluster, "s")
    put_back(without=nodes)
    with mock.patch.object(clusters, "BERTH", RELEASED):
        clusters.berth(*cluster.catalogs[0].argv[1:], "--vouch", "present")
    start(cluster.catalogs)
    for member in cluster.catalogs:
        member.wait_healthy()
    start(cluster.coordinators[:1])
    assert not comes_true(lambda: answer(cluster, SCHEMA) == [(0,)], 8)
    accept_loss(cluster.coordinators[0], way_on(cluster.coordinators[0])[0])
    assert first_rows(cluster, SCHEMA) == [(1,)]


def test_a_repair_does_not_overwrite_what_the_release_confirmed_after_etcd_went_back(start_released):
    cluster = start_released(2)
    new, old = cluster.coordinators
    roll(cluster, upgrade.steps(cluster)[:2], BERTH)
    put_back = copy_catalog(cluster)
    for schema in "abcdefghijklmnopqrs":
        commit(cluster, schema)
    cut_power(cluster.workers)
    put_back(without=[new])
    commit_on_the_release(cluster, "forked")
    old.kill()
    start([new, *cluster.workers])
    assert not comes_true(lambda: isinstance(answer(cluster, SCHEMA), list), 8)
    version, words = way_on(new)
    assert "an earlier build has made changes" in words
    accept_loss(new, version)
    assert first_rows(cluster, SCHEMA) == [(1,)]


@pytest.mark.parametrize("members", [RELEASED, BERTH], ids=["old members", "new members"])
def test_the_release_notices_the_loss_of_what_this_build_confirmed(start_released, members):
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
    vouch_for_etcd(new)
    assert first_rows(cluster, SCHEMA) == [(1,)]


def test_this_build_reads_what_the_release_has_just_confirmed(start_released):
    cluster = start_released(2)
    roll(cluster, upgrade.steps(cluster)[:2], BERTH)
    with cluster.connect(0) as new, cluster.connect(1) as old:
        old.execute("CREATE TABLE t (k BIGINT)")
        for count in range(1, 50):
            old.execute("INSERT INTO t VALUES (1)")
            assert ask(new, "SELECT count(*) FROM t") == [(count,)]


def test_a_copy_from_before_the_upgrade_waits_for_the_only_keeper(start_released):
    cluster = start_released(1)
    put_back = copy_catalog(cluster)
    roll(cluster, upgrade.steps(cluster)[:3], BERTH)
    (keeper,) = keepers_of(cluster)
    commit(cluster, "s")
    with paused([keeper]):
        put_back()
        assert not comes_true(lambda: answer(cluster, SCHEMA) == [(0,)], 10)
    assert first_rows(cluster, SCHEMA) == [(1,)]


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


def test_a_second_upgrade_keeps_the_history_that_an_operator_of_the_release_has_chosen(start_released):
    cluster = start_released(2)
    put_back = copy_catalog(cluster)
    roll(cluster, upgrade.steps(cluster), BERTH)
    commit(cluster, "s")
    cut_power(cluster.nodes)
    put_back(without=cluster.nodes)
    for spare in cluster.dir.rglob("spare-catalog"):
        spare.unlink()
    with mock.patch.object(clusters, "BERTH", RELEASED):
        clusters.berth(*cluster.catalogs[0].argv[1:], "--vouch", "present")
    switch(cluster.nodes, RELEASED)
    commit(cluster, "later")
    schemas = "SELECT nspname FROM pg_namespace WHERE nspname IN ('s', 'later')"
    assert first_rows(cluster, schemas) == [("later",)]
    switch(cluster.coordinators + cluster.workers, BERTH)
    commit(cluster, "last")
    assert first_rows(cluster, schemas) == [("later",)]


def test_a_coordinator_confirms_nothing_until_some_worker_can_be_a_keeper(start_released):
    cluster = start_released(1)
    switch(cluster.coordinators, BERTH)
    wait_until(lambda: "upgrade the workers of one zone" in cluster.coordinators[0].log.read_text(), "the reason")
    assert answer(cluster, "CREATE SCHEMA s") is not None
    switch(cluster.workers[:1], BERTH)
    commit(cluster, "s")


def test_an_operator_ends_the_first_wait_for_a_worker_that_is_gone(start_released):
    cluster = start_released(1)
    (coordinator,) = cluster.coordinators
    commit(cluster, "s")
    cluster.workers[2].kill()
    switch([coordinator, *cluster.workers[:2]], BERTH)
    version, words = way_on(coordinator)
    assert cluster.workers[2].name in words
    accept_loss(coordinator, version)
    assert first_rows(cluster, SCHEMA) == [(1,)]
    commit(cluster, "later")


def test_a_long_history_does_not_overwrite_what_the_release_confirmed_after_etcd_went_back(start_released):
    cluster = start_released(2)
    new, old = cluster.coordinators
    roll(cluster, upgrade.steps(cluster)[:2], BERTH)
    put_back = copy_catalog(cluster)
    for number in range(150):
        commit(cluster, f"s{number}")
    cut_power(cluster.workers)
    put_back(without=[new])
    commit_on_the_release(cluster, "s")
    old.kill()
    start([new, *cluster.workers])
    assert not comes_true(lambda: answer(cluster, SCHEMA) == [(0,)], 30)
    accept_loss(new, sides_of_fork(new)["the catalog's"])
    assert first_rows(cluster, SCHEMA) == [(1,)]


def sides_of_fork(coordinator):
    """By whose history it is, the version to go on from."""
    words = wait_until(lambda: "and choose" in (words := way_on(coordinator)[1]) and words, "a choice")
    return {side: version for version, side in re.findall(r"after (\d+)` goes on from (.*?) history", words)}


def change_often_on_the_release(cluster, changes):
    commit_on_the_release(cluster, "busy")
    with cluster.connect(1) as db:
        for number in range(changes):
            db.execute(f"COMMENT ON SCHEMA busy IS '{number}'")


@pytest.mark.parametrize("changes", [40, TRIMMED_AFTER])
@pytest.mark.parametrize("side", ["the catalog's", "the keepers'"], ids=["catalog", "keepers"])
def test_a_long_history_of_the_release_does_not_overwrite_what_the_keepers_hold(start_released, changes, side):
    cluster = start_released(2)
    (new, old), (keeper, *others) = cluster.coordinators, cluster.workers
    roll(cluster, upgrade.steps(cluster)[:2], BERTH)
    commit(cluster, "earlier")
    rest = [*cluster.catalogs, old, *others]
    restore = snapshot(rest, cluster.dir.parent)
    commit(cluster, "s")
    cut_power(cluster.nodes)
    restore()
    start(rest)
    change_often_on_the_release(cluster, changes)
    old.kill()
    start([new, keeper])
    assert not comes_true(lambda: isinstance(answer(cluster, SCHEMA), list), 8)
    accept_loss(new, sides_of_fork(new)[side])
    schemas = first_rows(cluster, "SELECT nspname FROM pg_namespace WHERE nspname IN ('s', 'busy')")
    assert schemas == [("s" if side == "the keepers'" else "busy",)]
    commit(cluster, "later")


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
    vouch_for_etcd(new)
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
    vouch_for_etcd(cluster.coordinators[0])
    assert first_rows(cluster, SCHEMA) == [(1,)]


def test_a_commit_that_the_release_confirmed_without_witnesses_is_not_lost_in_silence(start_released):
    cluster = start_released(2)
    new, old = cluster.coordinators
    roll(cluster, upgrade.steps(cluster)[:2], BERTH)
    commit_on_the_release(cluster, "earlier")
    cut_power([new, *cluster.workers])
    restore = snapshot(cluster.catalogs, cluster.dir.parent)
    commit_on_the_release(cluster, "s")
    cut_power([old, *cluster.catalogs])
    restore()
    start([new, *cluster.catalogs, *cluster.workers])
    assert not comes_true(lambda: answer(cluster, SCHEMA) == [(0,)], 30)
    # The other's session has expired by now.
    new.restart(wait=False)
    vouch_for_etcd(new)
    commit(cluster, "later")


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
