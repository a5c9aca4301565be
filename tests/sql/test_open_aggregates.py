"""Aggregates that still fail where PostgreSQL answers."""

import psycopg
import pytest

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
