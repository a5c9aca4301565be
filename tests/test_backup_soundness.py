"""A backup is reported, and older ones go for its sake, only if its files are in the location."""

import pytest

from cluster import ask


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.sql("CREATE TABLE t WITH (buckets = 1) AS SELECT generate_series(1, 100) AS id")
    return cluster


@pytest.mark.root
def test_a_backup_fails_if_a_worker_has_written_beside_the_share(cluster, tmp_path):
    """The worker sees that the backup has begun, but its files land elsewhere, as while its share is unmounted."""
    place, [worker] = tmp_path / "share", cluster.workers
    (place / "tables").mkdir(parents=True)
    argv, hiding = worker.argv, 'mount -t tmpfs none "$0" && exec "$@"'
    worker.argv = ["unshare", "--mount", "sh", "-c", hiding, str(place / "tables"), *argv]
    worker.restart()
    with cluster.connect() as db:
        assert ask(db, f"BACKUP TO '{place}'") == "58000"
        worker.argv = argv
        worker.restart()
        db.execute(f"BACKUP TO '{place}'")
        db.execute(f"RESTORE TABLE t AS back FROM '{place}'")
        assert ask(db, "SELECT sum(id) FROM back") == [(5050,)]


def test_a_location_that_is_a_link_may_be_pointed_elsewhere(cluster, tmp_path):
    link = tmp_path / "current"
    for month in "january", "february":
        (tmp_path / month).mkdir()
        link.unlink(missing_ok=True)
        link.symlink_to(month)
        cluster.sql(f"BACKUP TO '{link}'")
    cluster.sql(f"RESTORE TABLE t AS back FROM '{tmp_path}/february'")
    assert cluster.sql("SELECT sum(id) FROM back") == [(5050,)]


def test_no_backup_goes_for_the_sake_of_one_that_has_rotted(cluster, tmp_path):
    place = tmp_path / "backups"
    cluster.sql(f"BACKUP TO '{place}'")
    earlier = set(place.rglob("*.parquet"))
    cluster.sql("UPDATE t SET id = id + 1000")
    # The second shares the rot, and only the first is sound.
    for _ in range(2):
        cluster.sql(f"BACKUP TO '{place}'")
    [file] = set(place.rglob("*.parquet")) - earlier
    file.write_bytes(file.read_bytes()[::-1])
    with cluster.connect() as db:
        assert ask(db, f"PRUNE BACKUPS FROM '{place}' KEEP 1") == "XX001"
        assert len(ask(db, f"SHOW BACKUPS FROM '{place}'")) == 3
        db.execute(f"BACKUP TO '{place}'")
        db.execute(f"PRUNE BACKUPS FROM '{place}' KEEP 1")
        assert len(ask(db, f"SHOW BACKUPS FROM '{place}'")) == 1
