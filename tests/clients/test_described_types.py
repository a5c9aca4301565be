"""What a driver is told, or asks for, when it logs in or prepares a statement holds when the statement runs."""

import json
import os
import socket
import struct
from decimal import Decimal

import psycopg
import pytest

INTEGER_OIDS = (20, 21, 23)
TEXT_OID = 25


def message(kind, body=b""):
    return kind + struct.pack("!i", len(body) + 4) + body


@pytest.fixture
def prepare(cluster):
    """Prepares and describes a statement. What it returns runs that with no further Describe, as asyncpg does."""
    with cluster.connect(sslmode="disable") as db, socket.socket(fileno=os.dup(db.fileno())) as wire:

        def run(parameters):
            values = struct.pack("!h", parameters) + struct.pack("!ic", 1, b"1") * parameters
            wire.settimeout(60)
            wire.sendall(message(b"B", bytes(4) + values + bytes(2)) + message(b"E", bytes(5)) + message(b"S"))
            replies = b""
            while not replies.endswith(message(b"Z", b"I")):
                replies += wire.recv(1 << 16)
            return replies

        def prepare(sql):
            db.pgconn.prepare(b"", sql.encode())
            described = db.pgconn.describe_prepared(b"")
            assert described.nfields, described.error_message
            return lambda: run(described.nparams)

        yield prepare


def test_a_prepared_statement_does_not_swap_columns(db, prepare):
    db.execute("CREATE TABLE bill (paid INT, owed INT); INSERT INTO bill VALUES (9, 7)")
    run = prepare("SELECT * FROM bill")
    assert b"SELECT 1" in run()
    db.execute("DROP TABLE bill; CREATE TABLE bill (owed INT, paid INT); INSERT INTO bill VALUES (7, 9)")
    assert b"cached plan must not change result type" in run()


def test_a_change_whose_columns_have_changed_commits_nothing(cluster, db, prepare):
    db.execute("CREATE TABLE receipt (paid INT); INSERT INTO receipt VALUES (1)")
    changes = ["INSERT INTO receipt VALUES (2)", "UPDATE receipt SET paid = 3", "DELETE FROM receipt"]
    for number, change in enumerate(changes):
        run = prepare(f"{change} RETURNING *")
        with cluster.connect() as other:
            other.execute(f"ALTER TABLE receipt ADD note{number} TEXT")
            assert b"C0A000\0Mcached plan must not change result type\0" in run()
            assert other.execute("SELECT paid FROM receipt").fetchall() == [(1,)]


def test_a_statement_runs_with_the_columns_that_it_was_described_with(db, prepare):
    db.execute("CREATE TABLE p (id INT, note TEXT) WITH (replicated); INSERT INTO p VALUES (1, 'a')")
    plan = json.dumps({"fragments": [{"id": "a", "sql": "SELECT id, id + 1, * FROM p", "output": "result"}]})
    statements = [
        "SELECT $1",
        "SELECT $1, $1, ($2), $3::int, (SELECT $1), CASE WHEN id = 1 THEN note ELSE $1 END, id + $4, * FROM p",
        "SELECT * FROM (SELECT $1) q, (VALUES ($2)) v UNION ALL SELECT $1, $2",
        "SELECT count(*), count(*), sum(id), sum(id) FROM p WHERE id = $1",
        "INSERT INTO p (id) VALUES ($1) RETURNING id, id + $1, $1, *",
        "SELECT id, $2 FROM p WHERE id = $1 FOR UPDATE",
        "SELECT $1, current_user, current_user, now()",
        "SELECT $1, $1, $2::int, relname, relname || $1, * FROM pg_class LIMIT 1",
        "SELECT count(*), count(*), max(name || $1) FROM system.workers",
        "EXPLAIN SELECT * FROM p WHERE id = $1",
        "EXPLAIN ANALYZE SELECT * FROM p",
        "SHOW timezone",
        f"SUBMIT '{plan}'",
    ]
    assert not {sql: replies for sql in statements if b"SERROR" in (replies := prepare(sql)())}


def test_a_setting_at_login_is_obeyed_or_refused(cluster, monkeypatch):
    def month(style):
        monkeypatch.setenv("PGDATESTYLE", style)
        return cluster.sql("SELECT to_char('01/02/2024'::date, 'Mon')")[0][0]

    assert month("ISO, MDY") == "Jan"
    with pytest.raises(psycopg.OperationalError, match="DateStyle"):
        month("ISO, DMY")
    monkeypatch.setenv("PGGEQO", "off")
    monkeypatch.setenv("PGCLIENTENCODING", "LATIN1")
    assert [month(style) for style in ("ISO", "MDY", "ISO, US", "NonEuropean", "NonEuro,iso")] == ["Jan"] * 5


def test_a_parameter_takes_the_final_type_of_its_neighbour(db):
    db.execute("CREATE TABLE t (is_free BOOLEAN, price DECIMAL(10,2), day DATE, at TIMESTAMP, instant TIMESTAMPTZ)")
    db.execute("INSERT INTO t VALUES (false, 100, NULL, '2024-01-02 10:00', '2024-01-02 10:00+00')")
    local, zoned = "2024-01-02 15:00", "2024-01-02 15:00+09"
    cases = [
        ("SELECT count(*) FROM t WHERE CASE WHEN is_free THEN day ELSE at END < $1", local, 1),
        ("SELECT count(*) FROM t WHERE CASE WHEN is_free THEN at ELSE instant END < $1", zoned, 0),
        ("SELECT count(*) FROM t WHERE coalesce(day, instant) < $1", zoned, 0),
        ("SELECT count(*) FROM t WHERE greatest(day, instant) < $1", zoned, 0),
        ("SELECT count(*) FROM (SELECT day FROM t UNION ALL SELECT at FROM t) AS u (x) WHERE x < $1", local, 1),
        ("SELECT extract(hour FROM age(instant, $1)) FROM t", zoned, 4),
        ("SELECT round($1, 2)", "1.005", Decimal("1.01")),
        ("SELECT sum(CASE WHEN is_free THEN 0 ELSE price END * $1) FROM t", "0.25", 25),
        ("SELECT sum(x * $1) FROM (SELECT 0 UNION ALL SELECT price FROM t) AS u (x)", "0.25", 25),
        ("SELECT extract(hour FROM at) * $1 FROM t", "0.5", 5),
        ("SELECT power(price, $1) FROM t", "0.5", 10),
    ]

    def answer(sql, value):
        db.pgconn.prepare(b"", sql.encode())
        # As asyncpg does, which sends the type that was described.
        if db.pgconn.describe_prepared(b"").param_type(0) in INTEGER_OIDS:
            value = str(int(Decimal(value)))
        return Decimal(str(db.execute(sql.replace("$1", "%s"), [value]).fetchone()[0]))

    wrong = [sql for sql, value, wanted in cases if answer(sql, value) != wanted]
    assert not wrong


DESCRIBED = {
    "SELECT extract(hour FROM ts) / $1, extract(hour FROM ts) = ANY($2), round(l) > $3 FROM m": "numeric _numeric float8",
    "SELECT power(d, $1), power(i, $2), log(2, $3), width_bucket(i, $4, 9, $5) FROM m": "numeric float8 numeric float8 int4",
    "SELECT age(dt, $1), age(ts, $2), $3 AT TIME ZONE 'UTC' FROM m": "timestamptz timestamp timestamptz",
    "SELECT CASE WHEN $1 THEN dt ELSE tz END - $2, lag(i, 1, 0.5) OVER () * $3 FROM m": "bool timestamptz numeric",
    "SELECT i IN (1, 2.5, $1), i BETWEEN $2 AND 2.5, array_append(ARRAY[d], $3) FROM m": "numeric int4 numeric",
    "SELECT $1 IN (SELECT coalesce(dt, tz) FROM m)": "timestamptz",
    "SELECT dt FROM m UNION SELECT tz FROM m UNION SELECT $1": "timestamptz",
    "SELECT d FROM m INTERSECT SELECT $1": "numeric",
    "SELECT * FROM (SELECT i FROM m INTERSECT SELECT d FROM m) q WHERE i > $1": "numeric",
    "SELECT d > ANY($1), tz <= ALL($2) FROM m": "_numeric _timestamptz",
    "SELECT (SELECT count(*) FROM m WHERE x < $1) FROM (SELECT dt FROM m UNION ALL SELECT tz FROM m) o (x)": "timestamptz",
    "SELECT i * $1 FROM (SELECT * FROM m WHERE d = $1) q": "numeric",
    "UPDATE m SET d = CASE WHEN i > 0 THEN 0 ELSE d END * $1 WHERE coalesce(dt, tz) < $2": "numeric timestamptz",
}


def test_parameters_are_described_with_final_types(db):
    db.execute("CREATE TABLE m (i INT, l BIGINT, d DECIMAL(10,2), dt DATE, ts TIMESTAMP, tz TIMESTAMPTZ)")
    names = dict(db.execute("SELECT oid, typname FROM pg_type"))

    def types(sql):
        db.pgconn.prepare(b"", sql.encode())
        described = db.pgconn.describe_prepared(b"")
        return " ".join(names[described.param_type(at)] for at in range(described.nparams))

    assert {sql: types(sql) for sql in DESCRIBED} == DESCRIBED


@pytest.mark.parametrize(
    "rows", ["SELECT CASE WHEN n = 1 THEN $1 ELSE 10 END FROM (VALUES (1), (2)) v (n)", "SELECT $1 UNION SELECT 10"]
)
def test_a_parameter_that_is_declared_as_text_makes_no_text_of_numbers(db, rows):
    sql = f"SELECT max(x) FROM ({rows}) q (x)".encode()
    assert db.pgconn.exec_params(sql, [b"9"]).get_value(0, 0) == b"10"
    assert db.pgconn.exec_params(sql, [b"9"], [TEXT_OID]).error_field(psycopg.pq.DiagnosticField.SQLSTATE) == b"42804"


def test_a_decimal_is_looked_for_in_a_parameter(db):
    db.execute("CREATE TABLE prices (d DECIMAL(10,2))")
    db.execute("INSERT INTO prices VALUES (1.25), (2)")
    for test in [
        "d = ANY($1)",
        "NOT (NOT (d = ANY($1)))",
        "d = ANY($1::numeric[])",
        "array_position($1, d) IS NOT NULL",
    ]:
        db.pgconn.prepare(b"", f"SELECT {test} FROM prices ORDER BY d".encode())
        assert db.pgconn.describe_prepared(b"").nparams == 1, test
        rows = db.pgconn.exec_prepared(b"", [b"{1.25,2.001}"])
        assert [rows.get_value(row, 0) for row in range(rows.ntuples)] == [b"t", b"f"], test


@pytest.mark.parametrize(
    ("sql", "parameters", "rows"),
    [
        ("SELECT $1 || id FROM quay ORDER BY id", [(0, "#")], ["#1", "#2", "#3"]),
        ("SELECT id || $1 FROM quay WHERE id = 1", [(1043, "#")], ["1#"]),
        ("SELECT (id || $1)::interval FROM quay WHERE id = 2", [(0, " days")], ["2 days"]),
        ("SELECT id FROM quay ORDER BY id FETCH FIRST $1 ROWS ONLY", [(23, "1")], ["1"]),
        ("SELECT id FROM quay ORDER BY id OFFSET $1 ROWS FETCH NEXT $2 ROWS ONLY", [(0, "1"), (0, "1")], ["2"]),
        ("SELECT id FROM quay ORDER BY id FETCH FIRST ($1::INTEGER) ROWS ONLY", [(21, "1")], ["1"]),
        ("SELECT id FROM quay WHERE name LIKE $1 ESCAPE $2", [(1043, "!a%"), (1043, "!")], ["2"]),
        ("SELECT string_agg(DISTINCT name, $1 ORDER BY name DESC) FROM quay", [(0, ",")], ["b,a"]),
        ("SELECT string_agg(DISTINCT name, $1) FROM quay", [(1043, ",")], ["a,b"]),
        ("SELECT string_agg(DISTINCT name, $1) FROM quay", [(0, None)], ["ab"]),
        ("SELECT string_agg(name, $1 ORDER BY id) FROM quay", [(0, ",")], ["b,a,b"]),
    ],
)
def test_parameters_where_orms_put_them(db, sql, parameters, rows):
    db.execute("CREATE TEMP TABLE quay (id INT, name TEXT); INSERT INTO quay VALUES (1, 'b'), (2, 'a'), (3, 'b')")
    prepared = db.pgconn.prepare(b"", sql.encode(), [oid for oid, _ in parameters])
    described = db.pgconn.describe_prepared(b"")
    assert described.nfields == 1, prepared.error_message or described.error_message
    found = db.pgconn.exec_prepared(b"", [value and value.encode() for _, value in parameters])
    assert [found.get_value(row, 0).decode() for row in range(found.ntuples)] == rows, found.error_message
