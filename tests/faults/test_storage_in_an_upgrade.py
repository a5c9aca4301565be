"""What 0.2.0 has merged reads right, and its named snapshots are kept, even before FINISH UPGRADE."""

import pytest

import releases
from cluster import BERTH
from keepers import first_rows, start
from known_bugs import expect, known_bug
from test_equal_rows import COUNT, change_and_merge
from test_snapshots import as_of, take_automatic


def switch(cluster, binary):
    for node in cluster.nodes:
        node.stop()
        node.argv[0] = str(binary)
    start(cluster.nodes)


@pytest.mark.without_history
def test_merged_tombstones_and_a_named_snapshot_outlast_an_upgrade_and_the_way_back(start_cluster, monkeypatch):
    monkeypatch.setattr("cluster.BERTH", releases.V0_2)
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
        # Until the seal is installed, 0.2.0 would misread the merged tombstones again.
        cluster.vacuum("t")
        assert [as_of(db, name, COUNT) for name in ("named", automatic)] == [right, "72000"]
        db.execute("INSERT INTO t (status, note) VALUES (7, '')")
    switch(cluster, releases.V0_2)
    assert first_rows(cluster, COUNT) == [(1, 7)]


@known_bug("before FINISH UPGRADE, nothing remembers a VACUUM that a named snapshot has put off")
@pytest.mark.without_history
def test_a_vacuum_reaches_automatic_snapshots_once_the_named_one_is_dropped(start_cluster, monkeypatch):
    monkeypatch.setattr("cluster.BERTH", releases.V0_2)
    cluster = start_cluster(workers=1)
    cluster.sql("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)")
    switch(cluster, BERTH)
    assert first_rows(cluster, "TABLE t") == [(1,)]
    with cluster.connect() as db:
        automatic = take_automatic(db)
        for statement in "CREATE SNAPSHOT named", "DELETE FROM t", "VACUUM t", "DROP SNAPSHOT named":
            db.execute(statement)
        expect(as_of(db, automatic, "TABLE t") == "72000")
