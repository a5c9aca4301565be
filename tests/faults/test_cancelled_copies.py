"""CANCEL QUERY ends the copies that VACUUM and INSERT make of their own accord. A paused worker holds each up."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import ask, wait_until
from test_keys import copy
from test_results import freeze
from test_snapshots import as_of, take_automatic

SHAPE = "(k INT PRIMARY KEY, at INT, extra INT) WITH (version_by = 'at', buckets = 1, replicas = 1)"


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(workers=3)
    cluster.sql(f"CREATE TABLE t {SHAPE}; INSERT INTO t VALUES (1, 1, 1), (2, 1, 1)")
    return cluster


def cancelled(cluster, db, sql):
    [(name,)] = cluster.sql("SELECT worker FROM system.replicas WHERE table_name = 't'")
    running = "SELECT id FROM system.queries WHERE state = 'running' AND sql ~ '^(ALTER|INSERT)'"
    with ThreadPoolExecutor() as pool:
        freeze(cluster.node(name))
        try:
            outcome = pool.submit(ask, db, sql)
            [(id,)] = wait_until(lambda: cluster.sql(running), "the copy")
            cluster.sql(f"CANCEL QUERY '{id}'")
        finally:
            cluster.node(name).resume()
        return outcome.result()


def test_a_cancelled_vacuum_takes_nothing_from_a_snapshot(cluster):
    with cluster.connect() as db:
        name = take_automatic(db)
        db.execute("DELETE FROM t WHERE k = 1; ALTER TABLE t DROP extra")
        assert cancelled(cluster, db, "VACUUM t") == "57014"
        assert as_of(db, name, "SELECT count(*) FROM t") == [(2,)]


def test_a_cancelled_copy_of_deletes_commits_nothing(cluster):
    with cluster.connect() as db:
        copy(db, "t", "MODE delete", [(1, 2)])
        db.execute(f"BEGIN; LOCK t; CREATE TABLE new {SHAPE}")
        assert cancelled(cluster, db, "INSERT INTO new SELECT * FROM t WHERE false") == "57014"
        db.execute("COMMIT")
        assert ask(db, "TABLE new") == "42P01"
