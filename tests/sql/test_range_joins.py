"""ASOF JOIN, and joins on inequalities, give DuckDB's answers however their sides meet."""

import itertools
import random

import psycopg
import pytest

import reference

COLUMNS = "id int, k int, t int, u int"
LAYOUTS = {"s": "bucket_by = 'id', buckets = 6", "r": "bucket_by = 'k', buckets = 5", "nothing": "bucket_by = 'id'"}
# Each keeps the order of the integers.
TYPES = [
    "{}",
    "DATE '2024-01-01' + {}",
    "TIMESTAMP '2024-01-01' + {} * INTERVAL '1 hour'",
    "{}::numeric(12, 2)",
    "{}::numeric",
    "{}::float8",
    "'a long common start ' || ({} + 500)::text",
    "{} * INTERVAL '7 hours'",
]
RANGES = [
    "s.t >= r.t AND s.t < r.u",
    "s.t BETWEEN r.t AND r.u",
    "r.t <= s.t AND (r.u IS NULL OR r.u > s.t)",
    "(s.t > r.t OR s.t IS NULL) AND (s.u < r.u OR r.u IS NULL)",
    "s.t >= r.t AND s.t < coalesce(r.u, 2147483647)",
    "s.t < r.u AND r.t < s.u",
    "r.t BETWEEN s.t - 2 AND s.t + 1 AND s.id <> r.id",
    "s.t > r.t + 180",
    "s.t::float8 >= r.t::float8 AND s.t::text < r.u::text AND s.id < r.id",
]


@pytest.fixture(scope="module")
def duckdb(cluster):
    connection, draw = reference.connect(), random.Random(5)

    def row(number):
        start = draw.randrange(-100, 100)
        values = [draw.choice([0, 0, 0, 1, 2, draw.randrange(40)]), start, start + draw.choice([-1, 0, 1, 3, 5, 90])]
        return f"({number}, {', '.join('NULL' if draw.random() < 0.05 else str(value) for value in values)})"

    for (table, layout), count in zip(LAYOUTS.items(), [700, 400, 0], strict=True):
        cluster.sql(f"CREATE TABLE {table} ({COLUMNS}) WITH ({layout})")
        connection.execute(f"CREATE TABLE {table} ({COLUMNS})")
        if count:
            insert = f"INSERT INTO {table} VALUES {', '.join(map(row, range(count)))}"
            cluster.sql(insert)
            connection.execute(insert)
    return connection


def check(db, duckdb, sql, theirs=None):
    expected = duckdb.execute(theirs or sql).fetchall()
    assert not reference.difference(expected, db.execute(sql).fetchall(), ordered=False), sql
    return expected


@pytest.mark.parametrize("strategy", ["auto", "bucket_shuffle", "broadcast", "shuffle"])
def test_asof_takes_the_nearest_row(db, duckdb, strategy):
    db.execute(f"SET berth.join = {strategy}")
    keys = ["", "s.k = r.k AND", "s.k IS NOT DISTINCT FROM r.k AND", "r.k = s.k AND s.id % 2 = r.id % 2 AND"]
    orders = ["s.t >= r.t", "s.t > r.t", "s.t <= r.t", "r.t > s.t"]
    for kind, key, order in itertools.product(["", "LEFT"], keys, orders):
        # Which of the rows that tie is taken is open, so only what they share is shown.
        assert check(db, duckdb, f"SELECT s.id, r.t FROM s ASOF {kind} JOIN r ON {key} {order}")


@pytest.mark.parametrize("value", TYPES)
def test_asof_by_each_type(db, duckdb, value):
    order = f"{value.format('s.t')} >= {value.format('r.t')}"
    assert check(db, duckdb, f"SELECT s.id, r.t FROM s ASOF LEFT OUTER JOIN r ON s.k = r.k AND {order}")


def test_asof_among_other_clauses(db, duckdb):
    unique = "(SELECT k, t, max(u) AS u FROM r GROUP BY k, t)"
    on = "ON s.k = r.k AND s.t >= r.t"
    for sql in [
        f"SELECT s.id, r.u FROM s ASOF JOIN {unique} r {on} WHERE r.u % 2 = 0 AND r.t < 50 AND s.k = 0",
        f"SELECT id, k, t, r.u FROM s ASOF INNER JOIN {unique} r USING (k, t)",
        f"SELECT id, k, t, r.u FROM s ASOF LEFT JOIN {unique} r USING (k, t)",
        f"SELECT count(*) FROM s ASOF JOIN r {on}",
        f"SELECT s.id, r.t, b.t FROM s ASOF JOIN r {on} ASOF LEFT JOIN r b ON r.t > b.t",
        f"SELECT s.id, r.t FROM s ASOF JOIN (SELECT s.k, r.t FROM s ASOF JOIN r {on}) r {on}",
        f'SELECT s.id, r.t FROM s ASOF LEFT JOIN "nothing" r {on}',
        f'SELECT count(*) FROM "nothing" s ASOF LEFT JOIN r {on}',
    ]:
        assert check(db, duckdb, sql)
    start = "SELECT s.id, r.t FROM s ASOF"
    check(db, duckdb, f"{start} JOIN r MATCH_CONDITION (s.t >= r.t) ON s.k = r.k", f"{start} LEFT JOIN r {on}")
    check(db, duckdb, f"{start} JOIN r MATCH_CONDITION (s.t < r.t)", f"{start} LEFT JOIN r ON s.t < r.t")
    check(db, duckdb, f"{start} LEFT JOIN r {on} AND r.id < 99", f"{start} LEFT JOIN (FROM r WHERE id < 99) r {on}")
    db.execute(f"CREATE VIEW nearest AS {start} LEFT JOIN r {on}; CREATE TABLE kept AS {start} JOIN r {on}")
    check(db, duckdb, "SELECT * FROM nearest", f"{start} LEFT JOIN r {on}")
    check(db, duckdb, "SELECT * FROM kept", f"{start} JOIN r {on}")


def test_asof_is_still_a_name(db):
    sql = """WITH asof AS (SELECT 1 asof) SELECT asof FROM asof JOIN (SELECT 1 AS n) a ON n = asof
             JOIN (SELECT 1 AS m) b ON m = asof.asof LEFT JOIN (SELECT 1) c ON true"""
    assert db.execute(sql).fetchall() == [(1,)]
    assert db.execute("SELECT asof.n FROM (SELECT 1 AS n) AS asof JOIN (SELECT 2) b ON true").fetchall() == [(1,)]


@pytest.mark.parametrize(
    "join",
    [
        "JOIN r ON s.k = r.k",
        "JOIN r ON s.t > r.t AND s.u < r.u",
        "JOIN r ON s.t > r.t AND s.k <> r.k",
        "JOIN r ON s.t > r.t OR s.k = r.k",
        "JOIN r ON s.t > r.t + random()",
        "RIGHT JOIN r ON t > 0",
    ],
)
def test_asof_without_one_nearest_row_is_refused(db, duckdb, join):
    with pytest.raises((psycopg.errors.SyntaxError, psycopg.errors.FeatureNotSupported)):
        db.execute(f"SELECT 1 FROM s ASOF {join}")


@pytest.mark.parametrize("condition", RANGES)
def test_a_range_join_finds_every_pair(db, duckdb, condition):
    # The smaller side is the build side.
    for key, left in itertools.product(["", "s.k = r.k AND"], ["s", "(SELECT * FROM s WHERE id < 150) s"]):
        on = f"{key} {condition}"
        for kind in ["", "LEFT", "RIGHT", "FULL"]:
            sums = "count(*), count(s.id), count(r.id), sum(s.id * 1000 + r.id)"
            check(db, duckdb, f"SELECT {sums} FROM {left} {kind} JOIN r ON {on}")
        for test in ["", "NOT", "s.id % 7 = 0 OR"]:
            check(db, duckdb, f"SELECT s.id FROM {left} WHERE {test} EXISTS (SELECT 1 FROM r WHERE {on})")


def test_a_bound_may_fail_for_a_row_that_is_in_no_pair(db, duckdb):
    rows = "(SELECT n % {0} AS k, n AS t FROM generate_series(1, {1}) g(n))"
    for counts in [(60, 300), (300, 60)]:
        sides = f"{rows.format(2, counts[0])} s JOIN {rows.format(3, counts[1])} r"
        assert check(db, duckdb, f"SELECT s.t, r.t FROM {sides} ON s.k = r.k AND s.t > r.t + 2 / (2 - r.k)")


def test_large_sides_with_a_hot_key_fit_in_little_memory(db):
    """Pair by pair, this would be 10^11 comparisons."""
    rows = 600_000
    db.execute(f"CREATE TABLE ticks AS SELECT n, n % 2 * (n % 1000) AS k FROM generate_series(1, {rows}) g(n)")
    db.execute("SET berth.query_memory = '16MB'")
    sql = "SELECT count(*), count(b.n), sum(a.n - b.n) FROM ticks a ASOF LEFT JOIN ticks b ON a.k = b.k AND a.n > b.n"
    assert db.execute(sql).fetchall() == [(rows, rows - 501, (rows // 2 - 1) * 2 + (rows // 2 - 500) * 1000)]
