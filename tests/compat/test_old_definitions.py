"""Views, defaults and keys that fcc8f3c defined work as they did. `definitions.py` made them."""

import shutil
import subprocess
from datetime import UTC, datetime

import pytest

from cluster import ask
from definitions import BACKUP, VIEWS


@pytest.fixture
def old(start_cluster, tmp_path):
    shutil.unpack_archive(BACKUP, tmp_path / "old")
    cluster = start_cluster(workers=1)
    cluster.sql(f"RESTORE FROM '{tmp_path}/old'")
    return cluster


def dump(cluster, *flags):
    return subprocess.run(["pg_dump", cluster.url, *flags], capture_output=True, check=True).stdout


def restore(cluster, script):
    done = subprocess.run(["psql", cluster.url, "--set=ON_ERROR_STOP=1"], input=script, capture_output=True)
    return done.stderr if done.returncode else None


def answers(cluster):
    found = {}
    with cluster.connect() as db:
        for zone in ["Europe/Oslo", "UTC", "America/Lima"]:
            db.execute(f"SET TIME ZONE '{zone}'")
            found |= {(zone, view): db.execute(f"SELECT * FROM {view} ORDER BY 1").fetchall() for view in VIEWS}
    return found


def test_old_views_give_the_same_in_every_zone_after_a_dump(old):
    before = answers(old)
    assert before["Europe/Oslo", "march"] == [(1, "2024-03-01")]
    old.sql("DROP SCHEMA rare CASCADE")
    first = dump(old, "--clean")
    assert restore(old, first) is None
    assert answers(old) == before
    assert dump(old).count(b"CAST(") == first.count(b"CAST(")


@pytest.mark.parametrize(("zone", "hour", "recent"), [("UTC", 9, [(2,)]), ("Europe/Oslo", 8, [(1,), (2,)])])
def test_an_instant_without_an_offset_gets_the_zone_of_its_conversion(start_cluster, tmp_path, zone, hour, recent):
    cluster = start_cluster(workers=1)
    with cluster.connect() as db:
        db.execute(f"SET TIME ZONE '{zone}'")
        for backup in BACKUP, BACKUP.with_name("33dacdf-default.tar.xz"):
            shutil.unpack_archive(backup, tmp_path / backup.stem)
            db.execute(f"RESTORE FROM '{tmp_path / backup.stem}'")
        db.execute("SET TIME ZONE 'Asia/Tokyo'")
        since = ask(db, "INSERT INTO earlier (id) VALUES (1) RETURNING since")
        assert since == [(datetime(2024, 1, 1, hour, tzinfo=UTC),)]
    found = answers(cluster)
    assert all(rows == found["UTC", view] for (_, view), rows in found.items()), found
    assert found["UTC", "recent"] == recent
    # These compared local times, which no zone changes.
    assert found["UTC", "march"] == [(1, "2024-03-01")] and found["UTC", "listed"] == [(1,)]
    assert found["UTC", "counts"] == [(False, 1), (True, 1)]


def test_an_old_view_is_replaced_by_its_own_text(old):
    before = answers(old)
    with old.connect() as db:
        for _ in range(2):
            db.execute(f"CREATE OR REPLACE VIEW monthly AS {VIEWS['monthly']}")
        assert answers(old) == before
        assert ask(db, "CREATE OR REPLACE VIEW monthly AS SELECT id, at AS month FROM calls") == "42P16"
        db.execute("CREATE VIEW new AS SELECT date_trunc('month', day::timestamp) AS month FROM calls")
        assert ask(db, "CREATE OR REPLACE VIEW new AS SELECT date_trunc('month', at) AS month FROM calls") == "42P16"


def test_a_numeric_is_colocated_with_an_old_one(old):
    with old.connect() as db:
        db.execute("CREATE TABLE more (k NUMERIC) WITH (buckets = 4, colocate_with = 'money')")
        db.execute("INSERT INTO more VALUES (1.5), (2), (3.25), (1e22)")
        assert ask(db, "SELECT count(*) FROM accounts JOIN more USING (k)") == [(3,)]
        assert ask(db, "INSERT INTO more VALUES (0.12345678901)") == "22003"


def test_an_old_default_still_appends_its_item(old):
    with old.connect() as db:
        assert ask(db, "INSERT INTO rare.parcels (id) VALUES (1) RETURNING tags") == [(["a", "x"],)]
        assert ask(db, "CREATE TABLE new (tags TEXT[] DEFAULT array['a'] || 'x')") == "22P02"


def test_an_old_default_appends_its_item_in_a_copy(old):
    done = subprocess.run(["psql", old.url, "-c", "COPY rare.parcels (id) FROM STDIN"], input=b"1\n")
    assert done.returncode == 0


def test_an_old_default_that_appends_an_item_is_restored_from_a_dump(old):
    assert restore(old, dump(old, "--clean", "--table=rare.parcels")) is None


def test_an_old_view_that_asks_for_locks_is_read(old):
    with old.connect() as db:
        assert ask(db, "SELECT count(*) FROM rare.locked") == [(2,)]


def restore_edited(cluster, folder, before, after, new_hash):
    """For what fcc8f3c could define, and its backup happens to lack. The hash is the start of the manifest's BLAKE3."""
    shutil.unpack_archive(BACKUP, folder)
    [manifest] = folder.rglob("manifest.json")
    manifest.write_text(manifest.read_text().replace(before, after, 1))
    manifest.with_name("finished").write_text(new_hash)
    cluster.sql(f"RESTORE FROM '{folder}'")


def test_an_old_index_with_the_name_of_a_table_is_restored_under_another(start_cluster, tmp_path):
    cluster, twin = start_cluster(workers=1), '"indexes":[{"name":"calls","columns":[0]}]'
    restore_edited(cluster, tmp_path / "old", '"indexes":[]', twin, "a2ef90254f1fe1000e5d17ad71eb")
    [(table, index)] = cluster.sql("SELECT tablename, indexname FROM pg_indexes")
    assert table == "accounts" and index != "calls"
    assert cluster.sql("SELECT count(*) FROM accounts, calls") == [(6,)]


def test_an_old_view_bins_dates_as_it_did(start_cluster, tmp_path):
    cluster, weeks = start_cluster(workers=1), "date_bin('7 days', day, '2024-01-01') AS month"
    restore_edited(
        cluster, tmp_path / "old", "date_trunc('month', day) AS month", weeks, "47f6c469f3be4ad0cb2344cc8344"
    )
    with cluster.connect() as db:
        query, expected = "SELECT month FROM monthly WHERE id = 2", [(datetime(2024, 4, 8),)]
        assert ask(db, query) == expected
        db.execute("SET TIME ZONE 'Europe/Oslo'")
        assert ask(db, query) == expected
