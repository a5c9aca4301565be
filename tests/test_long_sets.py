"""A distinct count finishes in little memory, though one group has most of the values and the planner cannot know."""

import pytest

from cluster import Cluster, ask, settings
from known_bugs import expect, known_bug

ROWS = 1_000_000
VALUES = {
    "bigint": "id",
    "text": "'a text too long to be inlined ' || id",
    "numeric": "id::numeric / 8",
    "uuid": "md5(id::text)::uuid",
    "array": "ARRAY[id, 1]",
}


@pytest.fixture(scope="module")
def session(tmp_path_factory):
    flags = settings(worker="threads=1 memory=32MiB")
    with Cluster(tmp_path_factory.mktemp("long_sets"), workers=1, flags=flags) as cluster, cluster.connect() as db:
        db.execute("CREATE TABLE t (n int, id bigint, label int) WITH (bucket_by = 'n', buckets = 8)")
        for first in range(1, ROWS, 100_000):
            db.execute(f"""INSERT INTO t SELECT n, n::bigint * 1000003, CASE WHEN n % 10 = 0 THEN n % 5000 ELSE 1 END
                FROM generate_series({first}, {first + 99_999}) n""")
        yield db


pytestmark = pytest.mark.xdist_group("long_sets")


@pytest.mark.parametrize("value", VALUES.values(), ids=VALUES)
def test_a_distinct_count_where_one_group_has_most_values(session, value):
    sql = f"SELECT label, count(DISTINCT {value}), max(n * 2) FROM t GROUP BY 1 ORDER BY 2 DESC LIMIT 1"
    # The later runs may make and use summaries.
    for _ in range(3):
        assert session.execute(sql).fetchall() == [(1, 900_000, 1_999_998)]


@pytest.mark.parametrize("value", VALUES.values(), ids=VALUES)
def test_a_distinct_count_of_rows_that_the_planner_took_for_few(session, value):
    sql = f"""SELECT count(DISTINCT {value}), count(DISTINCT label), sum(n), (array_agg(n) FILTER (WHERE n = 7))[1]
        FROM t WHERE n + 1 = abs(n) + 1 AND id + 1 = abs(id) + 1 AND label + 1 = abs(label) + 1"""
    assert session.execute(sql).fetchall() == [(ROWS, 501, ROWS * (ROWS + 1) // 2, 7)]


def test_a_distinct_count_in_grouping_sets(session):
    sql = "SELECT label, count(DISTINCT id), count(*) FROM t GROUP BY ROLLUP (1) ORDER BY 2 DESC LIMIT 2"
    assert session.execute(sql).fetchall() == [(None, ROWS, ROWS), (1, 900_000, 900_000)]


@known_bug("only a count spills one group's set")
@pytest.mark.parametrize("call", ["sum(DISTINCT id)", "avg(DISTINCT id)"])
def test_a_distinct_sum_where_one_group_has_most_values(session, call):
    found = ask(session, f"SELECT label, {call}, max(n * 2) FROM t GROUP BY 1 ORDER BY label LIMIT 1 OFFSET 1")
    expect(found != "53200")
    assert found == ask(
        session, f"SELECT label, {call.replace('DISTINCT', '')}, max(n * 2) FROM t WHERE label = 1 GROUP BY 1"
    )
