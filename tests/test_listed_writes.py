"""`system.queries` says of a write what became of it."""

import psycopg
import pytest

from cluster import ask, wait_until

SELECTED = "INSERT INTO t SELECT n FROM generate_series(1, 100) g(n)"


@pytest.fixture
def listed(cluster, db):
    """Makes an empty table. Gives the state, code and rows of each later statement that begins so, oldest first."""
    db.execute("DROP TABLE IF EXISTS t; CREATE TABLE t (id INT PRIMARY KEY)")
    query = "SELECT id, sql, state, sqlstate, rows FROM system.queries ORDER BY started_at"
    before = {row[0] for row in cluster.sql(query)}
    return lambda start: [row[2:] for row in cluster.sql(query) if row[0] not in before and row[1].startswith(start)]


def copy(db, text):
    with db.cursor().copy("COPY t FROM STDIN") as stream:
        stream.write(text)


def test_a_write_that_fails_at_its_commit_is_listed_as_failed(db, listed):
    assert [ask(db, SELECTED), ask(db, SELECTED), ask(db, "INSERT INTO t VALUES (1)")] == [None, "23505", "23505"]
    assert listed("INSERT") == [("finished", None, 100), ("failed", "23505", 0), ("failed", "23505", 0)]


def test_a_copy_is_listed(db, listed):
    copy(db, "1\n2\n")
    for text in "3\nx\n", "2\n":
        with pytest.raises(psycopg.Error):
            copy(db, text)
    assert listed("COPY t") == [("finished", None, 2), ("failed", "22P02", 0), ("failed", "23505", 0)]


def test_a_copy_can_be_cancelled_by_its_id(cluster, db, listed):
    with pytest.raises(psycopg.errors.QueryCanceled), db.cursor().copy("COPY t FROM STDIN") as stream:
        stream.write("1\n")
        [(id,)] = wait_until(lambda: cluster.sql("SELECT id FROM system.queries WHERE state = 'running'"), "the COPY")
        cluster.sql(f"CANCEL QUERY '{id}'")
    assert listed("COPY t") == [("failed", "57014", 0)] and ask(db, "SELECT * FROM t") == []


def test_writes_share_the_fate_of_their_transaction(cluster, db, listed):
    db.execute(f"BEGIN; {SELECTED}; SAVEPOINT s; DELETE FROM t WHERE id < 3")
    assert listed("DELETE") == [("finished", None, 2)]
    db.execute("ROLLBACK TO s")
    assert listed("DELETE") + listed("INSERT") == [("failed", "57014", 0), ("finished", None, 100)]
    cluster.sql("INSERT INTO t VALUES (7)")
    code = ask(db, "COMMIT")
    assert code and listed("INSERT") == [("failed", code, 0)]


def test_a_statement_is_listed_as_what_it_is(db, listed):
    db.execute("CREATE TABLE made AS SELECT 1 AS n; EXPLAIN SELECT * FROM t")
    assert listed("CREATE TABLE made AS SELECT") == [("finished", None, 1)]
    assert len(listed("EXPLAIN SELECT")) == 1 and not listed("SELECT")
