"""Aggregates that still fail where PostgreSQL answers."""

import psycopg
import pytest

from cluster import ask, settings
from known_bugs import expect, known_bug


@known_bug("mode and percentiles sort a group's arrays or rows in one call, which is bounded")
@pytest.mark.parametrize(
    ("call", "expected"),
    [
        ("mode() WITHIN GROUP (ORDER BY ARRAY[n])", "{1}"),
        ("percentile_disc(0) WITHIN GROUP (ORDER BY ROW(n, 1))", "(1,1)"),
    ],
    ids=["arrays", "rows"],
)
def test_an_ordered_aggregate_of_millions_of_nested_values(db, call, expected):
    try:
        assert db.execute(f"SELECT ({call})::text FROM generate_series(1, 4000000) n").fetchall() == [(expected,)]
    except psycopg.errors.OutOfMemory as error:
        expect("the result of array_" not in str(error), error)
        raise


@known_bug("a group's set of distinct values cannot spill, and the planner does not know the workers' memory")
def test_a_distinct_count_where_one_group_has_most_values(start_cluster):
    with start_cluster(workers=1, flags=settings(worker="threads=1 memory=32MiB")).connect() as db:
        db.execute("CREATE TABLE t (n int, id bigint, label int) WITH (bucket_by = 'n', buckets = 8)")
        for first in range(1, 1_000_000, 100_000):
            db.execute(f"""INSERT INTO t SELECT n, n::bigint * 1000003, CASE WHEN n % 10 = 0 THEN n % 5000 ELSE 1 END
                FROM generate_series({first}, {first + 99_999}) n""")
        found = ask(db, "SELECT label, count(DISTINCT id), max(n * 2) FROM t GROUP BY 1 ORDER BY 2 DESC LIMIT 1")
    assert found in ("53200", [(1, 900_000, 1_999_998)])
    expect(found != "53200")
