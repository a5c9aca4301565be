"""What the last release has merged reads right, and its named snapshots are kept, even before FINISH UPGRADE."""

import pytest

import releases
from cluster import BERTH
from keepers import first_rows, start
from test_equal_rows import COUNT, change_and_merge
from test_named_snapshots import notices_of
from test_snapshots import as_of, take_automatic


def switch(cluster, binary):
    for node in cluster.nodes:
        node.stop()
        node.argv[0] = str(binary)
    start(cluster.nodes)


@pytest.fixture
def upgrading(start_cluster, monkeypatch):
    monkeypatch.setattr("cluster.BERTH", releases.V0_2_1)
    cluster = start_cluster(workers=1)
    cluster.sql("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)")
    switch(cluster, BERTH)
    assert first_rows(cluster, "TABLE t") == [(1,)]
    return cluster


@pytest.mark.without_history
def test_merged_tombstones_and_a_named_snapshot_outlast_an_upgrade_and_the_way_back(start_cluster, monkeypatch):
    monkeypatch.setattr("cluster.BERTH", releases.V0_2_1)
    cluster = start_cluster(workers=1)
    right = change_and_merge(cluster, "DELETE FROM t")
    cluster.sql("CREATE SNAPSHOT named")
    switch(cluster, BERTH)
    assert first_rows(cluster, COUNT) == right
    with cluster.connect() as db:
        # Or the two snapshots would share one image.
        db.execute("INSERT INTO t (id) VALUES (0)")
        automatic = take_automatic(db)
        db.execute("DELETE FROM t")
        db.execute("VACUUM t")
        assert [as_of(db, name, COUNT) for name in ("named", automatic)] == [right, "72000"]
        db.execute("INSERT INTO t (status, note) VALUES (7, '')")
    switch(cluster, releases.V0_2_1)
    assert first_rows(cluster, COUNT) == [(1, 7)]


@pytest.mark.without_history
@pytest.mark.parametrize("merger", [releases.V0_2_1, BERTH], ids=["the release", "this build"])
def test_unsealed_equal_rows_stay_deleted_back_on_the_earlier_release(start_cluster, monkeypatch, uncached, merger):
    monkeypatch.setattr("cluster.BERTH", releases.V0_2_1)
    cluster = start_cluster(workers=1)
    switch(cluster, merger)
    first_rows(cluster, "SELECT 1")
    right = change_and_merge(cluster, "DELETE FROM t")
    for binary in BERTH, releases.V0_2_1:
        switch(cluster, binary)
        assert first_rows(cluster, COUNT) == right


@pytest.mark.without_history
@pytest.mark.parametrize("meanwhile", ["SELECT 1", "FINISH UPGRADE"])
def test_a_vacuum_reaches_automatic_snapshots_once_the_named_one_is_dropped(upgrading, meanwhile):
    with upgrading.connect() as db:
        db.execute("CREATE TABLE unvacuumed AS TABLE t; CREATE TABLE truncated AS TABLE t")
        db.execute("VACUUM unvacuumed")
        automatic = take_automatic(db)
        for statement in (
            "CREATE SNAPSHOT named",
            "DELETE FROM t; DELETE FROM unvacuumed; TRUNCATE truncated",
            "VACUUM t",
        ):
            db.execute(statement)
        assert [notice.split('"')[1] for notice in notices_of(db, "VACUUM truncated")] == ["named"]
        db.execute(meanwhile)
        db.execute("DROP SNAPSHOT named")
        assert as_of(db, automatic, "TABLE t") == "72000"
        assert as_of(db, automatic, "TABLE unvacuumed") == [(1,)]


@pytest.mark.without_history
def test_truncated_rows_go_with_the_named_snapshot_that_a_vacuum_spared(upgrading):
    with upgrading.connect() as db:
        automatic = take_automatic(db)
        for statement in "CREATE SNAPSHOT named", "TRUNCATE t", "VACUUM t", "DROP SNAPSHOT named":
            db.execute(statement)
        assert as_of(db, automatic, "TABLE t") == "72000"
