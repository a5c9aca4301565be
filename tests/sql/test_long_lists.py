"""Statements that are too long to write out in tests/slt."""

import pytest


def test_a_null_field_is_in_no_long_list_of_rows(db):
    db.execute("CREATE TABLE sparse (k BIGINT, v INTEGER) WITH (bucket_by = 'k', buckets = 8192)")
    db.execute("INSERT INTO sparse VALUES (1, 1), (3, 2), (3, 3), (77, 4), (NULL, 5)")
    rows = ", ".join(["(NULL, 5)", *(f"({n}, {n})" for n in range(3000))])
    assert db.execute(f"SELECT v FROM sparse WHERE (k, v) IN ({rows}) ORDER BY v").fetchall() == [(1,), (3,)]
    assert db.execute(f"SELECT v FROM sparse WHERE (k, v) NOT IN ({rows}) ORDER BY v").fetchall() == [(2,), (4,)]
    among = db.execute(f"SELECT (k, v) IN ({rows}) FROM sparse ORDER BY v").fetchall()
    assert among == [(True,), (False,), (True,), (False,), (None,)]


@pytest.mark.parametrize("length", [3, 2000])
@pytest.mark.parametrize(
    ("kind", "stored", "equal", "other"),
    [
        ("TIMESTAMPTZ", "2024-01-02 10:00-05", "'2024-01-02 10:00'", "'2024-01-02 15:00'"),
        ("TIMESTAMPTZ", "2024-01-02 00:00-05", "DATE '2024-01-02'", "TIMESTAMP '2024-01-02 05:00'"),
        ("DATE", "9999-01-02", "'01/02/9999'", "TIMESTAMP '9999-01-02 05:00'"),
        ("DECIMAL(10,2)", "2.25", "'2.250'", "'2.254'"),
        ("INTEGER", "2", "2.0", "2.4"),
        ("DOUBLE PRECISION", "-0", "0", "1e-30"),
        ("DOUBLE PRECISION", "0.059115343500130396", "0.059115343500130396", "0.0591153435001304"),
        ("INTERVAL", "1 day", "'24 hours'", "'25 hours'"),
        ("BOOLEAN", "true", "'yes'", "'off'"),
        ("UUID", "a" * 32, f"'{'A' * 32}'", f"'{'b' * 32}'"),
    ],
)
def test_a_list_of_rows_means_the_same_at_any_length(db, length, kind, stored, equal, other):
    db.execute("SET TIME ZONE 'America/New_York'")
    db.execute(f"CREATE TEMP TABLE listed (k INTEGER, v {kind}) WITH (buckets = 2)")
    db.execute("INSERT INTO listed VALUES (-1, %s), (2, %s)", [stored, stored])
    rows = ", ".join([f"(-1, {equal})", *(f"({k}, {other})" for k in range(length))])
    assert db.execute(f"DELETE FROM listed WHERE (k, v) IN ({rows}) RETURNING k").fetchall() == [(-1,)]
