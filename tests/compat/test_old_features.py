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
        assert cluster.coordinators[0].metric("berth_feature_version") == 7
        check_feed(cluster, recorded)
        assert ask(cluster.connect(), "SELECT * FROM counted") == [(1,)]
        for statement in ["FINISH UPGRADE", "VACUUM shop.sales", "VACUUM fed"]:
            cluster.sql(statement)
        check_feed(cluster, recorded)
        cluster.down()
        cluster.up()
        check_feed(cluster, recorded)
    assert not cluster.panics()


def test_later_rights_are_given_before_the_upgrade_is_finished(recorded, tmp_path):
    later = [
        "GRANT SELECT (k) ON secured TO ann",
        "ALTER TABLE secured ENABLE ROW LEVEL SECURITY",
        "CREATE POLICY few ON secured USING (k > 1)",
        "CREATE VIEW asking AS SELECT current_user AS who FROM secured",
        "ALTER TABLE secured ADD author TEXT DEFAULT current_user",
        *(f"ALTER ROLE ann {option}" for option in ["BYPASSRLS", "VALID UNTIL '2030-01-01'", "CONNECTION LIMIT 5"]),
    ]
    with Cluster(tmp_path, workers=3) as cluster, cluster.connect() as db:
        db.execute("CREATE TABLE secured (k INTEGER)")
        assert [ask(db, sql) for sql in later] == [None] * len(later)


def test_an_old_backup_gives_the_same_answers(recorded, start_cluster, tmp_path):
    """It also has names that are now too long, and a view that stands on a column of another type."""
    target = start_cluster(workers=1)
    target.sql(f"RESTORE FROM '{tmp_path}/backup'")
    check(target, recorded)
    assert target.sql("SELECT * FROM counted") == [(1,)]


def test_a_backup_with_old_labels_is_restored_before_the_upgrade_is_finished(recorded, tmp_path):
    with Cluster(tmp_path, workers=3) as cluster, cluster.connect() as db:
        db.execute(f"DROP SCHEMA {LONG} CASCADE; DROP TABLE spans CASCADE")
        db.execute(f"BACKUP TO '{tmp_path}/own'")
        db.execute(f"DROP TABLE fed; DROP SCHEMA shop CASCADE; RESTORE FROM '{tmp_path}/own'")
        assert cluster.coordinators[0].metric("berth_feature_version") == 7
        assert rows_of(db, "SELECT * FROM fed") == recorded[QUERIES.index("SELECT * FROM fed")]
        with cluster.connect(user="ann", password="p") as ann:
            assert feed(ann, "MODE upsert, LABEL 'monday'", 8, 3, 4) == 0
