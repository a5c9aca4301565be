"""IGNORE NULLS, which PostgreSQL lacks, against DuckDB."""

import duckdb
import pytest

# One partition is larger than a batch, and one has only NULLs.
READINGS = """CREATE TABLE gappy AS SELECT n::int AS n, CASE WHEN n > 300 THEN 9 ELSE n % 5 END AS meter,
    CASE WHEN n * n % 7 < 2 AND n % 5 > 0 THEN n END AS v, CASE WHEN n % 11 = 3 THEN 'note ' || n END AS note,
    timestamptz '2024-03-20 00:00+00' + n * interval '1 hour' AS taken FROM generate_series(1, 9000) g(n)"""
CALLS = ["lag(v)", "lead(v, 2)", "lag(v, -3, n)", "lead(note, 1, 'none')", "lag(v, 0)", "lag(v, 1 + n % 3)"]
CALLS += ["first_value(v)", "last_value(note)", "nth_value(v, 2)", "last_value(v * 1.5)"]


@pytest.fixture(scope="module")
def reference(cluster):
    cluster.sql(READINGS)
    yield duckdb.connect().execute(READINGS)
    cluster.sql("DROP TABLE gappy CASCADE")


def for_duckdb(sql):
    return sql.replace(") IGNORE NULLS", " IGNORE NULLS)")


def query(window):
    calls = (f"{call} IGNORE NULLS OVER w AS c{at}" for at, call in enumerate(CALLS))
    return f"SELECT n, {', '.join(calls)} FROM gappy WINDOW w AS (PARTITION BY meter {window}) ORDER BY n"


@pytest.mark.parametrize(
    "frame",
    [
        "",
        "ROWS BETWEEN 3 PRECEDING AND 1 PRECEDING",
        "ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING",
        "RANGE BETWEEN 10 PRECEDING AND 5 FOLLOWING",
    ],
)
def test_a_query_and_its_view(cluster, reference, frame):
    sql = query(f"ORDER BY n {frame}")
    expected = reference.execute(for_duckdb(sql)).fetchall()
    with cluster.connect() as db:
        assert db.execute(sql).fetchall() == expected
        db.execute(f"CREATE OR REPLACE VIEW filled AS {sql}")
        assert db.execute("SELECT * FROM filled ORDER BY n").fetchall() == expected


def test_a_frame_of_days_in_a_zone(cluster, reference):
    with cluster.connect() as db:
        # Its clocks have been changed, but not in these years.
        db.execute("SET TIME ZONE 'Asia/Tokyo'")
        rows = db.execute(query("ORDER BY taken RANGE interval '1 day' PRECEDING")).fetchall()
    assert rows == reference.execute(for_duckdb(query("ORDER BY n RANGE 24 PRECEDING"))).fetchall()
