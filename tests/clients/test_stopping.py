"""Every way in which a statement ends early frees it."""

import os
import select
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import psycopg
import pytest
from psycopg import errors

from cluster import ask, comes_true, settings, wait_until
from faults import machines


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


@pytest.mark.parametrize("is_meant", [True, False], ids=["its statement", "a later statement"])
def test_a_cancel_that_outlasts_a_stall_stops_only_its_statement(start_cluster, endless, is_meant):
    cluster = start_cluster(workers=1, coordinators=2)
    (first, second), port = cluster.coordinators, urlsplit(cluster.url).port
    with socket.create_server(("127.0.0.1", 0)) as balancer, ThreadPoolExecutor() as pool:
        pool.submit(relay, balancer, first.host, port)
        with cluster.connect(
            host="127.0.0.1", port=balancer.getsockname()[1], options="-c statement_timeout=20s"
        ) as db:
            if is_meant:
                outcome = pool.submit(db.execute, endless)
                wait_until(lambda: first.metric("berth_queries_running"), "the query to run")
            first.pause()
            pool.submit(relay, balancer, second.host, port)
            db.cancel_safe()
            # The copies that were sent in time only aim. Those that are sent from now on must tell the two cases apart.
            first.resume()
            if not is_meant:
                outcome = pool.submit(db.execute, f"SET statement_timeout = '3s'; {endless}")
            with pytest.raises(errors.QueryCanceled, match="user request" if is_meant else "timeout"):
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


def is_cancelled_despite_a_cut(cluster, endless, cut_from, meanwhile=lambda: None):
    (first, second), port = cluster.coordinators, urlsplit(cluster.url).port
    with socket.create_server(("127.0.0.1", 0)) as balancer, ThreadPoolExecutor() as pool:
        pool.submit(relay, balancer, first.host, port)
        with cluster.connect(host="127.0.0.1", port=balancer.getsockname()[1]) as db:
            outcome = pool.submit(ask, db, endless)
            wait_until(lambda: first.metric("berth_queries_running"), "the query to run")
            try:
                with machines.cut([first], cut_from):
                    time.sleep(5)
                    meanwhile()
                    assert not outcome.done()
                    pool.submit(relay, balancer, second.host, port)
                    db.cancel_safe()
                    return comes_true(outcome.done, 10)
            finally:
                first.kill()
                outcome.result()


@pytest.mark.root
def test_a_cancel_is_passed_on_to_a_coordinator_without_etcd(start_cluster, endless):
    cluster = start_cluster(workers=1, coordinators=2)
    assert is_cancelled_despite_a_cut(cluster, endless, cluster.catalogs)


@pytest.mark.root
def test_a_cancel_is_passed_on_between_coordinators_that_are_cut_apart(start_cluster, endless):
    cluster = start_cluster(workers=1, coordinators=2)
    assert is_cancelled_despite_a_cut(cluster, endless, cluster.coordinators[1:])


@pytest.mark.root
def test_a_cancel_is_passed_on_to_a_coordinator_that_lost_etcd_before_the_other_started(start_cluster, endless):
    cluster = start_cluster(workers=1, coordinators=2)

    def restart_once_its_session_has_expired():
        time.sleep(13)
        cluster.coordinators[1].restart()

    assert is_cancelled_despite_a_cut(cluster, endless, cluster.catalogs, restart_once_its_session_has_expired)


def test_a_client_that_leaves_behind_a_long_pipeline(start_cluster, endless):
    cluster = start_cluster(workers=1)
    db, coordinator = cluster.connect(), cluster.coordinators[0]
    db.pgconn.enter_pipeline_mode()
    db.pgconn.send_query_params(endless.encode(), None)
    db.pgconn.pipeline_sync()
    db.pgconn.send_query_params(b"SELECT length($1)", [b"x" * 330_000], [25])
    db.pgconn.pipeline_sync()
    db.pgconn.flush()
    wait_until(lambda: coordinator.metric("berth_queries_running"), "the query to run")
    time.sleep(1)
    db.close()
    is_freed = comes_true(lambda: not coordinator.metric("berth_queries_running"), 10)
    coordinator.kill()
    assert is_freed


def test_a_client_that_stays_behind_a_long_pipeline(cluster, endless):
    with cluster.connect(options="-c statement_timeout=5s") as db:
        wire = db.pgconn
        wire.enter_pipeline_mode()
        wire.send_query_params(endless.encode(), None)
        wire.pipeline_sync()
        wire.send_query_params(b"SELECT length($1)", [b"x" * 330_000], [25])
        wire.pipeline_sync()
        timed_out, _, _, length, _, _ = (wire.get_result() for _ in range(6))
        wire.exit_pipeline_mode()
        assert b"timeout" in timed_out.error_message and length.get_value(0, 0) == b"330000"


def test_idle_cursors_do_not_count_as_work(start_cluster):
    cluster = start_cluster(workers=1, flags=settings("threads=2", "memory=2GiB wait-max=5s"))
    costly = "SELECT i, s, md5(md5(md5(s))) FROM t"
    with cluster.connect() as db, cluster.connect() as reader:
        db.execute("CREATE TABLE t AS SELECT i, md5(i::text) s FROM generate_series(1, 4000000) i")
        for _ in range(2):
            db.execute(f"EXPLAIN ANALYZE {costly}")
        for n in range(5):
            reader.execute(f"DECLARE c{n} CURSOR WITH HOLD FOR {costly}")
        wait_until(lambda: all(each["kind"] != "instance" for each in cluster.workers[0].instances()), "rest")
        db.execute(f"EXPLAIN ANALYZE {costly}")
        assert reader.execute("MOVE ALL IN c0").statusmessage == "MOVE 4000000"
