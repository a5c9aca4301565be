"""Whatever a coordinator holds for clients, loads included, fits within its `memory` and the documented room."""

import base64
import contextlib
import io
import json
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import psycopg
import pyarrow as pa
import pytest
from adbc_driver_flightsql import dbapi

from cluster import Cluster, ask, memory_limit, settings, wait_until

MEMORY_MIB, ROOM_MIB = 512, 256
REFUSALS = {"53000", "53200", "54001"}
EXPONENTS = "[" + "1e100," * 2_500_000 + "0]"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Its `load-memory` is that of a settings file from when loads had theirs besides."""
    flags = settings(coordinator=f"memory={MEMORY_MIB}MiB load-memory=3GiB threads=4")
    with Cluster(tmp_path_factory.mktemp("cluster"), workers=1, flags=flags) as cluster:
        cluster.sql(f"""
            CREATE TABLE t (id INTEGER, s TEXT, j JSONB, b BYTEA) WITH (buckets = 1);
            CREATE TABLE wide ({", ".join(f"c{n} TEXT" for n in range(1600))}) WITH (buckets = 1);
            CREATE TABLE few WITH (buckets = 1) AS SELECT md5(i::text) AS s FROM generate_series(1, 12) i""")
        yield cluster
    assert not cluster.panics()


@pytest.fixture
def connect(cluster):
    """Opens connections, which stay open while the coordinator is held to its limit."""
    coordinator = cluster.coordinators[0]
    with memory_limit([coordinator], MEMORY_MIB + ROOM_MIB) as killed, contextlib.ExitStack() as stack:
        yield lambda: stack.enter_context(contextlib.closing(cluster.connect()))
    if killed:
        coordinator.start()
    assert not killed
    wait_until(lambda: coordinator.metric("berth_coordinator_reserved_bytes") == 0, "all memory to be given back")


def sqlstate(result):
    return (result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) or b"").decode()


def copy(db, target, *pieces):
    """The count of rows, or the SQLSTATE."""
    try:
        with (cursor := db.cursor()).copy(f"COPY {target}") as rows:
            for piece in pieces:
                rows.write(piece)
        return cursor.rowcount
    except psycopg.Error as error:
        return error.sqlstate


def post(cluster, body):
    """The reply's SQLSTATE, if it has one."""
    coordinator = cluster.coordinators[0]
    login = urlsplit(coordinator.url)
    secret = base64.b64encode(f"{login.username}:{login.password}".encode()).decode()
    headers = {"Authorization": f"Basic {secret}", "Content-Type": "application/json"}
    body = json.dumps(body, separators=(",", ":")).encode()
    try:
        urllib.request.urlopen(urllib.request.Request(f"{coordinator.http}/v1/sql", body, headers)).close()
    except urllib.error.HTTPError as error:
        return json.load(error)["error"]["sqlstate"]
    return None


def flight(cluster):
    login, url = urlsplit(cluster.coordinators[0].url), cluster.coordinators[0].http.replace("http", "grpc")
    options = {"username": login.username, "password": login.password}
    options["adbc.flight.sql.client_option.with_max_msg_size"] = str(64 << 20)
    return dbapi.connect(url, db_kwargs=options, autocommit=True)


def test_an_insert_that_repeats_a_parameter(connect):
    insert = b"INSERT INTO t (s) VALUES " + b",".join([b"($1)"] * 5000)
    assert sqlstate(connect().pgconn.exec_params(insert, [b"x" * 10**6], [25])) in REFUSALS


def test_an_insert_of_few_columns_into_a_wide_table(connect):
    db = connect()
    assert ask(db, "INSERT INTO wide (c0) VALUES " + ",".join(["('')"] * 2000)) is None
    assert ask(db, "INSERT INTO wide (c0) VALUES " + ",".join(["('')"] * 100_000)) in {None, *REFUSALS}


def test_prepared_inserts(connect):
    insert, db = b"INSERT INTO t (id) VALUES " + b",".join([b"(1)"] * 250_000), connect().pgconn
    assert any(sqlstate(db.prepare(b"s%d" % n, insert)) in REFUSALS for n in range(60))


def test_the_columns_that_statements_were_described_with(cluster, connect):
    db, coordinator = connect().pgconn, cluster.coordinators[0]
    db.prepare(b"wide", b"SELECT * FROM wide")
    assert db.describe_prepared(b"wide").nfields == 1600
    assert coordinator.metric("berth_coordinator_reserved_bytes") > 1600 * 32


@pytest.mark.parametrize("statement", ['SAVEPOINT "{}"', 'DECLARE "{}" CURSOR FOR SELECT 1'])
def test_long_names(connect, statement):
    db = connect()
    assert ask(db, "BEGIN;" + statement.format("x" * 1024)) is None
    assert ask(db, statement.format("x" * 1025)) == "54001"


def test_savepoints_and_first_rows_of_open_transactions_are_counted(cluster, connect):
    db, reserved = connect(), lambda: cluster.coordinators[0].metric("berth_coordinator_reserved_bytes")
    db.execute(f"BEGIN; SET application_name = '{'x' * 1000}';" + "SAVEPOINT s;" * 1000)
    wait_until(lambda: 1_000_000 < reserved() < 2_300_000, "the savepoints alone")
    before = reserved()
    db.execute(f"INSERT INTO t (s) VALUES ('{'x' * 900_000}')")
    wait_until(lambda: 900_000 < reserved() - before < 1_810_000, "the row, which is charged twice over")


def test_long_errors(connect):
    with pytest.raises(psycopg.errors.UndefinedColumn) as caught:
        connect().execute(f'SELECT "{"é" * 10**6}" FROM t')
    assert len(str(caught.value).encode()) < 13 << 10


def test_idle_cursors_over_long_values(connect):
    db, declared = connect(), []
    db.execute("BEGIN")
    for n in range(8):
        declared.append(ask(db, f"SAVEPOINT s; DECLARE c{n} CURSOR FOR SELECT repeat(s, 750000) FROM few"))
        db.execute("ROLLBACK TO s" if declared[-1] else "RELEASE s")
        time.sleep(0 if declared[-1] else 1)
    assert set(declared) == {None, "53000"}


def test_a_result_of_long_values_is_read_whole(connect):
    rows = connect().cursor().stream("SELECT repeat(s, 750000) FROM few")
    assert [len(value) for (value,) in rows] == [24_000_000] * 12


def test_long_values_as_arrow(cluster, connect):
    query, stream = "SELECT repeat(s, 500000) AS s FROM few", io.BytesIO()
    with connect().cursor().copy(f"COPY ({query}) TO STDOUT (FORMAT arrow)") as pieces:
        stream.writelines(pieces)
    with flight(cluster) as db, db.cursor() as cursor:
        cursor.execute(query)
        tables = [cursor.fetch_arrow_table(), pa.ipc.open_stream(stream.getvalue()).read_all()]
    assert [[len(value.as_py()) for value in table["s"]] for table in tables] == [[16_000_000] * 12] * 2


def test_what_a_short_request_makes_of_a_prepared_one(cluster, connect):
    db, coordinator = connect(), cluster.coordinators[0]
    db.execute("PREPARE p AS SELECT count(*) FROM generate_series(1, 9000000000000) /*" + "x" * 10**6 + "*/ i")
    with ThreadPoolExecutor(1) as pool:
        running = pool.submit(ask, db, "EXECUTE p")
        try:
            wait_until(lambda: coordinator.metric("berth_coordinator_reserved_bytes") > 5 * 10**6, "its copies")
        finally:
            wait_until(lambda: db.cancel() or running.done(), "its cancel")


def test_a_copy_that_has_sent_nothing_is_counted(cluster, connect):
    db, coordinator = connect(), cluster.coordinators[0]
    with db.cursor().copy("COPY wide FROM STDIN"):
        assert coordinator.metric("berth_coordinator_reserved_bytes") > 10**7


def test_jsonb_that_grows_as_it_is_read(cluster, connect):
    db = connect()
    assert copy(db, "t (j) FROM STDIN", "[" + "1e100," * 10**7 + "0]\n") == "53200"
    value = b"\1" + EXPONENTS.encode()
    header = b"PGCOPY\n\xff\r\n\0" + bytes(8) + b"\0\1" + len(value).to_bytes(4, "big")
    assert copy(db, "t (j) FROM STDIN (FORMAT binary)", header, value) == "53200"
    assert sqlstate(db.pgconn.exec_params(b"SELECT $1 IS NULL", [EXPONENTS.encode()], [3802])) == "53200"
    assert post(cluster, {"sql": "SELECT $1::jsonb IS NULL", "parameters": [EXPONENTS]}) == "53200"
    db.execute("BEGIN")
    assert copy(db, "t (j) FROM STDIN", json.dumps([{"id": n, "name": "1e5"} for n in range(100_000)]) + "\n") == 1


def repeated(value, rows):
    return pa.DictionaryArray.from_arrays(pa.array([0] * rows, pa.int8()), pa.array([value]))


def test_an_arrow_dictionary_of_long_bytes(connect):
    table, stream, db = pa.table({"b": repeated(b"x" * 50_000, 65_536)}), io.BytesIO(), connect()
    with pa.ipc.new_stream(stream, table.schema) as writer:
        writer.write_table(table)
    db.execute("SET statement_timeout = '5s'")
    assert copy(db, "t (b) FROM STDIN (FORMAT arrow)", stream.getvalue()) in (65_536, "57014")


def test_a_binary_copy_of_few_columns_into_a_wide_table(connect):
    db = connect()
    db.execute("SET statement_timeout = '5s'")
    data = b"PGCOPY\n\xff\r\n\0" + bytes(8) + b"\0\1\0\0\0\1x" * 65_536
    assert copy(db, "wide (c0) FROM STDIN (FORMAT binary)", data) in (65_536, "57014")


@pytest.mark.usefixtures("connect")
def test_a_flight_parameter_that_repeats_a_long_item(cluster):
    long = pa.array(["x" * 10**6], pa.string_view())
    views = pa.py_buffer(long.buffers()[1].to_pybytes()[:16] * 2000)
    items = pa.Array.from_buffers(pa.string_view(), 2000, [None, views, *long.buffers()[2:]])
    with flight(cluster) as db, db.cursor() as cursor:
        parameters = pa.record_batch({"$1": pa.ListArray.from_arrays([0, 2000], items)})
        with pytest.raises(dbapi.Error, match="53200"):
            cursor.execute("SELECT cardinality($1::text[])", parameters)


@pytest.mark.usefixtures("connect")
def test_http_requests_that_are_small_beside_what_they_make(cluster):
    with ThreadPoolExecutor(3) as pool:
        codes = pool.map(post, [cluster] * 3, [{"sql": "SELECT 1", "parameters": [0] * 7_000_000}] * 3)
        assert set(codes) <= {"08P01", "53000"}
    assert post(cluster, {"sql": "SELECT repeat(chr(1), 40000000 + length(s)) FROM few LIMIT 1"}) == "53200"


def test_a_comment_on_every_column_commits(connect):
    db = connect()
    with db.transaction():
        for n in range(800):
            db.execute(f"COMMENT ON COLUMN wide.c{n} IS '{n:01000}'")
        db.execute("SAVEPOINT s; COMMENT ON COLUMN wide.c0 IS 'undone'; COMMENT ON TABLE wide IS 'undone'")
        db.execute("ROLLBACK TO s; COMMENT ON COLUMN wide.c1 IS 'last'")
    comments = "SELECT description FROM pg_description WHERE objoid = 'wide'::regclass ORDER BY objsubid"
    assert ask(db, comments) == [("last" if n == 1 else f"{n:01000}",) for n in range(800)]


def test_a_large_load(connect):
    db = connect()
    db.execute("BEGIN")
    insert = "INSERT INTO t (s) SELECT repeat(md5(i::text), 300) FROM generate_series(1, 100000) i"
    assert db.execute(insert).rowcount == 100_000


def test_idle_loads_hold_up_nobody(start_cluster):
    cluster = start_cluster(workers=1, flags=settings(coordinator="load-memory=12MiB"))
    cluster.sql("CREATE TABLE t (s TEXT) WITH (buckets = 1)")
    line = "x" * 9983 + "\n"
    with contextlib.ExitStack() as stack:
        idle = [stack.enter_context(contextlib.closing(cluster.connect())) for _ in range(16)]
        # Each ends with just under its share of the moment. Together that would be more than there is.
        rows = [(4 << 20) // 10_300 // loads for loads in range(1, 17)]
        for db, count in zip(idle, rows, strict=True):
            db.execute("SET statement_timeout = '20s'; BEGIN; INSERT INTO t VALUES ('first'); SELECT count(*) FROM t")
            assert copy(db, "t FROM STDIN", line * count) == count
        for db in idle:
            db.execute("COMMIT")
    assert cluster.sql("SELECT count(*) FROM t") == [(16 + sum(rows),)]
