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


def test_a_numeric_goes_as_a_decimal_if_the_statement_shows_its_places_and_otherwise_as_text(cursor):
    cursor.execute("CREATE TABLE tolls (plain NUMERIC, d DECIMAL(15, 2), j JSONB)")
    cursor.execute("""INSERT INTO tolls VALUES (1e-40, 2, '{"price": 2.50}')""")
    for value, kind, wanted in [
        ("plain", pa.string(), f"{Decimal('1e-40'):f}"),
        ("sum((j->>'price')::numeric)", pa.string(), "2.50"),
        ("round(plain, 2)", pa.decimal128(38, 2), 0),
        ("sum(d * (1 - d) * (1 + d))", pa.decimal128(38, 6), -6),
        ("coalesce(sum(d), 0)", pa.decimal128(38, 2), 2),
        ("(SELECT avg(d) / 3 FROM tolls)", pa.decimal128(38, 16), Decimal("0.6666666666666667")),
        ("ARRAY[d, 1]", pa.list_(pa.decimal128(38, 2)), [2, 1]),
        ("ARRAY[plain * 0]", pa.list_(pa.string()), ["0." + "0" * 40]),
    ]:
        cursor.execute(f"WITH found AS (SELECT {value} AS v FROM tolls) SELECT v FROM found")
        column = cursor.fetch_arrow_table()["v"]
        assert (column.type, column.to_pylist()) == (kind, [wanted]), value
    for value in ["d / 1e20", "d * 1e30 / 3"]:
        with pytest.raises((dbapi.Error, OSError, pa.ArrowException), match="does not fit"):
            cursor.execute(f"SELECT {value} FROM tolls")
            cursor.fetch_arrow_table()


def test_no_bytes_or_text_from_a_client_is_taken_for_a_numeric_or_for_json(cursor):
    rows = pa.table({"b": pa.array([b"\0" * 12], pa.binary_view()), "t": pa.array(["{"], pa.large_string())})
    cursor.adbc_ingest("ingested_views", rows)
    cursor.execute("SELECT pg_typeof(b)::text, pg_typeof(t)::text, t FROM ingested_views")
    assert cursor.fetchall() == [("bytea", "text", "{")]
    cursor.execute("CREATE TABLE ingested_numbers (b NUMERIC, t TEXT)")
    with pytest.raises(dbapi.Error, match="cannot go into"):
        cursor.adbc_ingest("ingested_numbers", rows, mode="append")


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


def test_files_are_exported_queried_and_loaded(cursor, tmp_path):
    cursor.execute("CREATE TABLE moved AS SELECT 7 AS n")
    cursor.execute(f"COPY moved TO '{tmp_path}' (FORMAT parquet)")
    cursor.execute(f"COPY moved FROM '{tmp_path}' (FORMAT parquet)")
    for _ in range(2):
        cursor.execute(f"COPY moved FROM '{tmp_path}' (FORMAT parquet, RESUME moved_files)")
    cursor.execute(f"SELECT n FROM moved JOIN read_parquet('{tmp_path}') USING (n)")
    assert cursor.fetchall() == [(7,)] * 3
