"""A transaction of over 1 MiB has its rows on the workers alone, and must lose none of them on its way to COMMIT."""

import time

import pytest
from psycopg import errors

from cluster import ask

ROWS = 50_000


@pytest.fixture(autouse=True)
def t(db):
    db.execute("DROP TABLE IF EXISTS t PURGE; CREATE TABLE t (k BIGINT, p TEXT) WITH (buckets = 4)")


def begin_large(db, level="READ COMMITTED"):
    db.execute(f"BEGIN ISOLATION LEVEL {level}")
    db.execute(f"INSERT INTO t SELECT x, md5(x::text) FROM generate_series(1, {ROWS}) s(x)")


def count(db):
    return db.execute("SELECT count(*) FROM t").fetchone()[0]


@pytest.mark.parametrize("has_read", [False, True])
def test_a_table_that_another_dropped_is_not_read_with_own_rows_after_undrop(cluster, db, has_read):
    db.execute("BEGIN; INSERT INTO t VALUES (1)")
    assert not has_read or count(db) == 1
    cluster.sql("INSERT INTO t VALUES (2)")
    cluster.sql("DROP TABLE t")
    db.execute("UNDROP TABLE t")
    with pytest.raises(errors.UndefinedTable, match="was dropped"):
        count(db)
    db.execute("ROLLBACK; UNDROP TABLE t")
    assert db.execute("SELECT k FROM t").fetchall() == [(2,)]


def test_rows_are_kept_for_a_table_that_another_drops_and_brings_back(cluster, db):
    begin_large(db)
    db.execute("CREATE TEMP TABLE mine AS SELECT 1 AS k")
    assert count(db) == ROWS
    db.execute("INSERT INTO t VALUES (0)")
    cluster.sql("DROP TABLE t")
    assert db.execute("SELECT k FROM mine").fetchall() == [(1,)]
    cluster.sql("UNDROP TABLE t")
    db.execute("COMMIT")
    assert count(db) == ROWS + 1


def test_a_table_that_was_rolled_back_is_left_out_of_the_commit(db):
    begin_large(db, "REPEATABLE READ")
    assert count(db) == ROWS
    db.execute("SAVEPOINT s; CREATE TEMP TABLE x (k INT); INSERT INTO x VALUES (1); ROLLBACK TO s")
    assert count(db) == ROWS
    db.execute("COMMIT")
    assert count(db) == ROWS


@pytest.mark.parametrize("reads", [False, True])
@pytest.mark.parametrize("level", ["READ COMMITTED", "REPEATABLE READ"])
def test_rollback_to_undoes_a_duplicate_key_in_a_new_table(db, level, reads):
    begin_large(db, level)
    for round in range(1, 4):
        # This row is first sent with the links that fail.
        db.execute("INSERT INTO t VALUES (0); SAVEPOINT s; CREATE TABLE scratch (k INT PRIMARY KEY)")
        with pytest.raises(errors.UniqueViolation):
            db.execute("INSERT INTO scratch VALUES (1), (1)")
        db.execute("ROLLBACK TO s")
        assert not reads or count(db) == ROWS + round
    assert db.execute("COMMIT").statusmessage == "COMMIT"
    assert count(db) == ROWS + 3


def test_rollback_to_goes_on_after_a_timeout_while_own_rows_are_linked(cluster, db):
    begin_large(db)
    db.execute("DELETE FROM t WHERE k = 1; INSERT INTO t VALUES (0); SAVEPOINT s; SET LOCAL statement_timeout = 1000")
    for worker in cluster.workers:
        worker.pause()
    try:
        with pytest.raises(errors.QueryCanceled):
            count(db)
    finally:
        for worker in cluster.workers:
            worker.resume()
    db.execute("ROLLBACK TO s")
    db.execute("INSERT INTO t VALUES (-1); DELETE FROM t WHERE k = 2")
    assert count(db) == ROWS
    db.execute("COMMIT")
    assert db.execute("SELECT k FROM t WHERE k < 4 ORDER BY k").fetchall() == [(-1,), (0,), (3,)]


def test_rollback_to_goes_on_after_a_timeout_while_rows_are_staged(cluster, db):
    begin_large(db)
    db.execute("SAVEPOINT s; SET LOCAL statement_timeout = 1000")
    for worker in cluster.workers:
        worker.pause()
    try:
        # The first read of its own rows stages them.
        with pytest.raises(errors.QueryCanceled):
            count(db)
    finally:
        for worker in cluster.workers:
            worker.resume()
    assert ask(db, "ROLLBACK TO s; COMMIT") is None
    assert count(db) == ROWS


def test_a_cursor_with_hold_keeps_the_rows_of_its_own_commit(db):
    db.execute("DROP TABLE t PURGE; CREATE TABLE t (k BIGINT, p TEXT) WITH (buckets = 128)")
    # Far more than is made ahead of the client.
    db.execute("INSERT INTO t SELECT x, repeat(md5(x::text), 32) FROM generate_series(1, 300000) s(x)")
    begin_large(db)
    db.execute("SET LOCAL berth.wave_bytes = '256kB'; DECLARE c CURSOR WITH HOLD FOR SELECT * FROM t")
    db.execute("COMMIT")
    time.sleep(8)  # Until the workers have collected what they may.
    assert sum(iter(lambda: db.execute("MOVE 20000 IN c").rowcount, 0)) == 300_000 + ROWS
    db.execute("CLOSE c")
