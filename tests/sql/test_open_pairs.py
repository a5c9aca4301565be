"""Queries that still test every pair of rows, where a key or an order would find the few that match."""

import pytest

from cluster import Cluster, ask, settings
from known_bugs import expect, known_bug

# All their pairs take hundreds of times the timeout, and a lookup for each row takes a fraction of it.
ROWS = 300_000
COUNT = "SELECT count(*) FROM t a"
EARLIER = "FROM t b WHERE b.side = a.side AND b.id <= a.other"
LATEST = f"SELECT b.id {EARLIER} ORDER BY b.id DESC LIMIT 1"
AS_OF = "SELECT sum(b.id) FROM t a ASOF LEFT JOIN t b ON b.side = a.side AND a.other >= b.id"
FIRST = (
    "SELECT FROM (SELECT id, rank() OVER (PARTITION BY other / 4 ORDER BY id) FROM t) b WHERE b.id = a.id AND rank = 1"
)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), workers=1, flags=settings(worker="threads=2")) as cluster:
        cluster.sql(f"""
            CREATE TABLE t (id BIGINT PRIMARY KEY, side INT NOT NULL, other BIGINT NOT NULL,
                since TIMESTAMP NOT NULL, until TIMESTAMP NOT NULL) WITH (buckets = 2);
            INSERT INTO t SELECT n, n % 2, n * 7919 % {ROWS + 1}, at, at + INTERVAL '3 minutes'
            FROM (SELECT n, TIMESTAMP '2024-01-01' + n * INTERVAL '1 minute' AS at FROM generate_series(1::bigint, {ROWS}) n) s""")
        yield cluster
    assert not cluster.panics()


def check(db, query, rewritten):
    expected = db.execute(rewritten).fetchall()
    db.execute("SET statement_timeout = '2s'")
    answer = ask(db, query)
    expect(answer != "57014")
    assert answer == expected


@known_bug("a subquery for the latest earlier row reads all earlier rows")
@pytest.mark.parametrize(
    "query",
    [
        f"SELECT sum(b.id) FROM t a LEFT JOIN LATERAL ({LATEST}) b ON true",
        f"SELECT sum(({LATEST})) FROM t a",
        f"SELECT sum((SELECT max(b.id) {EARLIER})) FROM t a",
    ],
    ids=["lateral", "scalar", "max"],
)
def test_the_latest_earlier_row_is_looked_up(db, query):
    check(db, query, AS_OF)


@known_bug("a join takes no key from an OR of equalities")
@pytest.mark.parametrize("condition", ["b.id = a.other OR b.id = a.id", "b.id IN (a.other, a.id)"], ids=["or", "in"])
def test_a_join_on_either_of_two_keys(db, condition):
    rewritten = f"SELECT ({COUNT}) + ({COUNT} JOIN t b ON b.id = a.other AND a.other <> a.id)"
    check(db, f"{COUNT} JOIN t b ON {condition}", rewritten)


@known_bug("a join on OVERLAPS does not use the sorted lookup")
def test_a_join_on_overlaps(db):
    join = f"{COUNT} JOIN t b ON a.side = b.side AND"
    check(
        db, f"{join} (a.since, a.until) OVERLAPS (b.since, b.until)", f"{join} a.since < b.until AND b.since < a.until"
    )


@known_bug("NOT IN of several columns is a join without a key")
def test_not_in_of_two_columns(db):
    rewritten = f"{COUNT} WHERE NOT EXISTS (SELECT FROM t b WHERE b.side = a.side AND b.other = a.id)"
    check(db, f"{COUNT} WHERE (side, id) NOT IN (SELECT side, other FROM t)", rewritten)


@known_bug("an inequality with ANY is a join without a key or an order")
def test_greater_than_any_row_of_a_subquery(db):
    rows = "FROM t WHERE side = 1"
    check(db, f"{COUNT} WHERE id > ANY (SELECT other {rows})", f"{COUNT} WHERE id > (SELECT min(other) {rows})")


@known_bug("a subquery's condition on the outer row alone goes below its window, and makes a cross join")
def test_exists_over_a_window_may_test_the_outer_row(db):
    check(db, f"{COUNT} WHERE EXISTS ({FIRST} AND a.other > 10)", f"{COUNT} WHERE EXISTS ({FIRST}) AND a.other > 10")
