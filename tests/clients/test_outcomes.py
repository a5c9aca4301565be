"""A client is told what happened: after any error but 40003 nothing was committed, and only a whole upload commits."""

import base64
import contextlib
import itertools
import os
import socket
import struct
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import psycopg
import pyarrow as pa
import pytest
from adbc_driver_flightsql import dbapi
from pyarrow import flight

from cluster import ask, comes_true, wait_until
from keepers import freeze
from test_flight import connect
from test_http import post


@pytest.fixture(autouse=True)
def table(db):
    db.execute("DROP TABLE IF EXISTS t; CREATE TABLE t (n BIGINT)")


def stored(cluster):
    return [n for (n,) in cluster.sql("SELECT n FROM t ORDER BY n")]


def frame(kind, body=b""):
    return kind + struct.pack("!i", len(body) + 4) + body


def bind(sql, portal=b""):
    return frame(b"P", b"\0" + sql.encode() + bytes(3)) + frame(b"B", portal + bytes(8))


def execute(portal=b"", most=0):
    return frame(b"E", portal + b"\0" + struct.pack("!i", most))


SYNC = frame(b"S")


class Wire:
    """A session that also takes messages of the extended protocol as they are."""

    def __init__(self, cluster):
        self.db = cluster.connect(sslmode="disable")
        self.socket = socket.socket(fileno=os.dup(self.db.pgconn.socket))
        self.socket.settimeout(60)

    def replies(self):
        """Tags, SQLSTATEs and values, up to "ready" or the connection's end."""
        stream, seen = self.socket.makefile("rb"), []
        while "ready" not in seen and (head := stream.read(5)):
            kind, length = struct.unpack("!ci", head)
            body = stream.read(length - 4)
            if kind == b"E":
                seen += [field[1:].decode() for field in body.split(b"\0") if field[:1] == b"C"]
            elif kind in b"CDZ":
                seen.append({b"C": body[:-1], b"D": body[6:], b"Z": b"ready"}[kind].decode())
        return seen

    def send(self, messages):
        self.socket.sendall(messages + SYNC)
        return self.replies()[:-1]


@pytest.mark.without_history
def test_a_session_that_ends_during_its_commit_is_not_told_that_it_failed(start_cluster):
    cluster = start_cluster(workers=3)
    cluster.sql("CREATE TABLE t (n BIGINT) WITH (buckets = 1, replicas = 1)")
    [(holder,)] = cluster.sql("SELECT worker FROM system.replicas")
    witnesses = [worker for worker in cluster.workers if worker.name != holder]
    [catalog] = cluster.coordinators[0].data_dir.rglob("catalog.redb")
    numbers = itertools.count(0x15A3C7E9B2D400)

    def is_appended(n):
        """A commit's entry has the range of its rows, and compression leaves a number like this as it is."""
        return struct.pack(">d", n) in catalog.read_bytes()

    def hold_a_commit(is_in_block, sync):
        """Between its compare-and-swap and its reply. None if another change is held there, and it waits behind that."""
        wire, n = Wire(cluster), next(numbers)
        last = f"INSERT INTO t VALUES ({n})"
        if is_in_block:
            wire.db.execute(f"BEGIN; {last}")
            last = "COMMIT"
        wait_until(lambda: cluster.sql("SELECT count(*) FROM system.workers WHERE state = 'up'") == [(3,)], "workers")
        assert not is_appended(n)
        for worker in witnesses:
            freeze(worker)
        wire.socket.sendall(bind(last) + execute() + sync)
        if comes_true(lambda: is_appended(n), 2):
            return wire, n
        for worker in witnesses:
            worker.resume()
        wire.socket.close(), wire.db.close()
        return None

    def terminate(wire):
        cluster.sql(f"SELECT pg_terminate_backend({wire.db.info.backend_pid})")

    cases = [
        (True, SYNC, terminate, ["COMMIT", "ready"]),
        (False, SYNC, terminate, ["INSERT 0 1", "ready"]),
        (True, b"", terminate, ["40003"]),
        (False, SYNC, lambda wire: wire.socket.shutdown(socket.SHUT_WR), ["40003"]),
    ]
    for is_in_block, sync, end, told in cases:
        wire, n = wait_until(partial(hold_a_commit, is_in_block, sync), "a commit to be held", 300)
        end(wire)
        for worker in witnesses:
            worker.resume()
        # Workers that stay silent for too long make the outcome unknown, which is no lie either.
        assert wire.replies() in (told, ["40003", "ready"], ["40003"])
        assert n in stored(cluster)


@pytest.mark.parametrize("wrong", ["SELEC 1", "SELECT 1 +", "UPDATE t SET n = (1", "SELECT 'open"])
def test_a_request_with_a_syntax_error_commits_nothing(access, db, wrong):
    sql = f"BEGIN; INSERT INTO t VALUES (1); COMMIT; SELECT 1; {wrong}"
    assert ask(db, sql) == "42601"
    assert post(access, "/v1/sql", {"sql": sql})[1]["error"]["sqlstate"] == "42601"
    assert stored(access.cluster) == []


def test_an_http_error_does_not_hide_a_commit(access):
    def error(sql):
        return post(access, "/v1/sql", {"sql": sql})[1].get("error")

    committed = "BEGIN; INSERT INTO t VALUES (1); COMMIT; "
    for rest in ["SELECT * FROM misspelt", "BEGIN; INSERT INTO t VALUES (2)", "INSERT INTO t VALUES (2); SELECT 1 / 0"]:
        told = error(committed + rest)
        assert told["sqlstate"] == "40003" and "committed up to its statement 3" in told["message"]
    assert error(committed + "SELECT * FROM t") is None
    assert error("BEGIN; SELECT 1; COMMIT; SELECT * FROM misspelt")["sqlstate"] == "42P01"
    assert stored(access.cluster) == [1] * 4


def field(number, body):
    return bytes([number << 3 | 2, len(body)]) + body


def test_a_flight_upload_that_is_cancelled_commits_nothing(access):
    """Each ends by its deadline, which the client tells the coordinator as it does a cancel."""
    client = flight.connect(access.coordinator.http.replace("http", "grpc"))
    headers = [(b"authorization", b"Basic " + base64.b64encode(":".join(access.admin).encode()))]
    handle = b'{"sql": "INSERT INTO t VALUES ($1)", "parameters": []}'
    commands = {b"CommandPreparedStatementUpdate": field(1, handle), b"CommandStatementIngest": field(2, b"t")}

    def upload(name, is_whole):
        command = field(1, b"type.googleapis.com/arrow.flight.protocol.sql." + name) + field(2, commands[name])
        batch = pa.record_batch({"n": [int(is_whole)]})
        options = flight.FlightCallOptions(headers=headers, timeout=60 if is_whole else 1)
        with contextlib.nullcontext() if is_whole else pytest.raises(flight.FlightTimedOutError):
            writer, reply = client.do_put(flight.FlightDescriptor.for_command(command), batch.schema, options)
            writer.write_batch(batch)
            if is_whole:
                writer.done_writing()
            reply.read()
            writer.close()

    with ThreadPoolExecutor(20) as pool:
        list(pool.map(upload, [*commands] * 10, [False] * 20))
    for name in commands:
        upload(name, True)
    assert stored(access.cluster) == [1, 1]


def test_flight_parameters_with_no_row_run_nothing(access):
    insert, nothing = "INSERT INTO t VALUES ($1)", pa.record_batch({"n": pa.array([], pa.int64())})
    with connect(access, *access.admin) as connection, connection.cursor() as cursor:
        cursor.execute(insert, [1])
        cursor.executemany(insert, nothing.schema.empty_table())
        cursor.execute(insert, nothing.schema.empty_table())
        # The driver does not send a batch that is empty.
        for run in (cursor.execute, cursor.executemany):
            with pytest.raises(dbapi.Error, match="no row of parameters"):
                cursor.execute(insert, [1])
                run(insert, nothing)
        cursor.execute(insert, [2])
        for empty in (nothing, nothing.schema.empty_table()):
            cursor.execute("SELECT $1::bigint", [3])
            with pytest.raises(dbapi.Error, match="row of parameters"):
                cursor.execute("SELECT $1::bigint", empty)
    assert stored(access.cluster) == [1, 1, 1, 2]


def test_a_held_cursor_that_has_failed_does_not_end_as_if_whole(access, db):
    db.execute("CREATE TABLE long WITH (buckets = 64) AS SELECT n::text FROM generate_series(1, 1000000) AS g(n)")
    declare = "DECLARE c CURSOR WITH HOLD FOR SELECT repeat(n, 40) AS held FROM long"
    db.execute(declare)
    [query] = access.running("AS held")
    access.cluster.sql(f"CANCEL QUERY '{query}'")
    assert [ask(db, sql) for sql in ("MOVE ALL IN c", "FETCH 1 FROM c", "MOVE 1 IN c")] == ["57014", "42000", "42000"]
    db.execute(f"CLOSE c; {declare}")
    assert ask(db, "SELECT 1 / 0") == "22012" and len(ask(db, "FETCH 1 FROM c")) == 1
    assert ask(db, "SET LOCAL statement_timeout = 1; MOVE ALL IN c") == "57014"
    assert ask(db, "FETCH 1 FROM c") == "42000"


def test_rollback_to_closes_just_the_cursors_and_portals_that_came_later(cluster):
    wire, query = Wire(cluster), "SELECT n FROM t ORDER BY n"
    wire.db.execute(f"BEGIN; INSERT INTO t VALUES (1), (2); DECLARE early CURSOR FOR {query}")
    assert wire.send(bind(query, b"first")) == []
    wire.db.execute(f"SAVEPOINT s; DELETE FROM t; INSERT INTO t VALUES (99); DECLARE late CURSOR WITH HOLD FOR {query}")
    assert wire.send(bind(query, b"second")) == []
    wire.db.execute("SAVEPOINT inner_one; RELEASE inner_one")
    assert wire.send(execute(b"first", 1)) == ["1"]
    wire.db.execute("ROLLBACK TO s")
    assert wire.send(execute(b"second")) == ["34000"]
    wire.db.execute("ROLLBACK TO s")
    assert ask(wire.db, "FETCH ALL FROM late") == "34000"
    wire.db.execute("ROLLBACK TO s")
    assert wire.send(execute(b"first")) == ["2", "SELECT 1"]
    assert ask(wire.db, "FETCH ALL FROM early") == [(1,), (2,)]
    wire.db.execute("ROLLBACK")


def test_describe_of_a_portal_has_no_effect(cluster):
    wire, described = Wire(cluster), bind("SELECT set_config('application_name', 'set', false)") + frame(b"D", b"P\0")
    assert wire.send(described) == []
    assert ask(wire.db, "SHOW application_name") != [("set",)]
    assert wire.send(described + execute()) == ["set", "SELECT 1"]
    assert ask(wire.db, "SHOW application_name") == [("set",)]


def test_a_read_only_transaction_stays_so(cluster, db):
    for since in ("SELECT * FROM t", "SAVEPOINT s"):
        for lift in ("SET TRANSACTION READ WRITE", "BEGIN READ WRITE"):
            assert ask(db, f"BEGIN READ ONLY; {since}; {lift}") == "25001"
            db.execute("ROLLBACK")
    db.execute("BEGIN READ ONLY; SET TRANSACTION READ WRITE; INSERT INTO t VALUES (1); COMMIT")
    db.execute("SET default_transaction_read_only = on")
    for lift in ("SET default_transaction_read_only = off", "RESET ALL"):
        assert ask(db, f"BEGIN; {lift}; INSERT INTO t VALUES (2)") == "25006"
        db.execute("ROLLBACK")
    db.execute("RESET default_transaction_read_only")
    assert stored(cluster) == [1]


@pytest.mark.parametrize("prepare", [False, True])
@pytest.mark.parametrize(
    "sql",
    [
        "ALTER ROLE nobody PASSWORD 'hush'",
        "ALTER ROLE nobody PASSWORD hush",
        "BACKUP TO 'nowhere' WITH (aws_secret_access_key = 'hush')",
        "RESTORE FROM 'nowhere' WITH (token = 'hush')",
    ],
)
def test_no_secret_is_shown_of_a_session(cluster, db, sql, prepare):
    with pytest.raises(psycopg.Error):
        db.execute(sql, prepare=prepare)
    [(shown,)] = cluster.sql(f"SELECT query FROM pg_stat_activity WHERE pid = {db.info.backend_pid}")
    assert sql.startswith(shown) and "hush" not in shown


@pytest.mark.parametrize("is_pipeline", [False, True])
def test_a_statement_whose_session_is_terminated_is_told_so(cluster, endless, is_pipeline):
    wire, statements = Wire(cluster), ["INSERT INTO t VALUES (1)", endless, "INSERT INTO t VALUES (2)"]
    pipeline = b"".join(bind(sql) + execute() for sql in statements) + SYNC
    wire.socket.sendall(pipeline if is_pipeline else frame(b"Q", ";".join(statements).encode() + b"\0"))
    pid = wire.db.info.backend_pid
    running = f"SELECT 1 FROM pg_stat_activity WHERE pid = {pid} AND query LIKE 'SELECT max%%'"
    wait_until(lambda: cluster.sql(running), "the query to run")
    cluster.sql(f"SELECT pg_terminate_backend({pid})")
    assert (wire.replies(), stored(cluster)) == (["INSERT 0 1", "57P01"], [])
