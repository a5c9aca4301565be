"""No confirmed commit is lost, and no answer is stale, whatever becomes of the disks of the catalog's store."""

import concurrent.futures
import itertools
import random

import pytest

from cluster import ask, berth, comes_true, wait_until
from faults.machines import dropping
from keepers import (
    SCHEMA,
    accept_loss,
    answer,
    commit,
    cut_power,
    first_rows,
    keepers_of,
    offer_of,
    paused,
    snapshot,
    spoil_kept_log,
    start,
    way_on,
)
from known_bugs import expect, known_bug

COUNT = "SELECT count(*) FROM t"


def copy_of(member, folder):
    member.kill()
    copy = member.copy_disk(folder / member.name)
    member.start()
    return copy


def serves_nothing(cluster, for_s, coordinator=0):
    return not comes_true(lambda: isinstance(answer(cluster, SCHEMA, coordinator), list), for_s)


@pytest.mark.parametrize("coordinators", [1, 2], ids=["embedded", "etcd"])
def test_a_restored_catalog_waits_for_its_workers_however_late_they_are(start_cluster, tmp_path, coordinators):
    cluster = start_cluster(workers=6, coordinators=coordinators)
    control = cluster.catalogs + cluster.coordinators
    cluster.sql("CREATE TABLE t WITH (buckets = 6) AS SELECT x FROM generate_series(1, 100) AS s(x)")
    restore = snapshot(control, tmp_path)
    cluster.sql("INSERT INTO t SELECT * FROM generate_series(101, 1100)")
    cut_power(cluster.nodes)
    restore()
    start(control)
    # Longer than a lease, after which the coordinators' upkeep has changes to make.
    assert serves_nothing(cluster, 25)
    start(cluster.workers)
    assert first_rows(cluster, COUNT) == [(1100,)]
    assert cluster.sql("SELECT * FROM system.losses") == []


def test_no_restart_of_the_coordinators_answers_from_a_restored_catalog(start_cluster, tmp_path):
    cluster = start_cluster(workers=3, coordinators=2)
    control = cluster.catalogs + cluster.coordinators
    cluster.sql("CREATE TABLE t WITH (buckets = 3) AS SELECT 0 AS x")
    restore = snapshot(control, tmp_path)
    for count in range(2, 6):
        cluster.sql(f"INSERT INTO t VALUES ({count})")
        cut_power(control)
        restore()
        start(control)
        with concurrent.futures.ThreadPoolExecutor() as pool:
            assert list(pool.map(lambda at: first_rows(cluster, COUNT, at), [0, 1])) == [[(count,)]] * 2


@pytest.mark.parametrize("disks", ["two are lost beside a laggard", "all three are lost"])
def test_the_recovery_of_etcd_loses_none_of_the_commits_before_a_power_cut(start_cluster, disks):
    cluster = start_cluster(workers=3, coordinators=2)
    cluster.sql("CREATE TABLE t (id INT) WITH (buckets = 3)")
    lost = cluster.catalogs if disks == "all three are lost" else cluster.catalogs[:2]
    cluster.catalogs[2].kill()
    confirmed, ids = set(), itertools.count()

    def write(coordinator):
        with cluster.connect(coordinator) as db:
            while (outcome := ask(db, f"INSERT INTO t VALUES ({(id := next(ids))})")) != "lost":
                confirmed.update([id] if outcome is None else [])

    with concurrent.futures.ThreadPoolExecutor() as pool:
        writers = [pool.submit(write, coordinator) for coordinator in range(2)]
        try:
            wait_until(lambda: len(confirmed) > 200, "some commits")
        finally:
            cut_power(cluster.nodes)
    [writer.result() for writer in writers]
    for node in lost + cluster.coordinators:
        node.wipe()
    for member in lost if len(lost) == 3 else lost[:1]:
        berth(*member.argv[1:], "--vouch", "new" if len(lost) == 3 else "present")
    start(cluster.nodes)
    for coordinator in range(2):
        assert confirmed <= {id for (id,) in first_rows(cluster, "SELECT id FROM t", coordinator)}
    commit(cluster, "s")


@pytest.mark.parametrize("keepers", ["two are down at the commit", "three stay away"])
def test_a_revoke_outlives_two_bad_disks_whichever_keepers_are_missing(start_cluster, tmp_path, keepers):
    cluster = start_cluster(workers=7, coordinators=2)
    (empty, old, left), away = cluster.catalogs, cluster.coordinators[1]
    cluster.sql("CREATE TABLE t AS SELECT 1 AS x; CREATE ROLE clerk; GRANT SELECT ON t TO clerk")
    five, restore = keepers_of(cluster), snapshot([old], tmp_path)
    cut_power([away, left, *five[:2] * (keepers == "two are down at the commit")])
    wait_until(lambda: answer(cluster, "REVOKE SELECT ON t FROM clerk") is None, "the commit")
    cut_power(cluster.nodes)
    empty.wipe()
    restore()
    start([*cluster.catalogs, away, *(worker for worker in cluster.workers if worker not in five[2:])])
    granted = "SELECT count(*) FROM system.grants WHERE grantee = 'clerk'"
    assert not comes_true(lambda: answer(cluster, granted, coordinator=1) == [(1,)], 40), "the role has its right back"
    start(five[2:])
    assert first_rows(cluster, granted, coordinator=1) == [(0,)]


@pytest.mark.root
def test_a_member_restarts_beside_a_leader_whose_link_drops_large_packets(start_cluster):
    cluster = start_cluster(workers=3, coordinators=2)
    leader = wait_until(lambda: [it for it in cluster.catalogs if it.metric("etcd_server_is_leader")], "a leader")[0]
    others = [member for member in cluster.catalogs if member is not leader]
    others[0].kill()
    columns = ", ".join(f"column_{n} INT" for n in range(200))
    wide = f"CREATE TABLE IF NOT EXISTS wide ({columns}) WITH (buckets = 1)"
    hosts = ", ".join(member.host for member in others)
    with dropping([f"ip saddr {leader.host} ip daddr {{{hosts}}} meta length > 1500"]):
        assert answer(cluster, wide) is not None
        others[0].start(wait=False)
        wait_until(lambda: answer(cluster, wide) is None, "a commit", 45)


@pytest.mark.parametrize(("disk", "coordinator"), [("empty", "down"), ("old", "down"), ("empty", "paused")])
def test_a_coordinator_that_was_away_as_long_waits_for_the_workers(start_cluster, tmp_path, disk, coordinator):
    cluster = start_cluster(workers=1, coordinators=2)
    (bad, old, left), (knowing, away), worker = cluster.catalogs, cluster.coordinators, cluster.workers[0]
    copies = [copy_of(member, tmp_path) for member in (bad, old)]
    with paused([away] * (coordinator == "paused")):
        if coordinator == "down":
            away.kill()
        for _ in range(2):
            commit(cluster, "earlier")
            left.wait_healthy()
        left.kill()
        commit(cluster, "s")
        for node in bad, old, knowing, worker:
            node.kill()
        bad.wipe() if disk == "empty" else bad.restore_disk(copies[0])
        old.restore_disk(copies[1])
        start(cluster.catalogs)
        for member in cluster.catalogs:
            member.wait_healthy()
    if coordinator == "down":
        away.start(wait=False)
    assert serves_nothing(cluster, 5, coordinator=1)
    worker.start(wait=False)
    assert first_rows(cluster, SCHEMA, coordinator=1) == [(1,)]


@pytest.mark.parametrize(("workers", "disk"), [(1, "kept"), (1, "wiped"), (7, "wiped")])
def test_the_keepers_know_the_last_commit_before_two_bad_disks(start_cluster, tmp_path, workers, disk):
    """No heartbeat has had the time to tell of the commit. Of seven workers, the keepers come last."""
    cluster = start_cluster(workers=workers, coordinators=2)
    (empty, old, left), (knowing, away) = cluster.catalogs, cluster.coordinators
    late = keepers_of(cluster) if workers > 5 else []
    away.kill()
    left.wait_healthy()
    left.kill()
    commit(cluster, "earlier")
    restore = snapshot([old], tmp_path)
    commit(cluster, "s")
    for node in knowing, empty, old:
        node.kill()
    empty.wipe()
    restore()
    if disk == "wiped":
        knowing.wipe()
    with paused(late):
        start(cluster.catalogs + cluster.coordinators)
        for member in cluster.catalogs:
            member.wait_healthy()
        assert not (late and comes_true(away.is_healthy, 5)), "it did not wait for the keepers"
    assert [first_rows(cluster, SCHEMA, coordinator) for coordinator in range(2)] == [[(1,)]] * 2


@pytest.mark.parametrize("coordinators", [1, 2], ids=["embedded", "etcd"])
def test_no_commit_is_confirmed_while_the_keepers_hang(start_cluster, coordinators):
    cluster = start_cluster(workers=1, coordinators=coordinators)
    with cluster.connect() as db, paused(cluster.workers):
        assert ask(db, "CREATE SCHEMA s") in ["40003", "58000"]
        assert answer(cluster, SCHEMA) != [(1,)]
    commit(cluster, "s")


@pytest.mark.parametrize("coordinators", [1, 2], ids=["embedded", "etcd"])
def test_commits_go_on_while_any_one_zone_hangs(start_cluster, coordinators):
    cluster = start_cluster(workers=6, coordinators=coordinators)
    for zone in range(3):
        with paused(cluster.workers[zone::3]):
            cluster.sql(f"CREATE SCHEMA s{zone}")


def test_a_cluster_comes_back_from_a_power_cut_with_one_zone_emptied(start_cluster):
    cluster = start_cluster(workers=6, coordinators=2)
    commit(cluster, "s")
    for zone in range(2):
        cut_power(cluster.nodes)
        for node in cluster.catalogs[zone], *cluster.workers[zone::3]:
            node.wipe()
        start(cluster.nodes)
        assert [first_rows(cluster, SCHEMA, coordinator) for coordinator in range(2)] == [[(1,)]] * 2
        for node in cluster.nodes:
            node.wait_healthy()


def test_a_power_cut_does_not_wait_for_a_worker_that_had_long_been_gone(start_cluster):
    cluster = start_cluster(workers=3, coordinators=2)
    gone, *others = cluster.workers
    gone.kill()
    wait_until(lambda: keepers_of(cluster) == others, "the others to go on without it")
    commit(cluster, "s")
    cut_power(cluster.nodes)
    start(cluster.catalogs + cluster.coordinators + others)
    assert first_rows(cluster, SCHEMA) == [(1,)]
    gone.start()
    others[0].kill()
    cluster.sql("CREATE SCHEMA later")


def test_an_old_keeper_and_a_laggard_are_no_majority(start_cluster, tmp_path):
    cluster = start_cluster(workers=3, coordinators=2)
    (knowing, forgetful, lagging), control = cluster.workers, cluster.catalogs + cluster.coordinators
    restore = snapshot([*control, forgetful], tmp_path)
    lagging.kill()
    commit(cluster, "s")
    cut_power(cluster.nodes)
    restore()
    start([*control, forgetful, lagging])
    assert serves_nothing(cluster, 20)
    knowing.start(wait=False)
    assert first_rows(cluster, SCHEMA) == [(1,)]


@known_bug("an empty worker in a dead keeper's place gives up a commit, if another keeper's disk has gone back")
def test_an_empty_worker_beside_an_old_keeper_loses_no_commit_in_silence(start_cluster, tmp_path):
    cluster = start_cluster(workers=3, coordinators=2)
    (dead, forgetful, lagging), control = cluster.workers, cluster.catalogs + cluster.coordinators
    restore = snapshot([*control, forgetful], tmp_path)
    lagging.kill()
    commit(cluster, "s")
    cut_power(cluster.nodes)
    restore()
    dead.wipe()
    start(cluster.nodes)
    expect(serves_nothing(cluster, 60) or first_rows(cluster, SCHEMA) == [(1,)])


def test_an_old_store_is_led_to_the_keepers_that_have_replaced_its_own(start_cluster, tmp_path):
    cluster = start_cluster(workers=9, coordinators=2)
    control, first = cluster.catalogs + cluster.coordinators, keepers_of(cluster)
    restore = snapshot(control, tmp_path)
    for keeper in first[:3]:
        cluster.sql(f"DRAIN WORKER '{keeper.name}'")
    wait_until(lambda: not any(keeper in keepers_of(cluster) for keeper in first[:3]), "other keepers")
    commit(cluster, "s")
    cut_power(cluster.nodes)
    restore()
    start(control + first)
    assert not comes_true(lambda: answer(cluster, SCHEMA) == [(0,)], 10), "the schema is gone"
    start(worker for worker in cluster.workers if worker not in first)
    assert first_rows(cluster, SCHEMA) == [(1,)]


def test_a_coordinator_does_not_serve_members_that_all_went_back_to_one_moment(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=2)
    (away := cluster.coordinators[1]).kill()
    restore = snapshot(cluster.catalogs, tmp_path)
    commit(cluster, "s")
    cut_power(cluster.nodes)
    restore()
    start([*cluster.catalogs, away])
    assert serves_nothing(cluster, 15, coordinator=1)
    start(cluster.workers)
    assert first_rows(cluster, SCHEMA, coordinator=1) == [(1,)]


def test_running_coordinators_go_on_when_all_members_go_back(start_cluster, tmp_path):
    cluster = start_cluster(workers=3, coordinators=2)
    restore = snapshot(cluster.catalogs, tmp_path)
    with paused(cluster.coordinators[1:]):
        commit(cluster, "s")
        cut_power(cluster.catalogs)
        restore()
        start(cluster.catalogs)
    assert [first_rows(cluster, SCHEMA, coordinator) for coordinator in (1, 0)] == [[(1,)]] * 2
    commit(cluster, "later")


def test_only_an_operator_ends_the_wait_for_keepers_that_are_gone(start_cluster):
    cluster = start_cluster(workers=3, coordinators=2)
    member, coordinator, (_, wiped, gone) = cluster.catalogs[0], cluster.coordinators[0], cluster.workers
    commit(cluster, "s")
    assert "nothing was given up" in accept_loss(coordinator, 1, check=False).stderr
    cut_power(cluster.nodes)
    member.wipe()
    wiped.wipe()
    start(node for node in cluster.nodes if node is not gone)
    wiped_has_answered = lambda: wiped.name not in (found := way_on(coordinator))[1] and found
    version, words = wait_until(wiped_has_answered, "the workers")
    assert f"start {gone.name}" in words
    assert accept_loss(coordinator, version - 1, check=False).returncode and serves_nothing(cluster, 1)
    assert f"goes on from version {version}" in accept_loss(coordinator, version).stdout
    assert [first_rows(cluster, SCHEMA, coordinator) for coordinator in range(2)] == [[(1,)]] * 2
    assert cluster.sql("SELECT last_version_kept FROM system.losses") == [(version,)]
    commit(cluster, "later")
    gone.start()
    assert cluster.sql("SELECT count(*) FROM pg_namespace WHERE nspname = 'later'") == [(1,)]


@pytest.mark.without_history
def test_a_loss_on_every_disk_that_kept_the_log_is_told_and_outlives_restarts(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    coordinator, worker = cluster.coordinators[0], cluster.workers[0]
    restore = snapshot([coordinator], tmp_path)
    commit(cluster, "s")
    # So that a heartbeat has told it.
    worker.restart()
    seen = int(coordinator.metric("berth_version"))
    cut_power(cluster.nodes)
    restore()
    spoil_kept_log(worker)
    for _ in range(2):
        cut_power(cluster.nodes)
        start(cluster.nodes)
        version, words = wait_until(lambda: "behind" in (found := way_on(coordinator))[1] and found, "the worker")
        assert f"gives up versions {version + 1} to {seen}" in words
    accept_loss(coordinator, version)
    assert first_rows(cluster, SCHEMA) == [(0,)]
    assert cluster.sql("SELECT last_version_kept, last_version_seen FROM system.losses") == [(version, seen)]


def test_the_version_of_a_keeper_that_lags_stays_readable(start_cluster):
    cluster = start_cluster(workers=3)
    lagging, worker, _ = cluster.workers
    cluster.sql("CREATE TABLE t WITH (buckets = 1) AS SELECT 1 AS x")
    lagging.kill()
    cluster.sql("DROP TABLE t PURGE")
    # Otherwise its rows go within about six seconds.
    assert not comes_true(lambda: not worker.metric("berth_links") and lagging in keepers_of(cluster), 13)
    wait_until(lambda: not worker.metric("berth_links"), "the rows to go once it is no keeper")


def test_keepers_cannot_read_what_they_keep(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.sql("CREATE ROLE harbourmaster")
    assert b"harbourmaster" in (cluster.coordinators[0].data_dir / "catalog/catalog.redb").read_bytes()
    kept = [file.read_bytes() for file in cluster.workers[0].data_dir.glob("kept-log-*")]
    assert kept and not any(b"harbourmaster" in contents for contents in kept)


def test_workers_that_joined_later_show_up_a_catalog_that_went_back_with_its_only_keeper(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    restore = snapshot(cluster.nodes, tmp_path)
    cluster.up("--workers", 3)
    commit(cluster, "s")
    cut_power(cluster.nodes)
    restore()
    start(cluster.nodes)
    coordinator = cluster.coordinators[0]
    wait_until(lambda: "behind its workers" in coordinator.log.read_text(), "a verdict")
    assert serves_nothing(cluster, 2)
    assert "delete kept-log-* on w0" in coordinator.log.read_text()
    cut_power(cluster.nodes)
    coordinator.wipe()
    spoil_kept_log(cluster.workers[0])
    start(cluster.nodes)

    def serves():
        # The refusal may have reached the later keepers too.
        if (offer := offer_of(coordinator)) and "behind" in offer[0]:
            accept_loss(coordinator, offer[1], check=False)
        return isinstance(rows := answer(cluster, SCHEMA), list) and rows

    assert wait_until(serves, "an answer") == [(1,)]


def test_a_worker_that_answers_and_cannot_keep_holds_no_disk_for_good(start_cluster):
    cluster = start_cluster(workers=3)
    unable, worker, _ = cluster.workers
    cluster.sql("CREATE TABLE t WITH (buckets = 1) AS SELECT 1 AS x")
    unable.kill()
    for file in unable.data_dir.glob("kept-log-*"):
        file.unlink()
        file.mkdir()
    unable.start()
    cluster.sql("DROP TABLE t PURGE")
    wait_until(lambda: not worker.metric("berth_links"), "the rows to go")


def test_a_kept_log_of_large_changes_is_trimmed(start_cluster):
    cluster = start_cluster(workers=1)
    columns = (f"c{n} TEXT DEFAULT '{random.Random(n).randbytes(4000).hex()}'" for n in range(128))
    cluster.sql(f"CREATE TABLE t ({', '.join(columns)}) WITH (buckets = 1)")
    for number in range(100):
        cluster.sql(f"COMMENT ON TABLE t IS '{number}'")
    # They come to more than 150 MiB.
    assert max(file.stat().st_size for file in cluster.workers[0].data_dir.glob("kept-log-*")) < 100 << 20
