"""Queries that still lack PostgreSQL 15's answer, or the order that docs/sql.md promises. Once mended, they go to `tests/slt`."""

import pytest

from cluster import ask
from known_bugs import expect, known_bug


@pytest.fixture
def compare(cluster, request):
    """Takes statements that make tables, and the outcome of each case's last statement or first error."""
    schema = request.node.name[:60]
    cluster.sql(f"CREATE SCHEMA {schema}")

    def outcome(statements):
        with cluster.connect(options=f"-c search_path={schema}") as db:
            for sql in statements.split("; "):
                if isinstance(got := ask(db, sql), str):
                    break
            return got

    def compare(tables, cases):
        assert not any(map(outcome, tables))
        wrong = {sql: got for sql, wanted in cases.items() if (got := outcome(sql)) != wanted}
        expect(not wrong, wrong)

    return compare


@known_bug("a sum of over 292 years of hours has days, and a CHAR is not padded")
def test_long_sums_and_padding(compare):
    cases = {
        "SELECT sum(interval '2000000 hours')::text FROM generate_series(1, 2)": [("4000000:00:00",)],
        "SELECT 'OSL'::char(5)": [("OSL  ",)],
        "SELECT 'OSL'::char(5) = name FROM port": [(True,)],
    }
    compare(["CREATE TABLE port (name VARCHAR); INSERT INTO port VALUES ('OSL  ')"], cases)


@known_bug("some calls refuse a quoted constant")
def test_quoted_arguments(compare):
    cases = {
        "SELECT power(2.25, '0.5') = 1.5": [(True,)],
        "SELECT h > '5.5' FROM (SELECT extract(hour FROM timestamp '2024-01-01 06:00') AS h) t": [(True,)],
    }
    compare([], cases)


@known_bug("a recursive query that divides an exact first term is refused")
def test_recursion_that_needs_more_places(compare):
    halves = "SELECT extract(epoch FROM interval '1 hour'), 0 UNION ALL SELECT x / 2, n + 1 FROM r WHERE n < 2"
    compare([], {f"WITH RECURSIVE r(x, n) AS ({halves}) SELECT min(x)::float8 FROM r": [(900.0,)]})


@known_bug("a RANGE of days is refused with hours or beside a change of the clocks")
def test_ranges_of_days(compare):
    count = "SET TIME ZONE 'Europe/Oslo'; SELECT count(*) OVER (ORDER BY timestamptz '{}' RANGE '{}' PRECEDING)"
    cases = {count.format("2024-03-31 03:30", "1 day"): [(1,)], count.format("2024-01-01", "1 day 2 hours"): [(1,)]}
    compare([], cases)


@known_bug("a group of nothing but -0, and nullif, show 0")
def test_the_sign_of_zero(compare):
    zero = "(VALUES ('-0'::float8)) v(f)"
    grouped = f"SELECT f::text FROM (SELECT f FROM {zero} GROUP BY f) q"
    compare([], {grouped: [("-0",)], f"SELECT nullif(f, 1)::text FROM {zero}": [("-0",)]})


@known_bug("a quoted array needs a cast in some places, and a float of 1e20 is no numeric")
def test_quoted_arrays_and_large_floats(compare):
    cases = {
        "SELECT count(*) FROM (VALUES (ARRAY['a']), ('{b}')) v(a)": [(2,)],
        "SELECT a IS DISTINCT FROM '{a}' FROM (VALUES (ARRAY['a'])) v(a)": [(False,)],
        "SELECT f::numeric > 0 FROM (VALUES (1e25::float8), (1)) v(f)": [(True,), (True,)],
    }
    compare([], cases)
