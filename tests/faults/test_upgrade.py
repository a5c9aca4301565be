"""Rolling upgrades between this build and a copy of it under another name.

To the nodes these are two builds. `scripts/faults upgrade` takes one that really differs."""

import contextlib
import os
import subprocess
import time
from datetime import datetime
from pathlib import Path
from unittest import mock

import psycopg
import pytest

import check
import cluster as clusters
import run
import upgrade
from cluster import BERTH, ask, build_of, fill, total, wait_until
from known_bugs import expect, known_bug


@pytest.fixture(scope="module")
def renamed(tmp_path_factory):
    own, path = build_of(BERTH).encode(), tmp_path_factory.mktemp("renamed") / "berth"
    path.write_bytes(BERTH.read_bytes().replace(own, own[:-5] + b"other"))
    path.chmod(0o755)
    assert build_of(path) != build_of(BERTH)
    yield path
    path.unlink()


@pytest.mark.root
def test_an_upgrade_and_its_rollback_fail_no_statement(tmp_path, renamed):
    options = run.Options(workers=6, coordinators=2, buckets=48, clients=8, writers=3, abandon="")
    upgrade.record(tmp_path / "run", options, renamed, pause_s=1)
    record = check.Record.read(tmp_path / "run")
    print(*check.summary(record), sep="\n")
    assert not {promise: lines[:3] for promise, lines in upgrade.breaches(record).items()}


def test_a_coordinator_that_is_upgraded_before_its_workers_sends_clients_to_another(start_cluster, renamed):
    cluster = start_cluster(workers=3, coordinators=2)
    expected, new = fill(cluster), cluster.coordinators[1]
    new.stop()
    new.argv[0] = str(renamed)
    new.start(wait=False)
    try:
        wait_until(lambda: "stands_aside" in new.log.read_text(), "the coordinator to stand aside")
        assert not new.is_healthy()
        with pytest.raises(psycopg.OperationalError, match="connect to another"):
            new.connect()

        cluster.workers[0].stop()
        cluster.workers[0].wipe()
        cluster.workers[0].argv[0] = str(renamed)
        cluster.workers[0].start()
        new.wait_healthy()
        states = "SELECT state FROM system.workers ORDER BY name"
        wait_until(lambda: cluster.sql(states, coordinator=1) == [("up",), ("other build",), ("other build",)], "w0")
        assert total(cluster, 0) == total(cluster, 1) == expected
        assert cluster.workers[0].metric("berth_pulled_bytes_total") > 0
    finally:
        new.kill()
        cluster.workers[0].kill()


def test_a_coordinator_whose_builds_worker_has_died_sends_clients_to_another(start_cluster, renamed, uncached):
    cluster = start_cluster(workers=3, coordinators=2)
    expected, worker, new = fill(cluster), cluster.workers[0], cluster.coordinators[1]
    try:
        for node in worker, new:
            upgrade.replace(cluster, node, renamed)
        assert total(cluster, 0) == total(cluster, 1) == expected
        worker.kill()
        assert total(cluster, 0) == expected
        wait_until(lambda: not new.is_healthy(), "the coordinator to stand aside", 15)
        worker.start()
        new.wait_healthy()
        assert total(cluster, 1) == expected
    finally:
        new.kill()
        worker.kill()


@pytest.fixture
def earlier(tmp_path):
    """A cluster of fcc8f3c, whose binary `BERTH_FCC8F3C` names, and what upgrades a worker and its second coordinator."""
    if "BERTH_FCC8F3C" not in os.environ:
        pytest.skip("it needs a build of fcc8f3c")
    with contextlib.ExitStack() as stack:
        with mock.patch.object(clusters, "BERTH", Path(os.environ["BERTH_FCC8F3C"])):
            cluster = stack.enter_context(clusters.Cluster(tmp_path, workers=3, coordinators=2))
        cluster.sql("CREATE TABLE t AS SELECT 1 AS k, 1 AS v")

        def upgrade_half(workers=None):
            first, *others = workers or cluster.workers[:1]
            for node in first, cluster.coordinators[1], *others:
                upgrade.replace(cluster, node, BERTH)
                stack.callback(node.kill)

        yield cluster, upgrade_half


@pytest.fixture
def half_upgraded(earlier):
    """Connections to a coordinator of fcc8f3c and to one of this build."""
    cluster, upgrade_half = earlier
    upgrade_half()
    with cluster.connect(0) as old, cluster.connect(1) as new:
        yield cluster, old, new


def test_workers_bring_back_their_spares_though_etcd_has_lost_the_end_of_the_upgrade(earlier):
    cluster, _ = earlier
    *lost, left = cluster.catalogs
    for node in cluster.catalogs + cluster.workers + cluster.coordinators:
        node.stop()
        node.argv = [str(BERTH), *node.argv[1:]]
        node.start()

    def answer(sql):
        with contextlib.suppress(psycopg.OperationalError), cluster.connect() as db:
            return ask(db, sql) or "done"

    left.wait_healthy()
    left.kill()
    wait_until(lambda: answer("CREATE TABLE IF NOT EXISTS u AS SELECT 2 AS x") == "done", "a commit")
    wait_until(lambda: answer("FINISH UPGRADE") == "done", "the upgrade")
    wait_until(lambda: all((it.data_dir / "spare-catalog").exists() for it in cluster.workers), "the spares")
    for node in lost + cluster.coordinators:
        node.kill()
        node.wipe()
    clusters.berth(*lost[0].argv[1:], "--vouch", "present")
    for node in cluster.catalogs + cluster.coordinators:
        node.start(wait=False)
    wait_until(lambda: answer("SELECT x FROM u") == [(2,)], "the row")


def test_a_doubt_is_cleared_though_the_workers_keep_to_a_coordinator_that_knows_of_none(earlier):
    cluster, _ = earlier
    upgraded = cluster.coordinators[1]
    for node in upgraded, cluster.workers[0], *cluster.catalogs:
        node.kill()
        node.argv = [str(BERTH), *node.argv[1:]]
    cluster.catalogs[0].wipe()
    for member in cluster.catalogs:
        member.start(wait=False)
    for worker in cluster.workers:
        worker.restart()
    upgraded.start()
    wait_until(lambda: upgrade.attempt(cluster.sql, "SELECT k FROM t", coordinator=1) == [(1,)], "the row")


SWAP = "CREATE TABLE u AS TABLE t; ALTER TABLE t RENAME TO earlier; ALTER TABLE u RENAME TO t"
MIGRATIONS = [SWAP, "ALTER TABLE t ADD w BIGINT; UPDATE t SET w = v; ALTER TABLE t DROP v; ALTER TABLE t RENAME w TO v"]


def test_no_migration_strands_the_open_rows_of_a_coordinator_without_premises(half_upgraded):
    cluster, old, new = half_upgraded
    old.execute("BEGIN; INSERT INTO t VALUES (2, 2)")
    assert [ask(new, migration) for migration in MIGRATIONS] == ["58000"] * 2
    cluster.coordinators[0].pause()
    try:
        # Until its session has expired.
        time.sleep(20)
        assert ask(new, SWAP) == "58000"
    finally:
        cluster.coordinators[0].resume()
    old.execute("COMMIT")
    upgrade.replace(cluster, cluster.coordinators[0], BERTH)
    try:
        for worker in cluster.workers[1:]:
            upgrade.replace(cluster, worker, BERTH)
        new.execute("FINISH UPGRADE")
        assert [ask(new, migration) for migration in MIGRATIONS] == [None] * 2
        assert ask(new, "SELECT k, v FROM t ORDER BY k") == [(1, 1), (2, 2)]
    finally:
        for node in cluster.coordinators[0], *cluster.workers:
            node.kill()


@known_bug("t1: a migration that a coordinator of fcc8f3c runs loses the rows that are committed meanwhile")
def test_a_migration_through_a_coordinator_without_premises_loses_nothing(half_upgraded):
    _, old, new = half_upgraded
    old.execute("CREATE TABLE u (k INT, v INT)")
    old.execute("BEGIN; INSERT INTO u SELECT * FROM t")
    new.execute("INSERT INTO t VALUES (2, 2)")
    outcome = ask(old, "DROP TABLE t; ALTER TABLE u RENAME TO t; COMMIT")
    expect(outcome == "40001" or ask(new, "SELECT count(*) FROM t") == [(2,)])


@known_bug("date_bin of a date in a view of fcc8f3c now bins instants, and so shifts with daylight saving")
def test_an_earlier_view_bins_dates_as_it_did(half_upgraded):
    _, old, new = half_upgraded
    old.execute("CREATE VIEW weeks AS SELECT date_bin('7 days', DATE '2024-07-09' + k::int, '2024-01-01') FROM t")
    for db in old, new:
        db.execute("SET TIME ZONE 'Europe/Oslo'")
    assert ask(old, "TABLE weeks") == [(datetime(2024, 7, 8),)]
    expect((found := ask(new, "TABLE weeks")) == [(datetime(2024, 7, 8),)], found)


@known_bug("a VARCHAR without a length that an earlier build made is a TEXT beside a CHAR")
def test_an_earlier_varchar_equals_a_char(half_upgraded):
    _, old, new = half_upgraded
    old.execute("CREATE TABLE ports (name VARCHAR); INSERT INTO ports VALUES ('OSL ')")
    expect((found := ask(new, "SELECT name = 'OSL'::char(5) FROM ports")) == [(True,)], found)


@known_bug("until FINISH UPGRADE, a new plain NUMERIC is a decimal with 19 digits before its point")
def test_a_new_numeric_takes_a_large_number_during_an_upgrade(half_upgraded):
    _, _, new = half_upgraded
    new.execute("CREATE TABLE large (x NUMERIC)")
    expect((refusal := ask(new, "INSERT INTO large VALUES (1e22)")) is None, refusal)


@pytest.mark.parametrize("is_finished", [False, True])
def test_no_migration_strands_the_open_rows_of_a_coordinator_that_no_later_build_has_seen(earlier, is_finished):
    cluster, upgrade_half = earlier
    with cluster.connect(0) as old:
        old.execute("BEGIN; INSERT INTO t VALUES (2, 2)")
        cluster.coordinators[0].pause()
        try:
            # Until its session has expired.
            time.sleep(20)
            with mock.patch.object(clusters.Cluster, "coordinators", cluster.coordinators[1:] * 2):
                upgrade_half(cluster.workers if is_finished else None)
            with cluster.connect(1) as new:
                if is_finished:
                    new.execute("FINISH UPGRADE")
                assert ask(new, SWAP) == (None if is_finished else "58000")
        finally:
            cluster.coordinators[0].resume()
        assert ask(old, "COMMIT") == ("58000" if is_finished else None)
    assert cluster.sql("SELECT count(*) FROM t", coordinator=1) == [(1 if is_finished else 2,)]


def test_a_table_and_an_index_of_one_name_are_dumped_and_restored(earlier, start_cluster, tmp_path_factory):
    (cluster, upgrade_half), folder = earlier, tmp_path_factory.mktemp("saved")
    cluster.sql("CREATE INDEX twin ON t (v); CREATE TABLE twin AS SELECT 2 AS n")
    cluster.sql(f"BACKUP TO '{folder}/backup'")
    upgrade_half()
    subprocess.run(["pg_dump", cluster.coordinators[1].url, "--file", folder / "dump.sql"], check=True, timeout=60)
    target = start_cluster(workers=1)
    for source in ["--file", folder / "dump.sql"], ["--command", f"RESTORE FROM '{folder}/backup'"]:
        subprocess.run(["psql", target.url, "--set=ON_ERROR_STOP=1", *source], check=True, timeout=60)
        assert target.sql("SELECT v, n FROM t, twin") == [(1, 2)]
        [(index,)] = target.sql("SELECT indexname FROM pg_indexes")
        assert index != "twin"
        target.sql("DROP TABLE t, twin")


def test_the_earlier_build_changes_the_numeric_arrays_that_this_one_wrote(half_upgraded):
    _, old, new = half_upgraded
    new.execute("CREATE TABLE quotes (id INT, prices NUMERIC[]); INSERT INTO quotes VALUES (1, '{1.5,NULL}')")
    new.execute("INSERT INTO quotes SELECT 2, ARRAY[0.25]")
    assert ask(new, "SELECT prices::text FROM quotes WHERE id = 2") == [("{0.2500000000}",)]
    assert ask(old, "BEGIN; DELETE FROM quotes; COMMIT") is None
    assert ask(new, "SELECT count(*) FROM quotes") == [(0,)]
