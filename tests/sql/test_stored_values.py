"""A value that is stored reads back as itself, and its row can be deleted. Any other is refused."""

import struct

import psycopg
import pyarrow
import pyarrow.parquet
import pytest
from adbc_driver_flightsql import dbapi as flight

from cluster import ask

TIME, DATES, TIMESTAMPS = 1083, 1182, 1115


def binary_array(item_type, item):
    return struct.pack("!6i", 1, 0, item_type, 1, 1, len(item)) + item


@pytest.mark.parametrize("items", [["\u00a0a", "b\u3000"], ["\u00a0"], ["\va", "\t", "b\v"], ["\u2003null"]])
def test_an_array_keeps_the_spaces_at_its_ends(db, items):
    db.execute("CREATE TEMP TABLE spaced (k INTEGER, v TEXT[])")
    db.execute("INSERT INTO spaced VALUES (1, %b)", [items])
    with db.transaction():
        assert db.execute("UPDATE spaced SET k = 2 RETURNING v", binary=True).fetchall() == [(items,)]
        assert db.execute("DELETE FROM spaced RETURNING v", binary=True).fetchall() == [(items,)]


@pytest.mark.parametrize(
    ("kind", "oid", "value"),
    [
        ("TIME", TIME, struct.pack("!q", 25 * 3600 * 10**6)),
        ("TIME", TIME, struct.pack("!q", -1)),
        ("DATE[]", DATES, binary_array(1082, struct.pack("!i", -(2**31)))),
        ("TIMESTAMP[]", TIMESTAMPS, binary_array(1114, struct.pack("!q", -(2**60)))),
    ],
)
def test_a_binary_value_that_has_no_literal_is_refused(db, kind, oid, value):
    db.execute(f"CREATE TEMP TABLE odd (k INTEGER, v {kind})")
    for insert in [b"INSERT INTO odd VALUES (1, $1)", b"INSERT INTO odd SELECT 1, $1"]:
        assert db.pgconn.exec_params(insert, [value], [oid], [1]).error_field(ord("C")) in (
            b"22P02",
            b"22008",
            b"0A000",
        )
    assert db.execute("SELECT count(*) FROM odd").fetchone() == (0,)


def test_an_array_is_stored_up_to_its_limit(db):
    db.execute("CREATE TEMP TABLE many (k INTEGER, v INTEGER[])")
    insert = "INSERT INTO many SELECT 1, array_agg(g % 10) FROM generate_series(1, {}) g"
    db.execute(insert.format(2**20))
    with pytest.raises(psycopg.errors.StatementTooComplex):
        db.execute(insert.format(2**20 + 1))
    assert db.execute("DELETE FROM many RETURNING cardinality(v)").fetchall() == [(2**20,)]


def test_long_bytes_read_back(db):
    value = bytes(range(256)) * (22 << 10)
    db.execute("CREATE TEMP TABLE files (k INTEGER, v BYTEA)")
    db.execute("INSERT INTO files VALUES (1, %b)", [value])
    assert db.execute("SELECT v FROM files", binary=True).fetchone() == (value,)


@pytest.mark.parametrize(("form", "length"), [(0, 2 * 6 + 4), (1, 12 + 8 * 6 + 5)])
def test_the_text_of_nested_arrays_does_not_double_with_each_level(db, form, length):
    nested = "SELECT " + "ARRAY[" * 6 + "'\"'" + "]" * 6
    assert len(db.pgconn.exec_params(nested.encode(), [], result_format=form).get_value(0, 0)) == length


def test_a_materialized_view_groups_equal_jsonb_values(db):
    db.execute("CREATE TABLE document (id INTEGER, j JSONB)")
    db.execute("INSERT INTO document VALUES (1, '1'), (2, '1.0'), (3, '2.50')")
    db.execute("CREATE MATERIALIZED VIEW by_document AS SELECT j, count(*) AS n FROM document GROUP BY j")
    assert db.execute("SELECT j::text, n FROM by_document ORDER BY n").fetchall() == [("2.50", 1), ("1", 2)]


@pytest.mark.parametrize(("kind", "value"), [("NUMERIC", "n / 100.0"), ("UUID", "md5(n::text)::uuid")])
def test_distinct_values_of_any_column_are_counted_in_little_memory(db, kind, value):
    db.execute(f"CREATE TEMP TABLE many (n INT, v {kind})")
    db.execute(f"INSERT INTO many SELECT n, {value} FROM generate_series(1, 400000) n")
    db.execute("SET berth.query_memory = '8MB'")
    assert ask(db, "SELECT count(*) FROM (SELECT DISTINCT v FROM many) d") == [(400000,)]
    assert ask(db, "SELECT count(DISTINCT v) FROM many") == [(400000,)]
    assert ask(db, "SELECT count(DISTINCT n::text), count(*) FROM many") == [(400000, 400000)]


def test_the_right_to_create_comes_before_a_value_of_the_query(cluster):
    cluster.sql("CREATE TABLE grain AS SELECT 1e-30::numeric AS v, 0 AS n")
    cluster.sql("CREATE USER guest PASSWORD 'guest-secret'; GRANT SELECT ON grain TO guest")
    with cluster.connect(user="guest", password="guest-secret") as guest:
        for value, code in [("(v + 1e30)::int", "42501"), ("1 / n", "42501"), ("missing", "42703")]:
            assert ask(guest, f"CREATE TABLE ground AS SELECT {value} AS v FROM grain") == code


@pytest.mark.parametrize(
    ("kind", "arrow", "end"), [("DATE", pyarrow.date32(), 2**31 - 1), ("TIMESTAMP", pyarrow.timestamp("us"), 2**63 - 1)]
)
def test_an_infinite_date_does_not_come_in(cluster, db, tmp_path, kind, arrow, end):
    db.execute(f"CREATE TABLE valid_{kind} (until {kind})")
    for value in [end, -end, 1]:
        pyarrow.parquet.write_table(pyarrow.table({"until": pyarrow.array([value], arrow)}), tmp_path / "ends.parquet")
        done = cluster.load(f"valid_{kind.lower()}", tmp_path / "ends.parquet", check=False)
        assert (done.returncode == 0) == (value == 1), done.stderr
    least = struct.pack("!i" if kind == "DATE" else "!q", -end - 1)
    db.pgconn.exec_params(f"INSERT INTO valid_{kind} VALUES ($1)".encode(), [least], param_formats=[1])
    assert ask(db, f"SELECT count(*) FROM valid_{kind}") == [(1,)]


@pytest.fixture(params=["copy", "flight"])
def through_arrow(request, cluster, db):
    """Gives a query's first column, or the SQLSTATE and the words of its error."""

    def by_copy(query):
        try:
            with db.cursor().copy(f"COPY ({query}) TO STDOUT (FORMAT arrow)") as stream:
                return pyarrow.ipc.open_stream(b"".join(map(bytes, stream))).read_all()[0].to_pylist()
        except psycopg.Error as error:
            return f"{error.sqlstate} {error}"

    def by_flight(query):
        login = {"username": db.info.user, "password": db.info.password}
        address = cluster.coordinators[0].http.replace("http", "grpc")
        with flight.connect(address, db_kwargs=login, autocommit=True) as link, link.cursor() as cursor:
            try:
                cursor.execute(query)
                return cursor.fetch_arrow_table()[0].to_pylist()
            except (flight.Error, pyarrow.ArrowException) as error:
                return str(error)

    return by_copy if request.param == "copy" else by_flight


def test_a_value_that_arrow_lacks_is_refused(through_arrow):
    for value in ["interval '4000000 hours'", "interval '-2562047:47:16.854776'", "time '24:00'"]:
        for shape in ["{}", "ARRAY[NULL, {}]", "ROW(1, {})", "ROW(1.5::numeric, ARRAY[{}])"]:
            error = through_arrow(f"SELECT {shape.format(value)}")
            assert "22008" in error and "cast its column to TEXT" in error, (shape, value)
    assert through_arrow("SELECT interval '4000000 hours'::text") == ["4000000:00:00"]


def test_the_last_values_that_arrow_has_are_exact(through_arrow):
    for sign in "+-":
        [took] = through_arrow(f"SELECT interval '1000 years 300000 days {sign}2562047:47:16.854775'")
        assert tuple(took) == (12_000, 300_000, int(f"{sign}9223372036854775000"))
    assert str(*through_arrow("SELECT time '23:59:59.999999'")) == "23:59:59.999999"
    hidden = "SELECT nullif(n * interval '4000000 hours', '4000000 hours') FROM generate_series(1, 1) n"
    assert through_arrow(hidden) == [None]


@pytest.mark.parametrize("form", ["text", "csv", "binary"])
def test_centuries_of_hours_go_through_copy(db, form):
    db.execute("CREATE TEMP TABLE total AS SELECT sum(interval '2000000 hours') AS took FROM generate_series(1, 2)")
    with db.cursor().copy(f"COPY total TO STDOUT (FORMAT {form})") as stream:
        data = b"".join(map(bytes, stream))
    with db.cursor().copy(f"COPY total FROM STDIN (FORMAT {form})") as stream:
        stream.write(data)
    assert ask(db, "SELECT took::text FROM total") == [("4000000:00:00",)] * 2
