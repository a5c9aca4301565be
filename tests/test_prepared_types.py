"""A prepared statement is checked when it is prepared, and keeps its parameters' types. The answers are PostgreSQL's."""

import pytest

from test_ddl_layout import connect, db  # noqa: F401

# ruff: noqa: F811

DAYS = "('2026-01-01'), ('2026-01-02'), ('2026-01-03')"


def answer(result):
    return (
        result.error_field(ord("C")) or (result.get_value(0, 0) if result.ntuples else result.command_status)
    ).decode()


@pytest.mark.parametrize("way", ["described", "parsed", "sql"])
@pytest.mark.parametrize(
    ("old", "new", "rows", "sql", "value", "expected"),
    [
        ("TIMESTAMP", "DATE", DAYS, "DELETE FROM t WHERE c >= $1", "2026-01-02 12:00", "DELETE 1"),
        ("NUMERIC", "INT", "(1), (2), (3)", "SELECT sum(c * $1)::float8 FROM t", "0.25", "1.5"),
        ("INT", "DATE", DAYS, "DELETE FROM t WHERE c < $1", "20260102", "42883"),
        ("TEXT", "INT", "(1), (2), (3)", "DELETE FROM t WHERE c < $1", "10", "42883"),
        ("INT", "DATE", DAYS, "INSERT INTO t VALUES ($1)", "7", "42804"),
    ],
)
def test_a_parameter_keeps_its_type_when_its_table_is_rebuilt(db, way, old, new, rows, sql, value, expected):
    db.execute(f"CREATE TABLE t (c {old})")
    raw = db.pgconn
    if way == "sql":
        raw.exec_(f"PREPARE s AS {sql}".encode())
    else:
        raw.prepare(b"s", sql.encode())
    if way == "described":
        raw.describe_prepared(b"s")
    raw.exec_(f"DROP TABLE t; CREATE TABLE t (c {new}); INSERT INTO t VALUES {rows}".encode())
    result = raw.exec_(f"EXECUTE s('{value}')".encode()) if way == "sql" else raw.exec_prepared(b"s", [value.encode()])
    assert answer(result) == expected


@pytest.mark.parametrize("sql", [b"SELECT count(*) FROM t WHERE a > $1", b"SELECT count(*) FROM t"])
def test_a_statement_that_fails_to_prepare_leaves_its_name_free(db, sql):
    assert answer(db.pgconn.prepare(b"hash", sql)) == "42P01"
    db.execute("CREATE TABLE t (a INT)")
    assert db.pgconn.prepare(b"hash", sql).error_field(ord("C")) is None
    assert answer(db.pgconn.exec_prepared(b"hash", [b"1"] * sql.count(b"$"))) == "0"


def test_an_open_parameter_may_be_a_json_path(db):
    db.execute("""CREATE TABLE t (k INT, j JSONB); INSERT INTO t VALUES (1, '{"a": 7}')""")
    sql = b"SELECT jsonb_path_query_first(j, $1), $1::text FROM t"
    assert answer(db.pgconn.exec_params(sql, [b"$.a"])) == "7"
    assert answer(db.pgconn.exec_(b"PREPARE s AS " + sql + b"; EXECUTE s('$.a')")) == "7"


@pytest.mark.parametrize("sql", ["SELECT 1 FETCH FIRST $1 ROWS ONLY", "SELECT 1 WHERE 'a' LIKE 'a' ESCAPE $1"])
def test_execute_takes_a_parameter_wherever_the_protocol_does(db, sql):
    assert answer(db.pgconn.exec_(f"PREPARE s AS {sql}; EXECUTE s('1')".encode())) == "1"
