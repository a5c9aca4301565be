"""Seals, deletes, dropped columns, labels, roles and views of fcc8f3c mean what they did. `features.py` made them."""

import json
import tarfile

import pytest

from archives import rows_of
from cluster import Cluster, ask
from features import FOLDERS, LONG, QUERIES, answers, feed


@pytest.fixture
def recorded(tmp_path):
    with tarfile.open(FOLDERS / "fcc8f3c.tar.xz") as files:
        files.extractall(tmp_path)
    return json.loads((tmp_path / "answers.json").read_text())


def check(cluster, recorded):
    with cluster.connect(user="ann", password="p") as ann:
        assert ask(ann, "SELECT count(*) FROM shop.first") == [(19,)]
        assert ask(ann, "SELECT count(*) FROM shop.sales") == "42501"
    assert answers(cluster) == recorded


def check_feed(cluster, recorded):
    with cluster.connect(user="ann", password="p") as ann:
        assert feed(ann, "MODE upsert, LABEL 'monday'", 8, 3, 4) == 0
        feed(ann, "MODE upsert", 6, 1, 2)
    check(cluster, recorded)


def test_old_data_means_the_same_before_and_after_the_upgrade_is_finished(recorded, tmp_path):
    with Cluster(tmp_path, workers=3) as cluster:
        assert cluster.coordinators[0].metric("berth_feature_version") == 2
        check_feed(cluster, recorded)
        assert ask(cluster.connect(), "SELECT * FROM counted") == [(1,)]
        for statement in ["FINISH UPGRADE", "VACUUM shop.sales", "VACUUM fed"]:
            cluster.sql(statement)
        check_feed(cluster, recorded)
        cluster.down()
        cluster.up()
        check_feed(cluster, recorded)
    assert not cluster.panics()


def test_centuries_of_hours_are_not_stored_while_the_cluster_can_go_back(recorded, tmp_path):
    with Cluster(tmp_path, workers=3) as cluster, cluster.connect() as db:
        db.execute("CREATE TABLE eras (took INTERVAL); INSERT INTO eras VALUES ('2000000 hours')")
        doubling = "INSERT INTO eras SELECT -took - took FROM eras RETURNING took::text"
        assert ask(db, doubling) == "0A000"
        db.execute("FINISH UPGRADE")
        assert ask(db, doubling) == [("-4000000:00:00",)]


def test_an_old_backup_gives_the_same_answers(recorded, start_cluster, tmp_path):
    """It also has names that are now too long, and a view that stands on a column of another type."""
    target = start_cluster(workers=1)
    target.sql(f"RESTORE FROM '{tmp_path}/backup'")
    check(target, recorded)
    assert target.sql("SELECT * FROM counted") == [(1,)]


def test_a_backup_is_in_the_earlier_builds_format_while_the_cluster_can_go_back(recorded, start_cluster, tmp_path):
    def back_up():
        name = cluster.sql(f"BACKUP TO '{tmp_path}/backup'")[0][0]
        return name, json.loads((tmp_path / "backup/backups" / name / "manifest.json").read_text())["format"]

    with Cluster(tmp_path, workers=3) as cluster:
        name, before = back_up()
        cluster.sql("FINISH UPGRADE")
        assert (before, back_up()[1]) == (1, 2)
    target = start_cluster(workers=1)
    target.sql(f"RESTORE FROM '{tmp_path}/backup' BACKUP '{name}'")
    check_feed(target, recorded)


def test_a_backup_with_labels_is_restored_while_the_cluster_can_go_back(recorded, tmp_path):
    with Cluster(tmp_path, workers=3) as cluster, cluster.connect() as db:
        db.execute(f"DROP SCHEMA {LONG} CASCADE; DROP TABLE spans CASCADE")
        db.execute(f"BACKUP TO '{tmp_path}/own'")
        db.execute(f"DROP TABLE fed; DROP SCHEMA shop CASCADE; RESTORE FROM '{tmp_path}/own'")
        assert cluster.coordinators[0].metric("berth_feature_version") == 2
        assert rows_of(db, "SELECT * FROM fed") == recorded[QUERIES.index("SELECT * FROM fed")]
        with cluster.connect(user="ann", password="p") as ann:
            assert feed(ann, "MODE upsert, LABEL 'monday'", 8, 3, 4) == 0
