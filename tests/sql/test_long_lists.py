"""Statements that are too long to write out in tests/slt."""

import psycopg
import pytest


def test_a_null_field_is_in_no_long_list_of_rows(db):
    db.execute("CREATE TABLE sparse (k BIGINT, v INTEGER) WITH (bucket_by = 'k', buckets = 8192)")
    db.execute("INSERT INTO sparse VALUES (1, 1), (3, 2), (3, 3), (77, 4), (NULL, 5)")
    rows = ", ".join(["(NULL, 5)", *(f"({n}, {n})" for n in range(3000))])
    assert db.execute(f"SELECT v FROM sparse WHERE (k, v) IN ({rows}) ORDER BY v").fetchall() == [(1,), (3,)]
    for sql in [f"SELECT v FROM sparse WHERE (k, v) NOT IN ({rows})", f"SELECT (k, v) IN ({rows}) FROM sparse"]:
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="comparison of rows"):
            db.execute(sql)
