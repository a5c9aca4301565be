"""Rolling upgrades to this build: from a copy of it under another name, and from the last two releases."""

import contextlib
import time
from decimal import Decimal
from unittest import mock

import psycopg
import pytest

import check
import cluster as clusters
import releases
import run
import upgrade
from cluster import BERTH, ask, build_of, fill, total, wait_until
from keepers import keepers_of


@pytest.fixture(scope="module")
def renamed(tmp_path_factory):
    own, path = build_of(BERTH).encode(), tmp_path_factory.mktemp("renamed") / "berth"
    path.write_bytes(BERTH.read_bytes().replace(own, own[:-5] + b"other"))
    path.chmod(0o755)
    assert build_of(path) != build_of(BERTH)
    yield path
    path.unlink()


@pytest.mark.root
@pytest.mark.parametrize("old", ["renamed", "V0_2_1", "V0_3_0"])
def test_an_upgrade_and_its_rollback_fail_no_statement(tmp_path, old, request):
    options = run.Options(workers=6, coordinators=2, buckets=48, clients=8, writers=3, abandon="")
    binary = request.getfixturevalue(old) if old == "renamed" else getattr(releases, old)
    upgrade.record(tmp_path / "run", options, binary, pause_s=1)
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


def test_an_upgraded_coordinator_that_is_ready_stays_so(start_cluster, renamed):
    cluster = start_cluster(workers=6, coordinators=2)
    fill(cluster)
    wait_until(lambda: len(keepers_of(cluster)) == 5, "five keepers")
    # A coordinator starts without the log's last change. That is this worker's new build, since no repair follows it.
    (last,) = (worker for worker in cluster.workers if worker not in keepers_of(cluster))
    same_zone, new = cluster.workers[cluster.workers.index(last) - 3], cluster.coordinators[1]
    slow, *late = (worker for worker in cluster.workers if worker not in (last, same_zone))
    try:
        for worker in same_zone, last:
            upgrade.replace(cluster, worker, renamed)
        new.kill()
        # Its first look at the builds then begins before the keepers confirm its catalog, and ends well after.
        for worker in slow, *late:
            worker.pause()
        new.argv[0] = str(renamed)
        new.start(wait=False)
        wait_until(lambda: new.log.read_text().count('"serving"') == 2, "the coordinator to listen")
        for worker in late:
            worker.resume()
        new.wait_healthy()
        end = time.monotonic() + 5
        while time.monotonic() < end:
            new.connect().close()
    finally:
        for worker in slow, *late:
            worker.resume()
        for node in new, same_zone, last:
            node.kill()


@pytest.fixture
def earlier(tmp_path):
    """A cluster of the release before, and what upgrades a worker and its second coordinator."""
    with contextlib.ExitStack() as stack:
        with mock.patch.object(clusters, "BERTH", releases.V0_2_1):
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
    """Connections to a coordinator of the release before and to one of this build."""
    cluster, upgrade_half = earlier
    upgrade_half()
    with cluster.connect(0) as old, cluster.connect(1) as new:
        yield cluster, old, new


def test_an_upgrade_that_was_never_finished_is_no_obstacle_to_the_next(earlier):
    cluster, _ = earlier
    nodes = [node for step in upgrade.steps(cluster) for node in step]
    try:
        for k, (binary, order) in enumerate([(releases.V0_3_0, 1), (BERTH, 1), (releases.V0_3_0, -1), (BERTH, 1)], 2):
            for node in nodes[::order]:
                upgrade.replace(cluster, node, binary)
            cluster.sql(f"INSERT INTO t VALUES ({k}, 1)")
            assert cluster.coordinators[0].metric("berth_feature_version") == 7
        cluster.sql("FINISH UPGRADE")
        assert cluster.coordinators[0].metric("berth_feature_version") == 9
        assert [cluster.sql("SELECT sum(k) FROM t", coordinator=at) for at in (0, 1)] == [[(15,)]] * 2
    finally:
        for node in nodes:
            node.kill()


def test_keepers_bring_back_the_catalog_though_etcd_has_lost_the_end_of_the_upgrade(earlier):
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
    for node in lost + cluster.coordinators:
        node.kill()
        node.wipe()
    clusters.berth(*lost[0].argv[1:], "--vouch", "present")
    for node in cluster.catalogs + cluster.coordinators:
        node.start(wait=False)
    wait_until(lambda: answer("SELECT x FROM u") == [(2,)], "the row")


def test_an_upgraded_coordinator_serves_after_a_wiped_member_though_the_workers_keep_to_the_other(earlier):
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


@pytest.mark.parametrize("migration", MIGRATIONS, ids=["swap", "retype"])
@pytest.mark.parametrize("writer", [0, 1], ids=["old", "new"])
def test_no_migration_strands_the_open_rows_of_the_other_build(half_upgraded, migration, writer):
    _, *both = half_upgraded
    both[writer].execute("BEGIN; INSERT INTO t VALUES (2, 2)")
    both[1 - writer].execute(migration)
    assert ask(both[writer], "COMMIT") == "40001"
    both[writer].execute("INSERT INTO t VALUES (2, 2)")
    assert [ask(db, "SELECT k, v FROM t ORDER BY k") for db in both] == [[(1, 1), (2, 2)]] * 2


@pytest.mark.parametrize("writer", [0, 1], ids=["old", "new"])
def test_a_migration_loses_nothing_that_the_other_build_commits_meanwhile(half_upgraded, writer):
    _, *both = half_upgraded
    migrator = both[1 - writer]
    migrator.execute("CREATE TABLE u (k INT, v INT)")
    migrator.execute("BEGIN; INSERT INTO u SELECT * FROM t")
    both[writer].execute("INSERT INTO t VALUES (2, 2)")
    assert ask(migrator, "DROP TABLE t; ALTER TABLE u RENAME TO t; COMMIT") == "40001"
    assert ask(both[writer], "SELECT count(*) FROM t") == [(2,)]


def test_the_release_before_reads_the_views_and_defaults_that_this_build_made(half_upgraded):
    _, old, new = half_upgraded
    new.execute("SET TIME ZONE 'Asia/Tokyo'")
    new.execute("CREATE TABLE calls (code CHAR(4) DEFAULT 'OSL', fee NUMERIC(6,2) DEFAULT 1.5, n INT, at TIMESTAMPTZ)")
    new.execute("ALTER TABLE calls ALTER at SET DEFAULT '2024-01-01 09:00'; INSERT INTO calls (n) VALUES (1)")
    old.execute("INSERT INTO calls (n) VALUES (2)")
    totals = "SELECT code, sum(fee * n), count(*) FROM calls WHERE code LIKE 'O%' AND n IN (1, 2) {} GROUP BY 1"
    new.execute("CREATE VIEW written AS " + totals.format(""))
    new.execute("CREATE VIEW printed AS " + totals.format("AND code = 'OSL' AND at = '2024-01-01 09:00'"))
    new.execute("CREATE MATERIALIZED VIEW kept AS " + totals.format("AND at = '2024-01-01 09:00'"))
    found = [ask(db, f"TABLE {view}") for view in ["written", "printed", "kept"] for db in (old, new)]
    assert found == [[("OSL ", Decimal("4.5"), 2)]] * 6


def test_the_release_before_reads_and_changes_the_numerics_that_this_build_wrote(half_upgraded):
    _, old, new = half_upgraded
    new.execute("CREATE TABLE quotes (x NUMERIC, prices NUMERIC[]); INSERT INTO quotes VALUES (1e22, '{1.5,NULL}')")
    new.execute("INSERT INTO quotes SELECT 2.50, ARRAY[0.25]")
    expected = [(Decimal("2.5"), [Decimal("0.25")]), (10**22, [Decimal("1.5"), None])]
    assert [ask(db, "SELECT * FROM quotes ORDER BY x") for db in (old, new)] == [expected] * 2
    assert [ask(db, "SELECT prices::text FROM quotes WHERE x < 3") for db in (old, new)] == [[("{0.25}",)]] * 2
    assert ask(old, "BEGIN; DELETE FROM quotes; COMMIT") is None
    assert ask(new, "SELECT count(*) FROM quotes") == [(0,)]


def test_the_release_before_reads_the_rarest_numerics_in_an_array_that_this_build_wrote(half_upgraded):
    _, old, new = half_upgraded
    values = ["1e38", "1e-39", "NaN", "-Infinity"]
    new.execute("CREATE TABLE rates (k INT, many NUMERIC[])")
    for k, value in enumerate(values):
        new.execute(f"INSERT INTO rates SELECT {k}, ARRAY['{value}'::numeric, 2.50]")
    texts = [f"{Decimal(value):f}" for value in values]
    query = "SELECT many::text, many[1]::text FROM rates ORDER BY k"
    assert ask(old, query) == ask(new, query) == [(f"{{{text},2.50}}", text) for text in texts]
    for k, value in enumerate(values):
        assert ask(old, f"SELECT k FROM rates WHERE '{value}'::numeric = ANY (many)") == [(k,)]


#: A statement, a query, and what the query then gives.
FEATURES = [
    (
        "CREATE TABLE a (x NUMERIC, y NUMERIC(50, 2)); INSERT INTO a VALUES (1e-39, 1), ('NaN', 2.5)",
        "SELECT (x * 1e39)::float8::text, y::text FROM a ORDER BY 1",
        [("1", "1.00"), ("NaN", "2.50")],
    ),
    (
        "CREATE TABLE b AS SELECT '1:00:00.55'::time(1) AS at, 2.50 AS x; INSERT INTO b VALUES ('2:00:00.55', 1.10)",
        "SELECT at::text, x::text FROM b ORDER BY 1",
        [("01:00:00.6", "2.50"), ("02:00:00.6", "1.10")],
    ),
    (
        "CREATE TABLE c AS SELECT 1 AS id, generate_series(0, 1) AS since; "
        "CREATE VIEW nearest AS SELECT since FROM t ASOF JOIN c ON k = id AND v >= since",
        "TABLE nearest",
        [(1,)],
    ),
    ("CREATE VIEW d AS SELECT k FROM t WHERE k = ANY ((SELECT 1) UNION (SELECT 2))", "TABLE d", [(1,)]),
    ("CREATE RESOURCE GROUP batch", "SELECT count(*) FROM system.resource_groups WHERE name = 'batch'", [(1,)]),
    ("CREATE ROLE ann BYPASSRLS; ALTER ROLE ann SET timezone = 'UTC'", "SELECT name FROM system.roles", [("ann",)]),
    ("ALTER TABLE t SET (buckets = 5)", "TABLE t", [(1, 1)]),
    *((migration, "TABLE t", [(1, 1)]) for migration in MIGRATIONS),
]


def test_the_features_of_the_release_before_work_during_an_upgrade_and_it_reads_what_they_store(half_upgraded):
    _, old, new = half_upgraded
    for statement, query, rows in FEATURES:
        new.execute(statement)
        assert ask(old, query) == ask(new, query) == rows, statement


def test_a_paused_coordinator_of_the_release_before_commits_nothing_after_the_upgrade(earlier):
    cluster, upgrade_half = earlier
    with cluster.connect(0) as old:
        old.execute("BEGIN; INSERT INTO t VALUES (2, 2)")
        cluster.coordinators[0].pause()
        try:
            # Until its session has expired.
            time.sleep(20)
            with mock.patch.object(clusters.Cluster, "coordinators", cluster.coordinators[1:] * 2):
                upgrade_half(cluster.workers)
            cluster.sql("FINISH UPGRADE", coordinator=1)
            cluster.sql(SWAP, coordinator=1)
        finally:
            cluster.coordinators[0].resume()
        assert ask(old, "COMMIT") == "58000"
    assert cluster.sql("SELECT count(*) FROM t", coordinator=1) == [(1,)]


def test_no_migration_strands_the_open_rows_of_a_paused_coordinator_before_the_upgrade_is_finished(earlier):
    cluster, upgrade_half = earlier
    with cluster.connect(0) as old:
        old.execute("BEGIN; INSERT INTO t VALUES (2, 2)")
        cluster.coordinators[0].pause()
        try:
            # Until its session has expired.
            time.sleep(20)
            with mock.patch.object(clusters.Cluster, "coordinators", cluster.coordinators[1:] * 2):
                upgrade_half()
            cluster.sql(SWAP, coordinator=1)
        finally:
            cluster.coordinators[0].resume()
        assert ask(old, "COMMIT") == "40001"
    assert cluster.sql("SELECT count(*) FROM t", coordinator=1) == [(1,)]
