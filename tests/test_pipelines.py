"""An error or a cancel ends the rest of its request, and a lone statement is run again however it is sent."""

import select
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlparse

import pytest
from adbc_driver_flightsql import dbapi as flight
from psycopg import errors, pq

from cluster import ask, wait_until
from known_bugs import expect, known_bug
from test_ddl_layout import connect, db  # noqa: F401

# ruff: noqa: F811

IDLE, FAILED = pq.TransactionStatus.IDLE, pq.TransactionStatus.INERROR
DUPLICATES = ["INSERT INTO t VALUES (1)", "INSERT INTO t SELECT 1", "INSERT INTO t VALUES (1) RETURNING k"]


@pytest.fixture(autouse=True)
def table(db):
    db.execute("CREATE TABLE t (k INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 0)")


def pipeline(db, *statements):
    """The tag or the SQLSTATE of each statement that was run."""
    raw, outcomes = db.pgconn, []
    raw.nonblocking = 0
    raw.enter_pipeline_mode()
    for sql in statements:
        raw.send_flush_request() if sql == "Flush" else raw.send_query_params(sql.encode(), [])
    raw.pipeline_sync()
    while True:
        while raw.is_busy():
            select.select([raw.socket], [], [])
            raw.consume_input()
        if (result := raw.get_result()) and result.status == pq.ExecStatus.PIPELINE_SYNC:
            raw.exit_pipeline_mode()
            return outcomes
        if result and result.status != pq.ExecStatus.PIPELINE_ABORTED:
            outcomes.append((result.error_field(ord("C")) or result.command_status).decode())


@pytest.mark.parametrize("then", ["ROLLBACK", "BEGIN", "SELECT 1", "Flush"])
@pytest.mark.parametrize("duplicate", DUPLICATES)
def test_nothing_runs_after_a_duplicate_key(db, duplicate, then):
    assert pipeline(db, duplicate, then, "DELETE FROM t") == ["23505"]
    assert (db.pgconn.transaction_status, ask(db, "SELECT k FROM t")) == (IDLE, [(1,)])


@pytest.mark.parametrize("duplicate", DUPLICATES)
def test_a_script_ends_at_a_duplicate_key(db, duplicate):
    assert ask(db, f"{duplicate}; ROLLBACK; DELETE FROM t") == "23505"
    assert ask(db, "SELECT k FROM t") == [(1,)]


def test_a_script_ends_at_a_copy_of_a_duplicate_key(db):
    with pytest.raises(errors.UniqueViolation), db.cursor().copy("COPY t FROM STDIN; ROLLBACK; DELETE FROM t") as copy:
        copy.write_row([1, 1])
    assert ask(db, "SELECT k FROM t") == [(1,)]


def test_psycopg_stays_in_step_after_a_batch_with_a_duplicate_key(db):
    cursor, sql = db.cursor(), "INSERT INTO t VALUES (%s) RETURNING k"
    with pytest.raises(errors.UniqueViolation):
        cursor.executemany(sql, [[2], [1], [3]], returning=True)
    cursor.executemany(sql, [[4], [5]], returning=True)
    assert [result.fetchone() for result in cursor.results()] == [(4,), (5,)]
    assert ask(db, "SELECT k FROM t ORDER BY k") == [(1,), (4,), (5,)]


def test_misplaced_statements_get_the_errors_of_postgresql(db):
    assert pipeline(db, "DELETE FROM t", "DISCARD ALL") == ["DELETE 1", "25001"]
    assert pipeline(db, "BEGIN", "ROLLBACK TO nowhere") == ["BEGIN", "3B001"]
    assert db.pgconn.transaction_status == FAILED


@pytest.mark.parametrize("first", ["SELECT 1", "SET TIME ZONE 'UTC'", "TABLE t", "VACUUM t"])
def test_what_needs_no_transaction_is_refused_after_another_statement(db, tmp_path, first):
    resume = f"COPY t FROM '{tmp_path}/*.csv' (FORMAT csv, RESUME ledger)"
    own = "CREATE SNAPSHOT s", "DROP SNAPSHOT IF EXISTS s", f"PRUNE BACKUPS FROM '{tmp_path}' KEEP 1", resume
    for sql in "VACUUM t", "DISCARD ALL", "FINISH UPGRADE", "DRAIN WORKER 'none'", *own:
        assert pipeline(db, first, sql)[1:] == ["25001"], sql
    assert pipeline(db, first, "COMMIT", "VACUUM t")[1:] == ["COMMIT", "VACUUM"]


@pytest.mark.parametrize("statement", ["VACUUM t", "DISCARD ALL"])
def test_vacuum_and_discard_all_need_a_request_of_their_own(db, statement):
    for request in f"SELECT 1; {statement}", f"{statement}; SELECT 1", f"COMMIT; {statement}":
        assert ask(db, request) == "25001", request
    assert ask(db, f"; {statement};; -- alone") is None


def test_discard_all_ends_its_transaction_at_once(db):
    db.execute("SET TIME ZONE 'Asia/Tokyo'; CREATE TEMPORARY TABLE mine (n INT)")
    assert pipeline(db, "DISCARD ALL", "DISCARD ALL", "SELECT 1 / 0") == ["DISCARD ALL", "DISCARD ALL", "22012"]
    assert (ask(db, "SHOW timezone"), ask(db, "TABLE mine")) == ([("UTC",)], "42P01")


def test_a_cancel_between_two_statements_ends_their_request(db, connect):
    raw, other = db.pgconn, connect()
    raw.nonblocking = 0
    raw.enter_pipeline_mode()
    raw.send_query_params(b"INSERT INTO t VALUES (2)", [])
    raw.send_query_params(b"SET application_name = halfway", [])
    raw.flush()
    seen = f"SELECT query FROM pg_stat_activity WHERE pid = {raw.backend_pid}"
    wait_until(lambda: "halfway" in str(ask(other, seen)), "the statements to run")
    other.execute(f"SELECT pg_cancel_backend({raw.backend_pid})")
    assert pipeline(db, "INSERT INTO t VALUES (3)")[-1] == "57014"
    assert ask(db, "SELECT k FROM t") == [(1,)]


def test_a_cancel_of_an_idle_session_does_not_reach_its_next_statement(db, connect):
    cancel = f"SELECT pg_cancel_backend({db.pgconn.backend_pid})"
    connect().execute(cancel)
    with db.pipeline():
        assert db.execute("SELECT k FROM t").fetchall() == [(1,)]
        connect().execute(cancel)
        assert db.execute("SELECT k FROM t").fetchall() == [(1,)]


@pytest.mark.parametrize("way", ["flush", "flight"])
def test_a_lone_update_is_run_again(cluster, db, connect, way):
    [(schema,)], url = ask(db, "SELECT current_schema"), urlparse(cluster.url)

    def add(connection):
        if way == "flush":
            for _ in range(20):
                assert pipeline(connection, "UPDATE t SET n = n + 1", "Flush") == ["UPDATE 1"]
            return
        address, login = (
            cluster.coordinators[0].http.replace("http", "grpc"),
            {"username": url.username, "password": url.password},
        )
        with flight.connect(address, login, autocommit=True) as client, client.cursor() as cursor:
            for _ in range(20):
                cursor.executemany(f"UPDATE {schema}.t SET n = n + 1 WHERE k = $1", [[1]])

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(add, [connect() for _ in range(4)]))
    assert ask(db, "SELECT n FROM t") == [(80,)]


def flushed_and_overtaken(db, statements, rival):
    """The tag of each statement, which is waited for, and the SQLSTATE of the Sync that follows `rival()`."""
    raw, outcomes = db.pgconn, []
    raw.nonblocking = 0
    raw.enter_pipeline_mode()
    for sql in statements:
        raw.send_query_params(sql.encode(), [b"1"] if "$1" in sql else [])
        raw.send_flush_request()
        outcomes += [result.command_status.decode() for result in iter(raw.get_result, None)]
    rival()
    raw.pipeline_sync()
    while not (result := raw.get_result()) or result.status != pq.ExecStatus.PIPELINE_SYNC:
        outcomes += [result.error_field(ord("C")).decode()] if result else []
    raw.exit_pipeline_mode()
    return outcomes


@known_bug("a lone update gets 40001 if its client waits for a Flush before it sends Sync")
def test_a_lone_update_whose_tag_was_sent_outlives_a_rival(db, connect):
    outcomes = flushed_and_overtaken(db, ["UPDATE t SET n = n + $1"], lambda: connect().execute("UPDATE t SET n = 10"))
    assert ask(db, "TABLE t") == [(1, 10 if "40001" in outcomes else 11)]
    expect(outcomes == ["UPDATE 1"])


@pytest.mark.parametrize("statements", [["TABLE t", "UPDATE t SET n = $1"], ["DELETE FROM t"]])
def test_a_change_whose_tag_was_sent_takes_no_later_row(db, connect, statements):
    rival = lambda: connect().execute("DELETE FROM t; INSERT INTO t VALUES (7, 7)")
    assert flushed_and_overtaken(db, statements, rival)[-1] == "40001"
    assert ask(db, "TABLE t") == [(7, 7)]
