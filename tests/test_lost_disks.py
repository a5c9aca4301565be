"""Nothing counts on a disk that is gone, on one zone alone, or on a copy of the catalog that has lost its place."""

import concurrent.futures
import contextlib
import dataclasses
import re
import shutil
import time
import tomllib
from pathlib import Path

import psycopg
import pytest

from cluster import ask, berth, by_hand, comes_true, free_port, wait_until
from faults.machines import dropping
from keepers import SCHEMA, answer, first_rows, found_tables, give_up_what_is_lost, spoil_kept_log, start


def node_address(node):
    return f"{node.host}:{tomllib.loads(Path(node.argv[-1]).read_text())['node-port']}"


def notices_of(cluster, sql):
    with cluster.connect() as db:
        notices = []
        db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        db.execute(sql)
        return " ".join(notices)


def test_a_commit_does_not_count_on_disks_that_were_replaced_while_it_was_paused(start_cluster):
    cluster = start_cluster(workers=3, coordinators=2)
    awake, paused = cluster.coordinators
    with paused.connect() as db, concurrent.futures.ThreadPoolExecutor(1) as pool:
        db.execute("CREATE TABLE t WITH (buckets = 1) AS SELECT x FROM generate_series(1, 100) AS s(x)")
        db.execute("BEGIN")
        db.execute("INSERT INTO t VALUES (101)")
        for worker in cluster.workers:
            worker.pause()
        outcome = pool.submit(ask, db, "COMMIT")
        # If these are too short on a busy host, the commit only has less to go wrong with.
        time.sleep(0.5)
        paused.pause()
        try:
            for worker in cluster.workers:
                worker.resume()
            time.sleep(0.5)
            for worker in cluster.workers:
                worker.kill()
                worker.wipe()
                worker.argv = [*worker.argv, "--coordinators", node_address(awake)]
                worker.start()
                wait_until(lambda: not worker.metric("berth_replicas_lagging"), "its repair")
        finally:
            paused.resume()
        rows = {None: [101], "40003": [100, 101]}.get(outcome.result(), [100])
    wait_until(lambda: answer(cluster, "SELECT count(DISTINCT x) FROM t") in [[(n,)] for n in rows], "the rows", 30)


def test_no_commit_is_confirmed_by_one_zone_alone(start_cluster):
    cluster = start_cluster(workers=4)
    w0, w1, w2, w3 = cluster.workers
    coordinator = cluster.coordinators[0]
    assert notices_of(cluster, "CREATE TABLE t (x BIGINT) WITH (buckets = 8)") == ""
    cluster.sql("INSERT INTO t SELECT * FROM generate_series(1, 100)")
    assert coordinator.metric("berth_buckets_short_of_zones") == 0
    assert "only two zones" in notices_of(cluster, "DRAIN WORKER 'w1'")
    wait_until(lambda: coordinator.metric("berth_buckets_short_of_zones") == 8, "the moves")
    assert "only two zones" in notices_of(cluster, "CREATE TABLE more (x BIGINT)")

    w1.kill()
    w2.kill()
    with pytest.raises(psycopg.errors.SystemError, match="in a second zone"):
        cluster.sql("INSERT INTO t SELECT * FROM generate_series(101, 200)")
    w2.start()
    w0.kill()
    cluster.sql("INSERT INTO t SELECT * FROM generate_series(201, 300)")
    w3.kill()
    for worker in (w0, w3):
        worker.wipe()
        worker.start()
    assert cluster.sql("SELECT count(*) FROM t WHERE x > 0") == [(200,)]


def test_an_old_embedded_catalog_makes_no_version_until_the_worker_that_knows_better_is_back(start_cluster, tmp_path):
    cluster = start_cluster(workers=3)
    coordinator, (*others, witness) = cluster.coordinators[0], cluster.workers
    machine = [coordinator, *others]
    cluster.sql("CREATE TABLE t (id INT) WITH (buckets = 1); CREATE TABLE other (id INT)")

    def while_stopped(action):
        for node in machine:
            node.kill()
        for node in machine:
            action(node, tmp_path / node.name)
            node.start(wait=False)

    while_stopped(lambda node, copy: node.copy_disk(copy))
    for node in machine:
        node.wait_healthy()
    others[0].kill()
    cluster.sql("INSERT INTO t VALUES (1)")
    witness.kill()
    while_stopped(lambda node, copy: node.restore_disk(copy))
    assert not comes_true(lambda: answer(cluster, "INSERT INTO other VALUES (1)") not in ["58000", "lost"], 10)
    witness.start(wait=False)
    assert first_rows(cluster, "SELECT count(*) FROM t") == [(1,)]


def test_of_two_coordinators_on_copies_of_one_catalog_only_one_confirms_commits(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    first, worker = cluster.coordinators[0], cluster.workers[0]
    cluster.sql("CREATE TABLE t (id INT) WITH (buckets = 1)")
    port, node_port = free_port(), free_port()
    ports = ["--port", port, "--node-port", node_port, "--http-port", free_port()]
    worker.kill()
    worker.argv = [*worker.argv, "--coordinators", f"{node_address(first)},{first.host}:{node_port}"]
    worker.start()
    first.pause()
    try:
        copy = shutil.copytree(first.data_dir, tmp_path / "copy")
        with by_hand(*first.argv[1:], *ports, "--data-dir", copy):

            def connected():
                try:
                    return first.connect(port=port)
                except psycopg.OperationalError:
                    return None

            with wait_until(connected, "the second coordinator") as db:
                wait_until(lambda: ask(db, "INSERT INTO t VALUES (1)") is None, "its first commit")
                first.resume()
                assert answer(cluster, "INSERT INTO t VALUES (2)") in ["40003", "58000"]
                assert answer(cluster, "SELECT id FROM t") == "58000"
                assert ask(db, "SELECT id FROM t") == [(1,)]
    finally:
        first.resume()


def test_a_cluster_serves_again_once_an_operator_gives_up_what_etcd_has_lost(start_cluster):
    cluster = start_cluster(workers=3, coordinators=2)
    *lost, left = cluster.catalogs
    cluster.sql("CREATE TABLE kept (x BIGINT) WITH (buckets = 1); CREATE TABLE emptied (x BIGINT) WITH (buckets = 1)")
    cluster.sql("CREATE TABLE sealed (x BIGINT) WITH (buckets = 1); INSERT INTO kept VALUES (1), (2)")
    cluster.sql("INSERT INTO sealed VALUES (1)")

    def everywhere(metric, holds):
        return lambda: all(holds(worker.metric(metric)) for worker in cluster.workers)

    wait_until(everywhere("berth_links", lambda links: links == 2), "the first commits")
    # A member is healthy once a change of its own has gone through the log, after those.
    left.wait_healthy()
    left.kill()
    # What the workers make of the changes that will be lost: a table, a seal, and a higher, compacted head.
    cluster.sql("CREATE TABLE gone WITH (buckets = 1) AS SELECT 'text' AS x")
    cluster.sql("VACUUM sealed")
    wait_until(everywhere("berth_seals_total", lambda seals: seals == 1), "the seal")
    for x in range(20):
        cluster.sql(f"INSERT INTO emptied VALUES ({x})")
    wait_until(everywhere("berth_links", lambda links: links == 4), "compaction")

    for node in lost + cluster.coordinators:
        node.kill()
    for node in lost + cluster.coordinators:
        node.wipe()
    for worker in cluster.workers:
        worker.kill()
        spoil_kept_log(worker)
    berth(*lost[0].argv[1:], "--vouch", "present")
    start(cluster.nodes)
    give_up_what_is_lost(cluster)
    cluster.up()
    for coordinator in range(2):
        wait_until(lambda: answer(cluster, "SELECT sum(x) FROM kept", coordinator) == [(3,)], "an answer")
    assert answer(cluster, "SELECT * FROM gone") == "42P01"
    (found,) = found_tables(cluster, 1)
    assert first_rows(cluster, f"TABLE {found}") == [("text",)]
    # Its policies were lost with its name.
    cluster.sql("CREATE USER auditor PASSWORD 'p' IN ROLE pg_read_all_data")
    with cluster.connect(user="auditor", password="p") as auditor:
        assert ask(auditor, f"TABLE {found}") == "42501"
        cluster.sql(f"CREATE MATERIALIZED VIEW over_it AS SELECT count(*) FROM {found}")
        assert ask(auditor, "TABLE over_it") == "42501"
        cluster.sql("DROP MATERIALIZED VIEW over_it")
    cluster.sql(f"DROP TABLE {found} PURGE")

    cluster.sql("CREATE TABLE new WITH (buckets = 1) AS SELECT 7::BIGINT AS x")
    cluster.sql("INSERT INTO emptied VALUES (100); INSERT INTO sealed VALUES (2), (3)")
    expected = {"new": (1, 7), "emptied": (1, 100), "sealed": (3, 6), "kept": (2, 3)}
    for step in ["restart", "VACUUM", "restart"]:
        if step == "VACUUM":
            cluster.sql("VACUUM sealed")
            cluster.sql("VACUUM emptied")
            wait_until(everywhere("berth_links", lambda links: links == 4), "the lost links to go")
        else:
            for worker in cluster.workers:
                worker.kill()
            cluster.up()
        assert {table: cluster.sql(f"SELECT count(*), sum(x) FROM {table}")[0] for table in expected} == expected


def lose_a_merged_commit(cluster, coordinators):
    (*lost, left), worker = cluster.catalogs, cluster.workers[0]
    cluster.sql("CREATE TABLE t WITH (buckets = 1) AS SELECT 1 AS x")
    left.wait_healthy()
    left.kill()
    cluster.sql("INSERT INTO t VALUES (2); CREATE TABLE u WITH (buckets = 1) AS SELECT 2 AS x")
    wait_until(lambda: worker.metric("berth_links") == 2, "compaction")
    for node in lost + (cluster.coordinators if coordinators != "run on" else []):
        node.kill()
    for node in lost + (cluster.coordinators if coordinators.startswith("lose") else []):
        node.wipe()
    if coordinators in ("run on", "lose their disks, and the worker its log"):
        worker.kill()
        spoil_kept_log(worker)
        worker.start(wait=False)
    if coordinators.endswith("the worker moves"):
        worker.kill()
        worker.argv = [*worker.argv, "--node-port", str(free_port())]
    berth(*lost[0].argv[1:], "--vouch", "present")
    if coordinators.endswith("an empty one"):
        cluster.coordinators[0].wipe()
        for member in cluster.catalogs:
            member.start(wait=False)
        cluster.coordinators[0].start()
        if coordinators.startswith("follow"):
            wait_until(lambda: answer(cluster, "CREATE TABLE IF NOT EXISTS other (x INT)") is None, "a commit")
        else:
            # Enough for the worker to join, and well within the other's lease.
            time.sleep(3)
    if coordinators.endswith("the worker moves"):
        for node in cluster.catalogs + cluster.coordinators:
            node.start(wait=False)
        left.wait_healthy()
        # Long enough for the coordinators to find no worker.
        time.sleep(3)
        worker.start()
    elif coordinators.endswith("its log"):
        start(cluster.catalogs + cluster.coordinators)
        give_up_what_is_lost(cluster)
    else:
        cluster.up()
    wait_until(lambda: answer(cluster, "CREATE TABLE IF NOT EXISTS other (x INT)") is None, "a commit")


@pytest.mark.parametrize("coordinators", ["run on", "restart", "start just after an empty one"])
def test_the_commits_that_etcd_has_lost_are_brought_back(start_cluster, coordinators):
    cluster = start_cluster(workers=1, coordinators=2)
    lose_a_merged_commit(cluster, coordinators)
    cluster.sql("INSERT INTO t VALUES (3)")
    rows = "SELECT x FROM t UNION ALL SELECT x FROM u ORDER BY x"
    for coordinator in range(2):
        wait_until(lambda: answer(cluster, rows, coordinator) == [(1,), (2,), (2,), (3,)], "every row", 30)


@pytest.mark.parametrize(
    "coordinators", ["lose their disks", "follow an empty one", "lose their disks, and the worker moves"]
)
def test_workers_bring_back_the_commits_that_no_coordinator_has(start_cluster, coordinators):
    cluster = start_cluster(workers=1, coordinators=2)
    lose_a_merged_commit(cluster, coordinators)
    rows = "SELECT x FROM t UNION ALL SELECT x FROM u ORDER BY x"
    wait_until(lambda: answer(cluster, rows) == [(1,), (2,), (2,)], "every row", 30)


def test_a_table_keeps_its_earlier_rows_when_an_operator_gives_up_its_later_commits(start_cluster):
    cluster = start_cluster(workers=1, coordinators=2)
    lose_a_merged_commit(cluster, "lose their disks, and the worker its log")
    assert first_rows(cluster, "SELECT x FROM t ORDER BY x") == [(1,), (2,)]
    assert cluster.sql("SELECT tables_with_later_rows FROM system.losses") == [("t",)]


def test_a_coordinator_that_was_away_reads_nothing_old_after_an_override(start_cluster):
    cluster = start_cluster(workers=1, coordinators=2)
    (*lost, left), away = cluster.catalogs, cluster.coordinators[0]
    cluster.sql("CREATE TABLE t (x INT) WITH (buckets = 1)")
    left.wait_healthy()
    away.pause()
    try:
        left.kill()
        wait_until(lambda: answer(cluster, "INSERT INTO t VALUES (1)", coordinator=1) is None, "a commit")
        time.sleep(3)
        for member in lost:
            member.kill()
            member.wipe()
    finally:
        away.resume()
    berth(*lost[0].argv[1:], "--vouch", "present")
    for member in cluster.catalogs:
        member.start(wait=False)
    found = "SELECT count(*) > 0 FROM t"
    assert wait_until(lambda: isinstance(rows := answer(cluster, found), list) and rows, "an answer") == [(True,)]


@pytest.mark.root
@pytest.mark.parametrize("was", ["paused", "down"])
def test_no_coordinator_reads_what_etcd_has_left_after_an_override(start_cluster, was):
    cluster = start_cluster(workers=1, coordinators=2)
    (vouched, empty, left), away = cluster.catalogs, cluster.coordinators[0]
    away.pause() if was == "paused" else away.kill()
    with contextlib.ExitStack() as stack:
        if was == "paused":
            stack.callback(away.resume)
        left.wait_healthy()
        left.kill()
        wait_until(lambda: answer(cluster, "CREATE SCHEMA IF NOT EXISTS s", coordinator=1) is None, "a commit")
        # It could tell a coordinator what etcd lacks.
        cluster.workers[0].kill()
        for member in vouched, empty:
            member.kill()
            member.wipe()
    berth(*vouched.argv[1:], "--vouch", "present")
    found = "SELECT count(*) FROM pg_namespace WHERE nspname = 's'"
    hosts = "{" + ", ".join(member.host for member in cluster.catalogs) + "}"
    port = tomllib.loads(Path(left.argv[-1]).read_text())["port"]
    # Coordinators can use etcd, and its members cannot.
    with dropping([f"ip saddr {hosts} ip daddr {hosts} tcp dport {port}"]):
        for member in cluster.catalogs:
            member.log.write_text("")
            member.start(wait=False)
        wait_until(lambda: any("tried the database" in it.log.read_text() for it in cluster.catalogs), "a quorum")
        if was == "down":
            away.start(wait=False)
        assert not comes_true(lambda: answer(cluster, found) == [(0,)], 5)
        for member in empty, left:
            wait_until(lambda: re.search("copied another|has caught up", member.log.read_text()), "its log")
        vouched.kill()
    cluster.workers[0].start(wait=False)
    assert wait_until(lambda: isinstance(rows := answer(cluster, found), list) and rows, "an answer") == [(1,)]


def put_back_two_members(cluster, folder):
    """Stops all nodes. No member has the schema `s` then, and the first has nothing."""
    empty, old, left = cluster.catalogs
    old.kill()
    old.copy_disk(folder / "old")
    old.start()
    left.kill()
    wait_until(lambda: answer(cluster, "CREATE SCHEMA IF NOT EXISTS s") is None, "a commit")
    for node in cluster.nodes:
        node.kill()
    empty.wipe()
    old.restore_disk(folder / "old")


def test_an_override_alone_serves_nothing(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=2)
    put_back_two_members(cluster, tmp_path)
    # It knows no better than etcd.
    cluster.coordinators[0].wipe()
    berth(*cluster.catalogs[0].argv[1:], "--vouch", "present")
    for node in cluster.catalogs + cluster.coordinators:
        node.start(wait=False)
    cluster.catalogs[2].wait_healthy()
    assert not comes_true(lambda: isinstance(answer(cluster, SCHEMA), list), 5)
    cluster.workers[0].start(wait=False)
    assert first_rows(cluster, SCHEMA) == [(1,)]


def test_a_coordinator_does_not_serve_a_catalog_that_is_behind_what_it_has_read(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=2)
    put_back_two_members(cluster, tmp_path)
    coordinator = cluster.coordinators[0]
    for node in cluster.catalogs + cluster.coordinators:
        node.start(wait=False)
    wait_until(lambda: "too few workers" in coordinator.log.read_text() or coordinator.is_healthy(), "a verdict")
    assert answer(cluster, SCHEMA) in ["58000", "lost"]
    cluster.workers[0].start(wait=False)
    # Also on the one that gets no heartbeat.
    assert [first_rows(cluster, SCHEMA, coordinator) for coordinator in range(2)] == [[(1,)]] * 2


def test_an_empty_coordinator_does_not_serve_a_catalog_that_went_back(start_cluster, tmp_path):
    """The worker knows better, and is not up yet."""
    cluster = start_cluster(workers=1, coordinators=2)
    put_back_two_members(cluster, tmp_path)
    cluster.coordinators[0].wipe()
    for node in *cluster.catalogs, cluster.coordinators[0]:
        node.start(wait=False)
    assert not comes_true(lambda: answer(cluster, SCHEMA) == [(0,)], 15), "the schema is gone"


def test_an_empty_coordinator_does_not_commit_over_lost_commits(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=2)
    put_back_two_members(cluster, tmp_path)
    first, second = cluster.coordinators
    first.wipe()
    for node in *cluster.catalogs, first:
        node.start(wait=False)
    if comes_true(first.is_healthy, 15):
        for number in range(100):
            if answer(cluster, f"CREATE SCHEMA n{number}") is not None:
                break
    for node in second, *cluster.workers:
        node.start(wait=False)
    comes_true(lambda: all(node.is_healthy() for node in cluster.nodes), 10)
    assert answer(cluster, SCHEMA, coordinator=1) != [(0,)], "the schema is gone"


def test_a_coordinator_with_an_old_disk_does_not_serve_a_catalog_that_went_back(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=2)
    first = cluster.coordinators[0]
    first.kill()
    first.copy_disk(tmp_path / "first")
    first.start()
    put_back_two_members(cluster, tmp_path)
    first.restore_disk(tmp_path / "first")
    for node in *cluster.catalogs, first:
        node.start(wait=False)
    assert not comes_true(lambda: answer(cluster, SCHEMA) == [(0,)], 15), "the schema is gone"


def test_a_wiped_coordinator_serves_on_the_word_of_the_workers(start_cluster):
    cluster = start_cluster(workers=1, coordinators=2)
    (first, second), worker = cluster.coordinators, cluster.workers[0]
    cluster.sql("CREATE SCHEMA s")
    for node in first, worker:
        node.kill()
    first.wipe()
    first.start(wait=False)
    assert not comes_true(lambda: isinstance(answer(cluster, SCHEMA), list), 5), "another coordinator's word counts"
    second.kill()
    worker.start(wait=False)
    assert first_rows(cluster, SCHEMA) == [(1,)]


@pytest.mark.parametrize("coordinators", ["run on", "lose their disks"])
def test_nothing_is_lost_though_the_member_that_is_left_has_missed_an_override(start_cluster, coordinators):
    cluster = start_cluster(workers=1, coordinators=2)
    vouched, other, left = cluster.catalogs
    left.wait_healthy()
    for member in left, vouched:
        member.kill()
    berth(*vouched.argv[1:], "--vouch", "present")
    vouched.start()
    wait_until(lambda: answer(cluster, "CREATE TABLE IF NOT EXISTS t AS SELECT 1 AS x") is None, "a commit")
    lost = [vouched, other, *(cluster.coordinators if coordinators != "run on" else [])]
    for node in lost:
        node.kill()
        node.wipe()
    berth(*vouched.argv[1:], "--vouch", "present")
    for node in left, *lost:
        node.start(wait=False)
    assert first_rows(cluster, "SELECT x FROM t") == [(1,)]


def test_keepers_get_commits_right_after_a_stall_of_etcd(start_cluster):
    cluster = start_cluster(workers=1, coordinators=2)
    stalled = cluster.catalogs[:2]

    def kept():
        return [file.read_bytes() for file in sorted(cluster.workers[0].data_dir.glob("kept-log-*"))]

    for number in range(2):
        cluster.sql(f"CREATE SCHEMA s{number}")
        for member in stalled:
            member.pause()
        try:
            time.sleep(3.5)
        finally:
            for member in stalled:
                member.resume()
        wait_until(lambda: answer(cluster, "SELECT count(*) FROM pg_namespace") != "58000", "a quorum")
        time.sleep(1)
        before = kept()
        wait_until(lambda: answer(cluster, f"CREATE SCHEMA IF NOT EXISTS later{number}") is None, "a commit")
        assert kept() != before


@pytest.mark.parametrize("leader", ["runs on", "restarts"])
def test_the_only_replica_outlives_a_learner_that_loses_its_disk_before_its_promotion(start_cluster, leader):
    cluster = start_cluster(workers=3)
    source, learner, slow = cluster.workers
    # So that the learner has no bucket but those that move to it.
    for worker in learner, slow:
        cluster.sql(f"DRAIN WORKER '{worker.name}'")
    removed = "SELECT count(*) FROM system.workers WHERE state = 'removed'"
    wait_until(lambda: cluster.sql(removed) == [(2,)], "the others to leave")
    cluster.sql("CREATE TABLE t WITH (buckets = 12, replicas = 1) AS SELECT x FROM generate_series(1, 1000) AS s(x)")
    for worker in learner, slow:
        worker.kill()
        worker.wipe()
    learner.start(wait=False)
    slow.start()
    # Moves are planned two or three seconds after a join. Their promotion waits until this one has been silent for two.
    time.sleep(1.8)
    slow.pause()
    try:
        wait_until(lambda: learner.is_healthy() and learner.metric("berth_links"), "the learner to catch up")
        time.sleep(0.1)
        learner.kill()
        time.sleep(0.3)
        # On a busy host it may be the voter already, and then only has less to go wrong with.
        if "moved buckets" not in cluster.coordinators[0].log.read_text():
            learner.wipe()
        # Long enough for the promotion, and for the watermark to pass it.
        time.sleep(12)
    finally:
        slow.resume()
    if leader == "restarts":
        cluster.coordinators[0].restart()
        time.sleep(12)
    learner.start()
    wait_until(lambda: answer(cluster, "SELECT count(DISTINCT x) FROM t") == [(1000,)], "the rows", 30)


def test_a_second_worker_of_one_name_waits_until_the_first_is_gone(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    first, log = cluster.workers[0], tmp_path / "second.log"
    cluster.sql("CREATE TABLE t AS SELECT 1 AS x")
    addresses = "SELECT address FROM system.workers"
    before = cluster.sql(addresses)
    log.touch()
    flags = ["--data-dir", tmp_path / "second", "--node-port", 0, "--http-port", 0, "--log-file", log]
    with by_hand(*first.argv[1:], *flags):
        wait_until(lambda: "another worker named" in log.read_text() or cluster.sql(addresses) != before, "a verdict")
        assert cluster.sql(addresses) == before
        assert cluster.sql("SELECT x FROM t") == [(1,)]
        first.kill()
        wait_until(lambda: cluster.sql(addresses) != before, "the second to join")


def namesake(worker, folder, *flags):
    port = free_port()
    flags = ["--data-dir", folder / "second", "--http-port", port, "--log-file", folder / "second.log", *flags]
    argv = [*worker.argv, "--node-port", *map(str, [free_port(), *flags])]
    return dataclasses.replace(worker, argv=argv, http=f"http://{worker.host}:{port}", log=folder / "second.log")


def test_a_second_worker_is_refused_even_if_it_gives_the_address_of_the_first(start_cluster, tmp_path):
    first = start_cluster(workers=1).workers[0]
    second = namesake(first, tmp_path, "--advertise", node_address(first))
    second.start(wait=False)
    try:
        wait_until(lambda: "another worker named" in second.log.read_text() or second.is_healthy(), "a verdict")
        assert not second.is_healthy()
    finally:
        second.kill()


def test_a_replaced_worker_that_wakes_does_not_take_its_name_back_during_a_restart(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    first, second = cluster.workers[0], namesake(cluster.workers[0], tmp_path)
    try:
        first.pause()
        second.start()
        first.resume()
        cluster.sql("CREATE TABLE t AS SELECT 1 AS x")
        second.stop()
        time.sleep(3)
        second.start(wait=False)
        wait_until(lambda: answer(cluster, "SELECT x FROM t") == [(1,)], "its row", 20)
    finally:
        first.resume()
        second.kill()
