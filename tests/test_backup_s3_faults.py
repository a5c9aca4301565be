"""Backups to an S3 server that lacks the bucket, or asks for a lower rate."""

import time

import pytest

from cluster import ask
from lakes import cluster_with_s3, failure


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with cluster_with_s3(tmp_path_factory.mktemp("backups"), workers=3) as cluster:
        with cluster.connect() as db:
            db.execute("CREATE TABLE calls AS SELECT n FROM generate_series(1, 1000) AS numbers(n)")
        yield cluster


@pytest.mark.parametrize("statement", ["BACKUP TO", "RESTORE FROM"])
def test_a_mistyped_bucket_is_not_called_damage(cluster, db, statement):
    # Unlike AWS, this server would make the bucket.
    cluster.proxy.fault = lambda method, _: "no bucket" if method == "PUT" else None
    error = failure(db, f"{statement} 's3://mistyped/backups'")
    assert error == "22023 cannot use s3://mistyped/backups for backups: its bucket does not exist"


def test_a_backup_outlasts_more_throttling_than_it_would_wait_for_a_dead_worker(cluster, db):
    place, until = cluster.store.url("throttled"), time.monotonic() + 45
    throttles = lambda method, path: method == "PUT" and "/tables/" in path and time.monotonic() < until
    cluster.proxy.fault = lambda *request: "throttle" if throttles(*request) else None
    db.execute(f"BACKUP TO '{place}'")
    assert time.monotonic() > until
    db.execute("DROP TABLE calls")
    db.execute(f"RESTORE FROM '{place}'")
    assert ask(db, "SELECT count(*), sum(n) FROM calls") == [(1000, 500500)]
