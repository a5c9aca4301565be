"""No operator takes a small node far past its memory for texts and numerics inside arrays and rows."""

import pytest

from cluster import ask, memory_limit, settings

ROWS = 120_000
# A worker's memory and cache, and the room that a node has beyond its limits.
MOST_MIB = 256 + 64 + 256
VALUES = ["tags", "(name, id)", "t", "ARRAY[price]", "ARRAY[(name, price)]", "(tags, extra)"]
# Each gives the column `x`, and so many rows in which that is not NULL.
OPERATORS = {
    "sort": ("SELECT v x FROM s ORDER BY md5(id::text) OFFSET 1", ROWS - 1),
    "sort by it": ("SELECT v x FROM s ORDER BY v OFFSET 1", ROWS - 1),
    "top": ("SELECT v x FROM s ORDER BY md5(id::text) LIMIT 1000", 1000),
    "distinct": ("SELECT DISTINCT v x FROM s", ROWS),
    "distinct on": ("SELECT DISTINCT ON (id % 1000) v x FROM s ORDER BY id % 1000, id", 1000),
    "distinct count": ("SELECT generate_series(1, count(DISTINCT v)) x FROM s", ROWS),
    "join": ("SELECT CASE WHEN a.id % 2 = 0 THEN a.v ELSE b.v END x FROM s a JOIN s b ON a.id = b.id + 1", ROWS - 1),
    "small groups": ("SELECT array_agg(v ORDER BY id) x FROM s GROUP BY id % 40000", 40_000),
    "large groups": ("SELECT array_agg(v ORDER BY id DESC) x FROM s GROUP BY id % 1000", 1000),
    "unordered groups": ("SELECT array_agg(v) x FROM s GROUP BY id % 40000", 40_000),
    "latest": ("SELECT max_by(v, id) x FROM s GROUP BY id % 40000", 40_000),
    "first value": ("SELECT first_value(v) OVER (ORDER BY id) x FROM s", ROWS),
    "first value of few": ("SELECT first_value(v) OVER (ORDER BY id) x FROM s WHERE id <= 10000", 10_000),
    "nth value": ("SELECT nth_value(v, 2) OVER (PARTITION BY id % 100 ORDER BY id) x FROM s", ROWS - 100),
    "lag": ("SELECT lag(v, 1, v) OVER (ORDER BY id) x FROM s", ROWS),
    "moving list": ("SELECT array_agg(v) OVER (ORDER BY id ROWS 1 PRECEDING) x FROM s", ROWS),
    "calls": ("SELECT array_max(ARRAY[array_max(ARRAY[array_max(ARRAY[ROW(v)])])]) x FROM s", ROWS),
    "unnest": ("SELECT v x FROM s, unnest(ARRAY[id, id]) u", 2 * ROWS),
    "recursion": (
        "WITH RECURSIVE r (depth, id, x) AS (SELECT 1, id, v FROM s WHERE id <= 20000 UNION ALL"
        " SELECT depth + 1, t.id, x FROM r JOIN t ON t.id = r.id + 1 AND t.id < 30000 WHERE depth < 25) TABLE r",
        25 * 20_000,
    ),
}


@pytest.mark.parametrize("value", VALUES)
def test_every_operator_answers_within_the_limits(start_cluster, value):
    cluster = start_cluster(workers=2, flags=settings(worker="memory=256MiB cache=64MiB", coordinator="memory=256MiB"))
    cluster.sql(f"""
        CREATE TABLE t WITH (buckets = 4) AS
        SELECT i AS id, md5(i::text) AS name, ARRAY[md5(i::text), md5((-i)::text)] AS tags,
            to_jsonb(md5(i::text)) AS extra, i * 1e40 / 7 AS price
        FROM generate_series(1, {ROWS}) i""")
    with cluster.connect() as db, memory_limit(cluster.workers + cluster.coordinators, MOST_MIB) as killed:
        source = f"WITH s AS NOT MATERIALIZED (SELECT id, {value} AS v FROM t)"
        wrong = {
            name: got
            for name, (sql, count) in OPERATORS.items()
            if (got := ask(db, f"{source} SELECT count(x::text) FROM ({sql}) q")) != [(count,)]
        }
        assert (wrong, killed) == ({}, {})
        assert db.execute(f"{source} SELECT v FROM s ORDER BY md5(id::text)").rowcount == ROWS
    assert not killed
