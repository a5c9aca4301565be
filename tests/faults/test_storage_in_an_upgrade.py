"""What 0.2.0 has merged reads right, and its named snapshots are kept, even before FINISH UPGRADE."""

import pytest

import releases
from cluster import BERTH
from keepers import first_rows, start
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
