"""A cluster below feature version 7 upgrades by a stop. What cannot is refused, and loses nothing."""

import contextlib
from unittest import mock

import pytest

import releases
from archives import each_archive, unpack
from cluster import BERTH, Cluster, ask, wait_until
from keepers import answer, cut_power, finish_upgrade, first_rows, freeze, start
from kinds import answers
from test_snapshots import as_of, take_automatic


@pytest.fixture
def on_the_last_release(tmp_path):
    """Starts an archive's cluster on 0.2.1, which leaves its feature version as it is."""
    with contextlib.ExitStack() as stack:

        def started(archive, coordinators=1):
            recorded = unpack(archive, tmp_path)
            with mock.patch("cluster.BERTH", releases.V0_2_1):
                return stack.enter_context(Cluster(tmp_path, workers=3, coordinators=coordinators)), recorded

        yield started


def switch(nodes, binary):
    for node in nodes:
        node.stop()
        node.argv[0] = str(binary)
    start(nodes)


def feature_version(cluster):
    return cluster.coordinators[0].metric("berth_feature_version")


@each_archive("folders/[5c]*-kinds-*")
def test_the_earlier_release_is_shut_out_before_the_first_statement(archive, tmp_path):
    unpack(archive, tmp_path)
    with Cluster(tmp_path, workers=3) as cluster:
        # 0.1.0 and 0.2.0 refuse a cluster whose version they do not know.
        assert feature_version(cluster) == 7
        cluster.sql("INSERT INTO ports VALUES ('ORK', 'Cork')")
        cluster.sql("FINISH UPGRADE")
        assert feature_version(cluster) == 9
        cut_power(cluster.nodes)
        start(cluster.nodes)
        assert first_rows(cluster, "SELECT count(*) FROM ports") == [(4,)]


@each_archive("folders/c10d57bf-kinds-*")
def test_a_rolling_upgrade_is_refused_until_the_one_before_is_finished(archive, on_the_last_release):
    cluster, recorded = on_the_last_release(archive)
    assert feature_version(cluster) == 6
    switch([cluster.workers[0], *cluster.coordinators], BERTH)
    wait_until(lambda: "stop all coordinators and workers" in cluster.coordinators[0].log.read_text(), "the refusal")
    assert not cluster.coordinators[0].is_healthy()

    switch([cluster.workers[0], *cluster.coordinators], releases.V0_2_1)
    wait_until(lambda: answer(cluster, "CREATE TABLE IF NOT EXISTS later AS SELECT 1") is None, "a commit")
    assert feature_version(cluster) == 6

    switch(cluster.nodes, BERTH)
    assert first_rows(cluster, "TABLE later") == [(1,)]
    assert (feature_version(cluster), answers(cluster)) == (7, recorded)


@each_archive("folders/c10d57bf-kinds-etcd")
@pytest.mark.parametrize(("version", "refusal"), [(7, "40001"), (9, "58000")])
def test_a_coordinator_that_was_only_paused_commits_nothing(archive, on_the_last_release, version, refusal):
    """0.2.1 knows version 7, so there it finds its table replaced. Version 9 shuts it out, as 7 does older releases."""
    cluster, _ = on_the_last_release(archive, coordinators=2)
    paused, other = cluster.coordinators
    cluster.sql("CREATE TABLE t AS SELECT 1 AS k")
    assert feature_version(cluster) == 6
    with paused.connect() as old:
        old.execute("BEGIN; INSERT INTO t VALUES (2)")
        freeze(paused)
        try:
            for node in other, *cluster.workers:
                node.kill()
            switch([other, *cluster.workers], BERTH)
            assert first_rows(cluster, "TABLE t", coordinator=1) == [(1,)]
            if version == 9:
                finish_upgrade(cluster, coordinator=1)
            assert other.metric("berth_feature_version") == version
            swap = "CREATE TABLE u AS TABLE t; ALTER TABLE t RENAME TO earlier; ALTER TABLE u RENAME TO t"
            cluster.sql(swap, coordinator=1)
        finally:
            paused.resume()
        assert ask(old, "COMMIT") == refusal
    assert cluster.sql("TABLE t UNION ALL TABLE earlier", coordinator=1) == [(1,), (1,)]


@each_archive("folders/5c98419e-halfway-*")
def test_a_cluster_that_is_halfway_up_is_told_how_to_finish_and_loses_nothing(archive, tmp_path):
    unpack(archive, tmp_path)
    cluster = Cluster(tmp_path, workers=3)
    with contextlib.ExitStack() as stack:
        stack.push(cluster)
        with pytest.raises(AssertionError, match="run 0.2.1 on every node, run FINISH UPGRADE"):
            cluster.up(*cluster.flags)
        cluster.down()

        with mock.patch("cluster.BERTH", releases.V0_2_1):
            cluster.up(*cluster.flags)
        assert cluster.sql("SELECT k FROM t ORDER BY k") == [(1,), (2,)]
        assert feature_version(cluster) == 5
        wait_until(lambda: answer(cluster, "FINISH UPGRADE") is None, "the upgrade")
        switch(cluster.nodes, BERTH)
        assert first_rows(cluster, "SELECT k FROM t ORDER BY k") == [(1,), (2,)]


@pytest.mark.parametrize("meanwhile", ["SELECT 1", "FINISH UPGRADE"])
def test_what_a_vacuum_spared_before_the_upgrade_goes_with_its_named_snapshot(on_the_last_release, meanwhile):
    cluster, _ = on_the_last_release("folders/c10d57bf-kinds-embedded.tar.xz")
    with cluster.connect() as db:
        for table in "t", "unvacuumed", "truncated":
            db.execute(f"CREATE TABLE {table} AS SELECT 1 AS id")
        db.execute("VACUUM unvacuumed")
        automatic = take_automatic(db)
        db.execute("CREATE SNAPSHOT named")
        db.execute("DELETE FROM t; DELETE FROM unvacuumed; TRUNCATE truncated")
        db.execute("VACUUM t, truncated")
    assert feature_version(cluster) == 6

    switch(cluster.nodes, BERTH)
    for node in cluster.nodes:
        node.wait_healthy()
    with cluster.connect() as db:
        db.execute(meanwhile)
        assert [as_of(db, "named", f"TABLE {table}") for table in ("t", "truncated")] == [[(1,)]] * 2
        db.execute("DROP SNAPSHOT named")
        assert [as_of(db, automatic, f"TABLE {table}") for table in ("t", "truncated")] == ["72000"] * 2
        assert as_of(db, automatic, "TABLE unvacuumed") == [(1,)]
