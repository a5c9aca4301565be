"""Every way in which a statement ends early frees it."""

import os
import select
import socket
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import psycopg
import pytest
from psycopg import errors

from cluster import wait_until


@pytest.fixture(scope="module")
def large(cluster):
    """A query with some 200 MB of rows, far more than sockets hold."""
    cluster.sql("CREATE TABLE numbers AS SELECT * FROM generate_series(1, 200000) AS s (value)")
    return "SELECT repeat('x', 1000) || value AS {} FROM numbers"


def test_a_timeout(db, access, endless):
    db.execute("SET statement_timeout = '200ms'")
    for sql in [endless, f"{endless} WHERE n > (SELECT count(*) FROM system.workers)"]:
        with pytest.raises(errors.QueryCanceled, match="timeout"):
            db.execute(sql)
    access.wait_freed("test_a_timeout")


def test_the_coordinators_timeout_is_shown_and_is_what_reset_goes_back_to(start_cluster, endless):
    with start_cluster(workers=1, flags=["--coordinator-set", "statement-timeout=2s"]).connect() as db:
        assert db.execute("SHOW statement_timeout").fetchone() == ("2s",)
        db.execute("SET statement_timeout = '1h'; RESET statement_timeout")
        assert db.execute("SHOW statement_timeout").fetchone() == ("2s",)
        with pytest.raises(errors.QueryCanceled, match=r"timeout \(2s\)"):
            db.execute(endless)


def test_a_client_that_leaves(db, access, endless):
    db.pgconn.send_query(endless.encode())
    access.wait_running("test_a_client_that_leaves")
    with socket.socket(fileno=os.dup(db.fileno())) as same_socket:
        same_socket.shutdown(socket.SHUT_RDWR)
    access.wait_freed("test_a_client_that_leaves")
    db.close()


def test_a_cancel_while_rows_stream(db, access, large):
    rows = db.cursor().stream(large.format("streamed"))
    next(rows)
    db.cancel_safe()
    access.wait_freed("streamed")
    with pytest.raises(errors.QueryCanceled):
        sum(1 for _ in rows)
    assert db.execute("SELECT 1").fetchone() == (1,)


def relay(listener, host, port):
    """Passes the listener's next connection on, until one end closes it."""
    with listener.accept()[0] as client, socket.create_connection((host, port)) as server:
        other = {client: server, server: client}
        while data := (source := select.select(list(other), [], [])[0][0]).recv(1 << 16):
            other[source].sendall(data)


def test_a_cancel_that_a_balancer_sends_to_another_coordinator(start_cluster, endless):
    cluster = start_cluster(workers=1, coordinators=2)
    (first, second), port = cluster.coordinators, urlsplit(cluster.url).port
    with socket.create_server(("127.0.0.1", 0)) as balancer, ThreadPoolExecutor() as pool:
        pool.submit(relay, balancer, first.host, port)
        with cluster.connect(
            host="127.0.0.1", port=balancer.getsockname()[1], options="-c statement_timeout=30s"
        ) as db:
            outcome = pool.submit(db.execute, endless)
            wait_until(lambda: first.metric("berth_queries_running"), "the query to run")
            pool.submit(relay, balancer, second.host, port)
            db.cancel_safe()
            with pytest.raises(errors.QueryCanceled, match="user request"):
                outcome.result()


def test_a_cancel_during_copy(db):
    db.execute("CREATE TABLE copied (n INTEGER)")
    with pytest.raises(errors.QueryCanceled, match="user request"), db.cursor().copy("COPY copied FROM STDIN") as copy:
        copy.write("1\n")
        db.cancel_safe()
    assert db.execute("SELECT count(*) FROM copied").fetchone() == (0,)


def test_a_client_that_stops_reading(db, access, large):
    db.execute("SET idle_in_transaction_session_timeout = '500ms'")
    rows = db.cursor().stream(large.format("unread"))
    next(rows)
    access.wait_freed("unread")
    with pytest.raises(psycopg.OperationalError):
        sum(1 for _ in rows)


def test_a_cursor_holds_little_of_a_large_result(db, access, large):
    def resident():
        return access.coordinator.metric("berth_process_resident_bytes")

    before = resident()
    with db.transaction(), db.cursor("slowly") as cursor:
        cursor.execute(large.format("fetched"))
        peak = max(resident() for _ in iter(lambda: cursor.fetchmany(5000), []))
        assert cursor.rownumber == 200_000
    assert peak - before < 100 << 20


def test_users_see_and_cancel_only_their_own_queries(cluster, access, endless):
    with ThreadPoolExecutor() as pool, cluster.connect() as admin, access.connect_as_reader() as reader:
        admins = pool.submit(cluster.sql, f"{endless} WHERE 'of admin' <> ''")
        readers = pool.submit(lambda: access.connect_as_reader().execute(f"{endless} WHERE 'of reader' <> ''"))
        wait_until(lambda: access.running("of admin") and access.running("of reader"), "both to run")
        [of_admin], [of_reader] = access.running("of admin"), access.running("of reader")
        try:
            assert reader.execute("SELECT DISTINCT user_name FROM system.queries").fetchall() == [("reader",)]
            with pytest.raises(errors.UndefinedObject):
                reader.execute(f"CANCEL QUERY '{of_admin}'")
        finally:
            admin.execute(f"CANCEL QUERY '{of_admin}'")
            reader.execute(f"CANCEL QUERY '{of_reader}'")
        assert isinstance(admins.exception(), errors.QueryCanceled)
        assert isinstance(readers.exception(), errors.QueryCanceled)
