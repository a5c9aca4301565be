"""Exports, loads and backups on a server that keeps S3's conditional writes and encryption."""

import base64
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import Cluster, ask
from s3 import BUCKET, Minio

ROWS = "SELECT count(*), sum(n) FROM"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("minio")
    with Minio(folder / "s3") as store, pytest.MonkeyPatch.context() as patch:
        for name, value in store.environment.items():
            patch.setenv(name, value)
        with Cluster(folder / "cluster", workers=2) as cluster:
            cluster.store = store
            cluster.sql("CREATE TABLE calls AS SELECT n FROM generate_series(1, 1000) AS numbers(n)")
            yield cluster
    assert not cluster.panics()


def with_key(cluster, key):
    given = {name.lower(): value for name, value in cluster.store.environment.items() if name != "AWS_CA_BUNDLE"}
    given |= {"aws_server_side_encryption": "sse-c", "aws_sse_customer_key_base64": base64.b64encode(key).decode()}
    return lambda sign: ", ".join(f"{name} {sign} '{value}'" for name, value in given.items())


@pytest.mark.parametrize("name", ["secret", "secret.parquet"])
def test_an_export_is_written_under_a_customers_key(cluster, db, name):
    address, options = cluster.store.url(name), with_key(cluster, bytes(32))
    db.execute(f"COPY calls TO '{address}' (FORMAT parquet, {options('')})")
    assert ask(db, f"{ROWS} read_parquet('{address}', {options('=>')})") == [(1000, 500500)]
    assert ask(db, f"{ROWS} read_parquet('{address}')") == "22023"


def test_a_backup_is_written_under_a_customers_key(cluster, db):
    address, options = cluster.store.url("secret-backups"), with_key(cluster, bytes(32))("=")
    db.execute(f"BACKUP TO '{address}' WITH ({options})")
    assert ask(db, f"RESTORE TABLE calls AS restored FROM '{address}'") == "22023"
    db.execute(f"RESTORE TABLE calls AS restored FROM '{address}' WITH ({options})")
    assert ask(db, f"{ROWS} restored") == [(1000, 500500)]


def test_a_backup_under_another_key_joins_no_series(cluster, db):
    address = cluster.store.url("keyed")
    own, other = (with_key(cluster, bytes([byte]) * 32)("=") for byte in (0, 1))
    db.execute(f"BACKUP TABLE calls TO '{address}' WITH ({own})")
    # It shares no file with the first, as under the other of two prefixes.
    db.execute("CREATE TABLE IF NOT EXISTS unsaved AS SELECT 1 AS n")
    assert ask(db, f"BACKUP TABLE unsaved TO '{address}' WITH ({other})") in ("22023", "42501")
    db.execute(f"BACKUP TABLE unsaved TO '{address}' WITH ({own})")
    assert len(ask(db, f"SHOW BACKUPS FROM '{address}' WITH ({own})")) == 2


@pytest.mark.parametrize("ending", ["", ".parquet"])
def test_one_of_the_exports_that_race_for_a_place_wins(cluster, db, ending):
    def export(address, number):
        with cluster.connect() as own:
            return ask(own, f"COPY (SELECT {number} AS n) TO '{address}' (FORMAT parquet)")

    with ThreadPoolExecutor(3) as pool:
        for race in range(5):
            address = cluster.store.url(f"race{race}{ending}")
            outcomes = list(pool.map(export, [address] * 3, range(3)))
            [(winner,)] = ask(db, f"SELECT n FROM read_parquet('{address}')")
            assert outcomes == [None if number == winner else "58P02" for number in range(3)]


def test_an_export_does_not_hide_below_an_object(cluster, db):
    db.execute(f"COPY (SELECT 1 AS n) TO '{cluster.store.url('taken')}' (FORMAT parquet)")
    for name in "taken/part-00000.parquet/", "taken/part-00000.parquet/below":
        address = cluster.store.url(name)
        outcome = ask(db, f"COPY calls TO '{address}' (FORMAT parquet)")
        assert outcome == "58P02" or ask(db, f"{ROWS} read_parquet('{address}')") == [(1000, 500500)]
    assert ask(db, f"COPY calls TO '{cluster.store.url('taken/part-00000.parquet/')}' (FORMAT parquet)") == "58P02"


def test_an_export_to_one_file_takes_a_checksum(cluster, db):
    address = cluster.store.url("summed.parquet")
    given = {name: value for name, value in cluster.store.environment.items() if name != "AWS_CA_BUNDLE"}
    options = ", ".join(f"{name} '{value}'" for name, value in given.items())
    db.execute(f"COPY calls TO '{address}' (FORMAT parquet, aws_checksum_algorithm 'sha256', {options})")
    assert ask(db, f"{ROWS} read_parquet('{address}')") == [(1000, 500500)]


def test_an_object_is_read_whatever_headers_it_was_stored_with(cluster, db):
    cluster.store.put(f"{BUCKET}/named/a.csv", "n\n5\n", 'Content-Disposition: attachment; filename="Malmö.csv"')
    assert ask(db, f"SELECT n FROM read_csv('{cluster.store.url('named')}')") == [(5,)]


def test_a_pruned_backup_is_gone_from_a_bucket_with_versions(cluster, db):
    cluster.store.put("versioned", "")
    cluster.store.put(
        "versioned?versioning=", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
    )
    address = "s3://versioned/backups"
    for _ in range(3):
        db.execute(f"BACKUP TO '{address}'")
    db.execute(f"PRUNE BACKUPS FROM '{address}' KEEP 1")
    assert [state for _, state, *_ in ask(db, f"SHOW BACKUPS FROM '{address}'")] == ["finished"]
