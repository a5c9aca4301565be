"""A scan tests any condition before it reads the other columns, and fails for no row that the query does not reach."""

import re

import psycopg
import pytest

ROWS = 200_000


@pytest.fixture(scope="module")
def db(cluster):
    with cluster.connect() as db:
        db.execute("SET berth.query_cache = off")
        db.execute(
            f"""CREATE TABLE pushed_down WITH (bucket_by = 'id', buckets = 2, sort_by = 'id') AS
            SELECT n AS id, n % 1000 AS divisor, md5(n::text) AS token, n % 5000 = 0 AS is_rare,
                CASE WHEN n % 4000 <> 0 THEN 'Note ' || n END AS note,
                (n::bigint * 7919 % 1000003 / 100.0)::numeric(12, 2) AS price,
                (n::bigint * 7919 % 1000003)::float8 AS score
            FROM generate_series(1, {ROWS}) n"""
        )
        yield db
        db.execute("DROP TABLE pushed_down")


def rows_scanned(db, query):
    plan = "\n".join(line for (line,) in db.execute(f"EXPLAIN ANALYZE {query}"))
    return sum(map(int, re.findall(r"rows scanned (\d+)", plan)))


@pytest.mark.parametrize(
    ("condition", "rows"),
    [
        ("token = md5('7') OR note = 'Note 9'", 2),
        ("lower(note) LIKE '%te 19999%'", 11),
        ("lower(note) = 'note 5' OR lower(note) LIKE '%te 123456'", 2),
        ("note ILIKE '%TE 19999%'", 11),
        ("note IS NULL", 50),
        ("is_rare", 40),
        ("NOT is_rare AND id + divisor = 5000", 1),
        ("divisor <> 0 AND 1000 / divisor > 999", 200),
    ],
)
def test_hardly_any_other_row_leaves_the_scan(db, condition, rows):
    query = f"SELECT * FROM pushed_down WHERE {condition}"
    assert len(db.execute(query).fetchall()) == rows
    assert rows <= rows_scanned(db, query) < ROWS / 100


@pytest.mark.parametrize("order", ["price DESC", "score", "token DESC"])
def test_a_top_n_of_any_type_narrows_its_cutoff(db, order):
    query = f"SELECT id, price, score, token FROM pushed_down ORDER BY {order}"
    assert db.execute(f"{query} LIMIT 5").fetchall() == db.execute(query).fetchall()[:5]
    assert rows_scanned(db, f"{query} LIMIT 5") < ROWS / 2


def test_a_condition_fails_only_for_a_row_that_is_there(db):
    db.execute("CREATE TABLE divided AS SELECT n AS id, n % 1000 AS divisor FROM generate_series(1, 50000) n")
    query = "SELECT count(id) FROM divided WHERE id / divisor > 0"
    with pytest.raises(psycopg.errors.DivisionByZero):
        db.execute(query)
    db.execute("DELETE FROM divided WHERE divisor = 0")
    assert db.execute(query).fetchone() == (49_950,)
    db.execute("DROP TABLE divided")
