"""etcd's members start with no override, though more than one of their disks may be bad."""

import contextlib

import pytest

from cluster import berth, comes_true, wait_until
from known_bugs import expect, known_bug
from test_lost_disks import SCHEMA, answer, first_rows, wait_for_spares


def commit(cluster, schema):
    wait_until(lambda: answer(cluster, f"CREATE SCHEMA IF NOT EXISTS {schema}") is None, "a commit")


def copy_of(member, folder):
    member.kill()
    copy = member.copy_disk(folder / member.name)
    member.start()
    return copy


def keepers_of(cluster):
    return [worker for worker in cluster.workers if (worker.data_dir / "spare-catalog").exists()]


def stop_with_a_spare(coordinator):
    wait_until((coordinator.data_dir / "spare-catalog").exists, "a spare")
    coordinator.kill()


@pytest.mark.parametrize(("disk", "coordinator"), [("empty", "down"), ("old", "down"), ("empty", "paused")])
def test_a_coordinator_that_was_away_as_long_waits_for_the_workers(start_cluster, tmp_path, disk, coordinator):
    cluster = start_cluster(workers=1, coordinators=2)
    (bad, old, left), (knowing, away), worker = cluster.catalogs, cluster.coordinators, cluster.workers[0]
    copies = [copy_of(member, tmp_path) for member in (bad, old)]
    with contextlib.ExitStack() as stack:
        if coordinator == "down":
            stop_with_a_spare(away)
        else:
            away.pause()
            stack.callback(away.resume)
        for _ in range(2):
            commit(cluster, "earlier")
            left.wait_healthy()
        left.kill()
        commit(cluster, "s")
        # So it has heard of that.
        worker.restart()
        for node in bad, old, knowing, worker:
            node.kill()
        bad.wipe() if disk == "empty" else bad.restore_disk(copies[0])
        old.restore_disk(copies[1])
        for member in cluster.catalogs:
            member.start(wait=False)
        for member in cluster.catalogs:
            member.wait_healthy()
    if coordinator == "down":
        away.start(wait=False)
    assert not comes_true(lambda: answer(cluster, SCHEMA, coordinator=1) == [(0,)], 5), "the schema is gone"
    worker.start(wait=False)
    wait_until(lambda: "behind its workers" in away.log.read_text(), "a verdict")
    assert answer(cluster, SCHEMA, coordinator=1) in ["58000", "lost"]


@pytest.mark.parametrize(("workers", "disk"), [(1, "kept"), (1, "wiped"), (7, "wiped")])
def test_the_keepers_know_the_last_commit_before_two_bad_disks(start_cluster, tmp_path, workers, disk):
    """No spare has the commit, and no heartbeat has had the time to tell of it. Of seven, the keepers come last."""
    cluster = start_cluster(workers=workers, coordinators=2)
    (empty, old, left), (knowing, away) = cluster.catalogs, cluster.coordinators
    stop_with_a_spare(away)
    wait_for_spares(cluster, [knowing])
    wait_until(lambda: len(keepers_of(cluster)) >= min(workers, 3), "the workers' spares")
    (knowing.data_dir / "spare-catalog.next").mkdir()
    left.wait_healthy()
    left.kill()
    commit(cluster, "earlier")
    old.pause()
    copy = old.copy_disk(tmp_path / "old")
    old.resume()
    commit(cluster, "s")
    for node in knowing, empty, old:
        node.kill()
    empty.wipe()
    old.restore_disk(copy)
    if disk == "wiped":
        knowing.wipe()

    def is_gone():
        return [(0,)] in (answer(cluster, SCHEMA, coordinator) for coordinator in range(2))

    late = keepers_of(cluster) if workers > 3 else []
    with contextlib.ExitStack() as stack:
        for keeper in late:
            keeper.pause()
            stack.callback(keeper.resume)
        for node in cluster.catalogs + cluster.coordinators:
            node.start(wait=False)
        for member in cluster.catalogs:
            member.wait_healthy()
        assert not (late and comes_true(away.is_healthy, 5)), "it did not wait for the keepers"
    wait_until(lambda: is_gone() or "behind its workers" in away.log.read_text(), "a verdict")
    assert not is_gone(), "the schema is gone"


def test_commits_go_on_while_the_keepers_hang(start_cluster):
    cluster = start_cluster(workers=1, coordinators=2)
    cluster.workers[0].pause()
    try:
        cluster.sql("CREATE SCHEMA s")
    finally:
        cluster.workers[0].resume()


def test_a_restart_waits_for_half_of_the_workers_only_with_a_bad_disk(start_cluster):
    cluster = start_cluster(workers=3, coordinators=2)
    commit(cluster, "s")
    for coordinator in cluster.coordinators:
        wait_until((coordinator.data_dir / "spare-catalog").exists, "a spare")
    for emptied, workers in (cluster.catalogs[:1], cluster.workers[:2]), ([], []):
        for node in cluster.nodes:
            node.kill()
        for member in emptied:
            member.wipe()
        for node in cluster.catalogs + cluster.coordinators + workers:
            node.start(wait=False)
        for member in cluster.catalogs:
            member.wait_healthy()
        commit(cluster, f"after{len(workers)}")
        assert [first_rows(cluster, SCHEMA, coordinator) for coordinator in range(2)] == [[(1,)]] * 2


def test_an_override_ends_the_wait_for_workers_that_are_gone(start_cluster):
    cluster = start_cluster(workers=3, coordinators=2)
    member, (_, wiped, gone) = cluster.catalogs[0], cluster.workers
    commit(cluster, "s")
    for node in cluster.nodes:
        node.kill()
    member.wipe()
    wiped.wipe()
    for node in cluster.nodes:
        if node is not gone:
            node.start(wait=False)
    member.wait_healthy()
    member.kill()
    berth(*member.argv[1:], "--vouch", "present")
    member.start(wait=False)
    assert first_rows(cluster, SCHEMA) == [(1,)]


@known_bug("etcd's disks that all go back to one moment look like a restart", race=True)
def test_a_coordinator_does_not_serve_members_that_all_went_back_to_one_moment(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=2)
    stop_with_a_spare(away := cluster.coordinators[1])
    for member in cluster.catalogs:
        member.kill()
    copies = [member.copy_disk(tmp_path / member.name) for member in cluster.catalogs]
    for member in cluster.catalogs:
        member.start(wait=False)
    commit(cluster, "s")
    cluster.workers[0].restart()
    for node in cluster.nodes:
        node.kill()
    for member, copy in zip(cluster.catalogs, copies):
        member.restore_disk(copy)
    for node in *cluster.catalogs, away:
        node.start(wait=False)
    expect(not comes_true(lambda: answer(cluster, SCHEMA, coordinator=1) == [(0,)], 15), "the schema is gone")


@known_bug("workers that have not heard of the lost commits confirm a catalog without them")
def test_a_commit_that_no_worker_heard_of_outlives_two_bad_disks(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=2)
    (empty, old, left), (knowing, away), worker = cluster.catalogs, cluster.coordinators, cluster.workers[0]
    stop_with_a_spare(away)
    worker.kill()
    copy = copy_of(old, tmp_path)
    left.wait_healthy()
    left.kill()
    commit(cluster, "s")
    for node in empty, old, knowing:
        node.kill()
    empty.wipe()
    old.restore_disk(copy)
    for node in *cluster.catalogs, away, worker:
        node.start(wait=False)
    expect(not comes_true(lambda: answer(cluster, SCHEMA, coordinator=1) == [(0,)], 60), "the schema is gone")
