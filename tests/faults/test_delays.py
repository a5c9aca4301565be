"""One fault at a time, or none, may delay a statement. It does not fail it, or keep it waiting for long."""

import base64
import contextlib
import http.client
import json
import os
import select
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from urllib.parse import urlsplit

import psycopg
import pytest
from pyarrow import flight

import machines
from cluster import Cluster, ask, fill, settings, wait_until
from known_bugs import expect, known_bug

pytestmark = pytest.mark.usefixtures("uncached")
LIGHT = settings(worker="threads=1")
TOLD_WITHIN_S = 25


@pytest.mark.root
def test_a_load_goes_through_a_slow_link(tmp_path):
    flags = settings("threads=1", "load-memory=1GiB")
    with machines.own_network(), Cluster(tmp_path / "cluster", workers=9, flags=flags) as cluster:
        machines.throttle(cluster.coordinators[0], cluster.workers, "100mbit")
        cluster.sql("CREATE TABLE t (x bigint, body bytea) WITH (buckets = 36)")

        def load(rows):
            with cluster.connect() as db, db.cursor().copy("COPY t FROM STDIN") as copy:
                for x in range(rows):
                    copy.write_row((x, os.urandom(1000)))

        load(2000)
        load(40_000)
        assert cluster.sql("SELECT count(*) FROM t") == [(42_000,)]


@pytest.mark.root
def test_a_replicated_table_goes_through_the_coordinator(start_cluster):
    cluster = start_cluster(workers=9, flags=LIGHT)
    with cluster.connect() as db:
        db.execute("CREATE TABLE t WITH (buckets = 90) AS SELECT x, x % 10 AS k FROM generate_series(1, 100000) x")
        db.execute("CREATE TABLE plain WITH (buckets = 4) AS SELECT generate_series(0, 4) AS k")
        db.execute("CREATE TABLE copied WITH (replicated = true) AS SELECT generate_series(0, 4) AS k")

        def joins(table):
            db.execute(f"INSERT INTO {table} VALUES (-1)")
            return ask(db, f"SELECT count(*) FROM t JOIN {table} USING (k)") == [(50000,)]

        assert joins("copied")
        with machines.cut(cluster.workers, cluster.workers):
            assert joins("plain")
            assert joins("copied")


@pytest.mark.root
def test_commits_learn_together_that_etcd_is_away(start_cluster):
    cluster = start_cluster(workers=3, coordinators=2)
    fill(cluster)
    sessions = [cluster.connect(1) for _ in range(12)]
    for db in sessions:
        db.execute("BEGIN; INSERT INTO numbers VALUES (1)")
    with machines.cut(cluster.coordinators[1:], cluster.catalogs), ThreadPoolExecutor(len(sessions)) as pool:
        began = time.monotonic()
        assert set(pool.map(lambda db: ask(db, "COMMIT"), sessions)) == {"58000"}
        assert time.monotonic() - began < TOLD_WITHIN_S


@pytest.mark.root
def test_a_coordinator_that_is_starting_holds_no_client(start_cluster):
    cluster = start_cluster(workers=3, coordinators=2)
    starting = cluster.coordinators[0]
    with machines.cut([starting], cluster.catalogs):
        starting.restart(wait=False)
        time.sleep(2)
        try:
            starting.connect(connect_timeout=TOLD_WITHIN_S).close()
        except psycopg.OperationalError as error:
            assert not isinstance(error, psycopg.errors.ConnectionTimeout)
        finally:
            starting.kill()


def test_two_restarts_in_turn_do_not_fail_a_query(start_cluster):
    cluster, rows = start_cluster(workers=3, flags=LIGHT), 3000
    cluster.sql(f"CREATE TABLE t WITH (buckets = 24) AS SELECT generate_series(1, {rows}) AS x")
    slow = "SELECT sum(levenshtein(repeat('a', {0}) || x::text, repeat('a', {0})))::bigint FROM t"
    length, took = 250, 0
    while took < 2.5:
        length = int(length * 1.5)
        cluster.sql(slow.format(length))
        # By CPU time: on a busy host the clock would choose a query that ends before the second restart.
        [(cpu_ms,)] = cluster.sql("SELECT max(cpu_ms) FROM system.queries")
        took = cpu_ms / 1000 / len(cluster.workers)
    with cluster.connect() as db, ThreadPoolExecutor() as pool:
        answer = pool.submit(ask, db, slow.format(2 * length))
        for worker in cluster.workers[1:]:
            time.sleep(1)
            wait_until(worker.instances, f"{worker.name} to have work of the query")
            worker.restart()
        assert answer.result() == [(sum(len(str(x)) for x in range(1, rows + 1)),)]


def rows_despite_a_kill(cluster, sql, meanwhile=lambda: time.sleep(1.5)):
    with cluster.connect() as db:
        db.execute(f"BEGIN; DECLARE c CURSOR FOR {sql}")
        first = db.execute("FETCH 1000 FROM c").fetchall()
        meanwhile()
        victim = max(cluster.workers, key=lambda worker: len(worker.instances()))
        victim.kill()
        try:
            return first + db.execute("FETCH ALL FROM c").fetchall()
        finally:
            victim.start()
            wait_until(lambda: cluster.sql("SELECT bool_and(state = 'up') FROM system.workers")[0][0], "all to be up")


@pytest.fixture(scope="module")
def notes(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("notes"), flags=settings("threads=2", "seal-after=2s")) as cluster:
        cluster.sql("""
            CREATE TABLE s (id BIGINT PRIMARY KEY, customer BIGINT, f FLOAT8, note TEXT) WITH (buckets = 32);
            INSERT INTO s SELECT i, i * 7919 % 600000, i * 0.25, repeat(md5(i::text), 4) FROM generate_series(1::bigint, 1500000) i;
            CREATE TABLE c (x BIGINT, customer BIGINT, name TEXT) WITH (buckets = 32);
            INSERT INTO c SELECT i + 5, i, repeat(md5(i::text), 2) FROM generate_series(0, 599999) i""")
        yield cluster
    assert not cluster.panics()


def test_a_result_with_one_possible_order_is_made_again(notes):
    ids = list(range(1, 1_500_001))
    ranked = rows_despite_a_kill(notes, "SELECT id, note, rank() OVER (ORDER BY id) FROM s")
    assert sorted(id for id, _, rank in ranked if id == rank) == ids and len(ranked) == len(ids)
    for sql, (column, expected) in {
        "SELECT id, note, name FROM s JOIN c USING (customer) ORDER BY customer, id": (
            0,
            sorted(ids, key=lambda id: id * 7919 % 600000),
        ),
        "SELECT note, count(*), max(id) FROM s GROUP BY note ORDER BY 3": (2, ids),
        "SELECT id, note FROM s ORDER BY id LIMIT 1400000": (0, ids[:1_400_000]),
    }.items():
        is_right = [row[column] for row in rows_despite_a_kill(notes, sql)] == expected
        assert is_right, sql


def test_everyday_large_results_are_made_again(notes):
    def change_rows():
        for second in range(30):
            notes.sql(f"UPDATE s SET f = f + 1 WHERE id % 5000 = {second}")
            time.sleep(1)

    for aggregate in "avg(customer)", "sum(f)":
        rows = rows_despite_a_kill(notes, f"SELECT note, {aggregate} FROM s GROUP BY 1")
        assert len(rows) == len({note for note, _ in rows}) == 1_500_000, aggregate
    rows = rows_despite_a_kill(notes, "SELECT * FROM s WHERE id <= 500000", change_rows)
    assert sorted((id, f) for id, _, f, _ in rows) == [(id, id * 0.25) for id in range(1, 500_001)]


def test_a_coordinator_that_stops_finishes_its_replies(start_cluster):
    cluster, rows = start_cluster(workers=1), 300_000
    cluster.sql(f"CREATE TABLE t AS SELECT n, repeat('x', 80) || n AS note FROM generate_series(1, {rows}) n")
    coordinator, login = cluster.coordinators[0], urlsplit(cluster.url)
    basic = "Basic " + base64.b64encode(f"{login.username}:{login.password}".encode()).decode()
    connection = http.client.HTTPConnection(urlsplit(coordinator.http).netloc)
    body = json.dumps({"sql": "UPDATE t SET note = note || '!' RETURNING *"})
    connection.request("POST", "/v1/sql", body, {"Authorization": basic, "Content-Type": "application/json"})
    reply = connection.getresponse()
    assert reply.status == 200
    os.kill(coordinator.pid, signal.SIGTERM)
    time.sleep(5)
    assert len(json.load(reply)["results"][0]["rows"]) == rows
    wait_until(lambda: "stopped" in coordinator.log.read_text(), "the stop")
    assert "work unfinished" not in coordinator.log.read_text()


def test_libpq_gets_the_end_of_a_reply_of_long_rows_from_a_coordinator_that_stops(start_cluster):
    cluster, rows = start_cluster(workers=1), 300
    cluster.sql(f"CREATE TABLE t AS SELECT repeat('x', 100000) || n AS note FROM generate_series(1, {rows}) n")
    coordinator = cluster.coordinators[0]
    with cluster.connect(sslmode="require") as db:
        for taken, _ in enumerate(db.cursor().stream("TABLE t"), 1):
            if taken == 1:
                os.kill(coordinator.pid, signal.SIGTERM)
            # So that the coordinator is done first.
            time.sleep(0.005)
        assert taken == rows and ask(db, "SELECT 1") in ("57P01", "lost")
    wait_until(lambda: not coordinator.is_running(), "the stop")


def read_by_flight(coordinator, sql, begun):
    def field(tag, value):
        return bytes([tag, len(value)]) + value

    kind = b"type.googleapis.com/arrow.flight.protocol.sql.CommandStatementQuery"
    command = flight.FlightDescriptor.for_command(field(10, kind) + field(18, field(10, sql)))
    login, address = urlsplit(coordinator.url), urlsplit(coordinator.http).netloc
    with flight.connect(f"grpc://{address}", generic_options=[("grpc.enable_http_proxy", 0)]) as client:
        options = flight.FlightCallOptions(headers=[client.authenticate_basic_token(login.username, login.password)])
        batches = client.do_get(client.get_flight_info(command, options).endpoints[0].ticket, options)
        begun()
        return sum(chunk.data.num_rows for chunk in batches)


def read_while_pipelining(coordinator, sql, begun):
    with contextlib.closing(coordinator.connect()) as db:
        wire = db.pgconn
        wire.enter_pipeline_mode()
        wire.send_query_params(sql, None)
        wire.pipeline_sync()
        select.select([wire.socket], [], [])
        begun()
        while wire.is_busy():
            wire.send_query_params(b"SELECT 1", None)
            wire.pipeline_sync()
            select.select([wire.socket], [], [])
            wire.consume_input()
        return wire.get_result().ntuples


@pytest.mark.root
@pytest.mark.parametrize("read", [read_by_flight, read_while_pipelining])
def test_a_coordinator_that_stops_finishes_its_replies_over_a_slow_link(tmp_path, read):
    with machines.own_network(), Cluster(tmp_path / "cluster", workers=1) as cluster:
        coordinator, rows = cluster.coordinators[0], 50_000
        cluster.sql(f"CREATE TABLE t AS SELECT n, repeat('x', 80) || n AS note FROM generate_series(1, {rows}) n")
        machines.throttle(coordinator, [SimpleNamespace(host="127.0.0.1")], "20mbit")
        assert read(coordinator, b"TABLE t", lambda: os.kill(coordinator.pid, signal.SIGTERM)) == rows
        wait_until(lambda: "stopped" in coordinator.log.read_text(), "the stop")
        assert "work unfinished" not in coordinator.log.read_text()


def commit_after_restarts(cluster, count):
    """The outcome of an UPDATE whose block is open while two workers restart in turn, under a feed of other keys."""
    cluster.sql("CREATE TABLE t (k BIGINT PRIMARY KEY, v BIGINT) WITH (buckets = 1); INSERT INTO t VALUES (0, 0)")
    done = threading.Event()

    def feed():
        with cluster.connect() as db:
            while not done.wait(0.02):
                ask(db, "INSERT INTO t VALUES (%s, 0)", [time.monotonic_ns()])

    with cluster.connect() as db, ThreadPoolExecutor() as pool:
        db.execute("BEGIN; UPDATE t SET v = 1 WHERE k = 0")
        feeding = pool.submit(feed)
        try:
            for worker in cluster.workers[:count]:
                worker.stop()
                time.sleep(4)
                worker.start()
                wait_until(lambda: not worker.metric("berth_replicas_lagging"), f"{worker.name} to catch up")
                time.sleep(3)
            return ask(db, "COMMIT")
        finally:
            done.set()
            feeding.result()


def test_restarts_in_turn_do_not_fail_an_open_update(start_cluster):
    assert commit_after_restarts(start_cluster(workers=3), 2) is None


def test_restarts_of_every_replica_do_not_fail_an_open_update(start_cluster):
    assert commit_after_restarts(start_cluster(workers=3), 3) is None


@known_bug("two zones: with one worker down, commits fail where it has a bucket's only replica in its zone")
def test_one_failed_worker_fails_no_commit_in_two_zones(start_cluster):
    cluster = start_cluster(workers=4)
    fill(cluster)
    cluster.sql("DRAIN WORKER 'w1'")
    wait_until(lambda: cluster.sql("SELECT 1 FROM system.workers WHERE state = 'removed'"), "the drain")
    cluster.node("w2").kill()
    with cluster.connect() as db:
        expect(ask(db, "INSERT INTO numbers SELECT generate_series(1, 1000)") is None)


def test_idle_http_and_flight_clients_do_not_hold_up_a_stop(start_cluster):
    cluster = start_cluster(workers=1)
    coordinator, login = cluster.coordinators[0], urlsplit(cluster.url)
    address = urlsplit(coordinator.http).netloc
    basic = "Basic " + base64.b64encode(f"{login.username}:{login.password}".encode()).decode()
    idle, stranger = http.client.HTTPConnection(address), http.client.HTTPConnection(address)
    idle.request("POST", "/v1/sql", '{"sql": "SELECT 1"}', {"Authorization": basic, "Content-Type": "application/json"})
    assert json.load(idle.getresponse())["results"]
    stranger.connect()
    with flight.connect(f"grpc://{address}", generic_options=[("grpc.enable_http_proxy", 0)]) as client:
        client.authenticate_basic_token(login.username, login.password)
        began = time.monotonic()
        coordinator.stop()
        assert time.monotonic() - began < TOLD_WITHIN_S
