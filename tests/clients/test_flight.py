from concurrent.futures import ThreadPoolExecutor
from datetime import date
from decimal import Decimal

import pyarrow as pa
import pytest
from adbc_driver_flightsql import DatabaseOptions, dbapi


def connect(access, name, password):
    options = {
        "username": name,
        "password": password,
        DatabaseOptions.TLS_ROOT_CERTS.value: access.authority.read_text(),
    }
    return dbapi.connect(access.coordinator.http.replace("http", "grpc+tls"), db_kwargs=options, autocommit=True)


@pytest.fixture
def cursor(access):
    with connect(access, *access.admin) as connection, connection.cursor() as cursor:
        yield cursor


def test_statements_and_parameters(cursor):
    cursor.execute("CREATE TABLE fees (id BIGINT, fee DECIMAL(9,2), day DATE, note TEXT)")
    rows = [(1, Decimal("1.50"), date(2026, 1, 1), "né"), (2, Decimal("-0.25"), None, None)]
    cursor.executemany("INSERT INTO fees VALUES ($1, $2, $3, $4)", rows)
    assert cursor.rowcount == 2
    cursor.execute("SELECT * FROM fees WHERE id >= $1 ORDER BY id", [1])
    assert cursor.fetchall() == rows
    cursor.execute("SELECT note FROM fees WHERE false")
    assert cursor.fetch_arrow_table() == pa.table({"note": pa.array([], pa.string())})
    with pytest.raises(dbapi.ProgrammingError, match="42703"):
        cursor.execute("SELECT absent FROM fees")


def test_every_kind_of_bytes_is_a_bytea(cursor):
    cursor.execute("CREATE TABLE blobs (b BYTEA)")
    for kind in pa.binary(), pa.large_binary(), pa.binary_view():
        cursor.executemany("INSERT INTO blobs VALUES ($1)", pa.table({"b": pa.array([b"a\xff"], kind)}))
    cursor.execute("SELECT b FROM blobs")
    assert cursor.fetchall() == [(b"a\xff",)] * 3


def test_a_uuid_is_bound_as_it_was_given(cursor):
    text = "80000000-0000-0000-0000-000000000005"
    cursor.execute(f"CREATE TABLE tagged AS SELECT '{text}'::UUID AS u, '{text}' AS s")
    cursor.execute("SELECT u FROM tagged")
    cursor.executemany("INSERT INTO tagged VALUES ($1, $1)", cursor.fetch_arrow_table())
    cursor.execute("SELECT u::TEXT, s FROM tagged")
    assert cursor.fetchall() == [(text, text)] * 2


def test_a_large_table_goes_in_and_streams_out(cursor):
    table = pa.table({"n": range(300_000), "word": [f"word number {n}" for n in range(300_000)]})
    assert cursor.adbc_ingest("words", table.slice(0, 1000)) == 1000
    assert cursor.adbc_ingest("words", table.slice(1000).to_reader(50_000), mode="append") == 299_000
    cursor.execute("SELECT * FROM words ORDER BY n")
    assert cursor.fetch_arrow_table() == table


def test_browsing(cursor):
    cursor.execute("CREATE TABLE browsed (id INTEGER, name TEXT)")
    connection = cursor.connection
    assert connection.adbc_get_info()["vendor_name"] == "Berth"
    assert connection.adbc_get_table_schema("browsed") == pa.schema({"id": pa.int32(), "name": pa.string()})
    [catalog] = connection.adbc_get_objects(db_schema_filter="public", table_name_filter="brow%").read_all().to_pylist()
    assert [table["table_name"] for table in catalog["catalog_db_schemas"][0]["db_schema_tables"]] == ["browsed"]


def test_flight_cancel(cursor, access, endless):
    with ThreadPoolExecutor() as pool:
        running = pool.submit(cursor.execute, endless)
        access.wait_running("test_flight_cancel")
        cursor.adbc_cancel()
        assert isinstance(running.exception(), dbapi.Error)
    access.wait_freed("test_flight_cancel")


def test_logins_and_roles(access):
    with pytest.raises(dbapi.Error, match="28P01"):
        connect(access, access.admin[0], "guess")
    anonymous = dbapi.connect(access.coordinator.http.replace("http", "grpc"), autocommit=True)
    with anonymous, anonymous.cursor() as cursor, pytest.raises(dbapi.Error, match="28P01"):
        cursor.execute("SELECT 1")
    with (
        connect(access, *access.reader) as reader,
        reader.cursor() as cursor,
        pytest.raises(dbapi.Error, match="42501"),
    ):
        cursor.execute("CREATE TABLE refused (n INTEGER)")
