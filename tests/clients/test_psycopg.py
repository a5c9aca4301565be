"""Values, parameters, COPY and cursors."""

import io
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal

import psycopg
import pyarrow as pa
import pytest
from psycopg import errors

COLUMNS = """i INTEGER, b BOOLEAN, s SMALLINT, l BIGINT, r REAL, d DOUBLE PRECISION, n DECIMAL(20,4), v VARCHAR,
    day DATE, at TIMESTAMP, instant TIMESTAMPTZ"""
ROWS = [
    (1, True, -32768, 2**63 - 1, 0.5, -1e100, Decimal("-10203.0400"), 'né\t"e",\\\n', date(1, 1, 1),
     datetime(1969, 12, 31, 23, 59, 59, 1), datetime(2026, 1, 1, tzinfo=UTC)),
    (2, False, 0, 0, float("inf"), 0.1, Decimal("0.0001"), "", date(9999, 12, 31),
     datetime(9999, 12, 31), datetime(2000, 1, 1, 0, 0, 0, 500, tzinfo=UTC)),
    (3,) + (None,) * 10,
]  # fmt: skip


@pytest.fixture
def typed(db):
    db.execute(f"DROP TABLE IF EXISTS typed; CREATE TABLE typed ({COLUMNS}) WITH (buckets = 8)")


def contents(db, binary=False):
    return db.execute("SELECT * FROM typed ORDER BY i", binary=binary).fetchall()


@pytest.mark.parametrize("placeholder", ["%s", "%t", "%b"])
def test_every_column_type_goes_in_and_comes_out(db, typed, placeholder):
    db.cursor().executemany(f"INSERT INTO typed VALUES ({', '.join([placeholder] * 11)})", ROWS)
    assert contents(db) == contents(db, binary=True) == ROWS
    for column, value in zip(db.execute("SELECT * FROM typed").description, ROWS[0]):
        found = db.execute(f"SELECT i FROM typed WHERE {column.name} = {placeholder}", [value], prepare=True)
        assert found.fetchall() == [(1,)], column.name


@pytest.mark.parametrize("binary", [False, True])
def test_what_only_queries_return(db, binary):
    expected = {
        "INTERVAL '1 day 2 hours'": timedelta(days=1, hours=2),
        "TIMESTAMP '2026-01-01' - TIMESTAMP '2026-01-02 00:00:01'": -timedelta(days=1, seconds=1),
        "TIME '01:02:03.5'": time(1, 2, 3, 500000),
        "row_number() OVER ()": 1,
        "ARRAY[1, NULL]": [1, None],
        "ARRAY['a b', 'NULL', '']": ["a b", "NULL", ""],
        "ARRAY[1.5, 2.25]": [Decimal("1.50"), Decimal("2.25")],
        "decode('00ff', 'hex')": b"\0\xff",
        "NULL": None,
    }
    assert {sql: db.execute(f"SELECT {sql}", binary=binary).fetchone()[0] for sql in expected} == expected


def test_parameters_take_their_type_from_the_query(db, typed):
    db.execute("INSERT INTO typed (i, day) VALUES (%s, %s), (%s, %s)", ["1", "2026-01-31", 2, None])
    assert db.execute("SELECT i FROM typed WHERE day > %s LIMIT %s", ["2026-01-01", 5]).fetchall() == [(1,)]
    assert db.execute("SELECT count(*) FROM typed WHERE i = ANY(%s)", [[1, 2, 70000]]).fetchone() == (2,)
    assert db.execute("SELECT %s::int[] LIMIT %s", ["{1,2}", "1"]).fetchall() == [([1, 2],)]
    assert db.execute("SELECT %s, %s + 1", ["text", 1]).fetchone() == ("text", 2)
    with pytest.raises(errors.InvalidTextRepresentation, match=r"\$1"):
        db.execute("SELECT * FROM typed WHERE i = %s", ["one"])


def test_a_prepared_statement_outlives_its_table(db):
    for kind, value in [("INTEGER", 1), ("TEXT", "a")]:
        db.execute(
            f"DROP TABLE IF EXISTS remade; CREATE TABLE remade (x {kind}); INSERT INTO remade VALUES ({value!r})"
        )
        assert db.execute("SELECT * FROM remade", prepare=True, binary=True).fetchall() == [(value,)]


@pytest.mark.parametrize("options", ["", "(FORMAT csv, HEADER match, DELIMITER ';', NULL '-')", "(FORMAT arrow)"])
def test_copy_reads_what_it_wrote(db, typed, options):
    with db.cursor().copy("COPY typed FROM STDIN") as copy:
        for row in ROWS:
            copy.write_row(row)
    with db.cursor().copy(f"COPY typed TO STDOUT {options}") as copy:
        data = b"".join(bytes(piece) for piece in copy)
    with db.cursor().copy(f"COPY typed FROM STDIN {options}") as copy:
        copy.write(data)
    assert contents(db) == [row for row in ROWS for _ in range(2)]


def test_a_copy_that_fails_late_commits_nothing(db):
    db.execute("CREATE TABLE late (n INTEGER NOT NULL, word TEXT)")
    good = "".join(f"{n},word\n" for n in range(300_000))
    stream = io.BytesIO()
    with pa.ipc.new_stream(stream, pa.schema({"n": pa.int64(), "word": pa.string()})) as writer:
        writer.write(pa.table({"n": range(300_000), "word": ["word"] * 300_000}))
    for kind, data, message in [
        ("csv", good + "3000000000,a\n", "line 300001, column n: .* out of range"),
        ("csv", good + ",a\n", "line 300001, column n: .* NOT NULL"),
        ("csv", good + '1,"cut', "line 300001: .* cut short"),
        ("csv", good.encode() + b"1,\xff\n", "line 300001, column word: .* UTF-8"),
        ("arrow", stream.getvalue()[:-8], "after row 300000: .* cut short"),
    ]:
        with pytest.raises(psycopg.DatabaseError, match=message):
            with db.cursor().copy(f"COPY late FROM STDIN (FORMAT {kind})") as copy:
                copy.write(data)
    with pytest.raises(ZeroDivisionError), db.cursor().copy("COPY late FROM STDIN (FORMAT csv)") as copy:
        copy.write(good)
        raise ZeroDivisionError
    assert db.execute("SELECT count(*) FROM late").fetchone() == (0,)


def test_a_cursor_fetches_in_pieces(db):
    with db.transaction(), db.cursor("pieces", binary=True) as cursor:
        cursor.execute("SELECT n FROM generate_series(1, 30000) AS g(n) WHERE n > %s", [10])
        assert cursor.fetchmany(2) == [(11,), (12,)]
        cursor.scroll(8)
        cursor.itersize = 7001
        assert [n for (n,) in cursor] == list(range(21, 30001))


def test_create_table_as(db):
    assert (
        db.execute("CREATE TABLE squares AS SELECT n, n * n AS square FROM generate_series(1, 9) AS g(n)").rowcount == 9
    )
    assert db.execute("SELECT sum(square) FROM squares").fetchone() == (285,)


def test_information_schema(db, typed):
    columns = db.execute("""
        SELECT column_name, data_type, numeric_precision, numeric_scale FROM information_schema.columns c
        JOIN information_schema.tables t ON t.table_schema = c.table_schema AND t.table_name = c.table_name
        WHERE t.table_schema = current_schema() AND t.table_name = 'typed' AND table_type = 'BASE TABLE'
        ORDER BY ordinal_position""").fetchall()
    assert [column[0] for column in columns] == [
        column.name for column in db.execute("SELECT * FROM typed").description
    ]
    assert columns[5:7] == [("d", "double precision", 53, None), ("n", "numeric", 20, 4)]


def test_catalog_queries_in_the_style_of_database_browsers(db, typed):
    found = db.execute("SELECT c.oid, c.* FROM pg_catalog.pg_class c WHERE c.oid = 'public.typed'::regclass")
    assert [column.name for column in found.description[:3]] == ["oid", "oid", "relname"]
    assert len(found.fetchall()) == 1
    assert db.execute("SELECT 'typed'::regclass::text, count(*) FROM pg_index").fetchall() == [("typed", 0)]


def test_at_time_zone_as_postgresql_answers(db):
    expected = {
        "TIMESTAMPTZ '2026-07-01 10:00:00Z' AT TIME ZONE 'Europe/Oslo'": datetime(2026, 7, 1, 12),
        "TIMESTAMP '2026-01-01 10:00:00' AT TIME ZONE 'utc' AT TIME ZONE 'Asia/Tokyo'": datetime(2026, 1, 1, 19),
        "TIMESTAMP '2026-03-29 02:30:00' AT TIME ZONE 'Europe/Oslo'": datetime(2026, 3, 29, 1, 30, tzinfo=UTC),
        "TIMESTAMP '2026-10-25 02:30:00' AT TIME ZONE 'Europe/Oslo'": datetime(2026, 10, 25, 1, 30, tzinfo=UTC),
        "DATE '2026-01-01' AT TIME ZONE 'Europe/Oslo'": datetime(2026, 1, 1, 1),
    }
    assert {sql: db.execute(f"SELECT {sql}").fetchone()[0] for sql in expected} == expected


def test_a_plan_for_a_timestamp_is_not_kept_for_the_same_time_with_a_zone(db):
    noon = datetime(2026, 1, 1, 12)
    in_tokyo = [
        db.execute("SELECT %s AT TIME ZONE 'Asia/Tokyo'", [at]).fetchone()[0] for at in (noon, noon.replace(tzinfo=UTC))
    ]
    assert in_tokyo == [datetime(2026, 1, 1, 3, tzinfo=UTC), datetime(2026, 1, 1, 21)]


@pytest.mark.parametrize(
    ("sql", "value", "expected"),
    [
        ("SELECT max(CASE WHEN n = 1 THEN $1 ELSE n END) FROM {}", "10", 10),
        ("SELECT max(n) FROM (SELECT n FROM {} UNION SELECT $1) AS u", "10", 10),
        ("SELECT max(n * 1.0) / $1 FROM {}", 7, Decimal("0.42857142857142857143")),
        ("SELECT max(round(n / 7.0, $1)) FROM {}", "2", Decimal("0.43")),
        ("SELECT max(substr('abc', $1)) FROM {}", 2, "bc"),
        ("SELECT count(*) FROM {} WHERE CAST(n AS TEXT) = ANY ($1)", ["1", "3"], 2),
        ("SELECT count(*) FROM {} WHERE n * 0.50 = ANY ($1)", [Decimal("1.5"), Decimal(7)], 1),
        ("SELECT max(TIMESTAMP '2026-01-01' + $1) FROM {}", "90", datetime(2026, 1, 1, 0, 1, 30)),
        ("SELECT count(*) FROM (SELECT grouping(n = $1) FROM {} GROUP BY ROLLUP (n = $1)) AS g", 2, 3),
    ],
)
def test_a_parameter_has_the_type_that_its_place_calls_for(db, sql, value, expected):
    rows = psycopg.RawCursor(db).execute(sql.format("(VALUES (1), (2), (3)) AS t (n)"), [value]).fetchall()
    assert rows == [(expected,)]


@pytest.mark.parametrize(
    "kind, text", [("uuid", "00000000-0000-0000-0000-00000000000A"), ("jsonb", '{"a":  1}'), ("bytea", r"a\001")]
)
def test_an_open_parameter_stands_beside_a_type_that_is_held_as_bytes(db, kind, text):
    db.execute(f"CREATE TEMP TABLE held (n INT, v {kind}); INSERT INTO held VALUES (1, '{text}'), (2, NULL)")
    [(value,)] = db.execute("SELECT v FROM held WHERE n = 1")
    for output, parameters, expected in [
        ("coalesce(%s, v)", [text], [value, value]),
        ("coalesce(%s, v)", [None], [value, None]),
        (f"coalesce(v, '{text}')", None, [value, value]),
        (f"coalesce('{text}', v) = v", None, [True, None]),
        (f"nullif(v, '{text}')", None, [None, None]),
        ("v = ANY(%s)", [[text]], [True, None]),
        ("v <> ALL(%s)", [[text]], [False, None]),
        (f"v <> ALL(%s::{kind}[])", [[]], [True, True]),
        (f"v <> ALL(%s::{kind}[])", [[None]], [None, None]),
    ]:
        assert [got for (got,) in db.execute(f"SELECT {output} FROM held ORDER BY n", parameters)] == expected, output
