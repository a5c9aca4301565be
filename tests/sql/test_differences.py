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


@known_bug("d8: times in views and defaults are read in the reader's zone")
def test_times_keep_their_zone(compare):
    tables = [
        "CREATE TABLE call (id INT, at TIMESTAMPTZ DEFAULT '2024-01-01 00:00', day DATE)",
        "INSERT INTO call VALUES (1, '2023-12-31 20:00+00', '2024-01-15'), (2, '2024-01-01 02:00+00', NULL)",
        "CREATE VIEW this_year AS SELECT id FROM call WHERE at >= '2024-01-01'",
        "CREATE VIEW this_year_utc AS SELECT id FROM call WHERE at >= '2024-01-01 00:00+00'",
    ]
    cases = {
        "SET TIME ZONE 'Asia/Tokyo'; SELECT id FROM this_year ORDER BY 1": [(2,)],
        "SET TIME ZONE 'Asia/Tokyo'; INSERT INTO call (id) VALUES (3); SELECT at = '2024-01-01 00:00+00' FROM"
        " call WHERE id = 3": [(True,)],
        "SET TIME ZONE 'America/New_York'; SELECT extract(epoch FROM date_trunc('month', day))::bigint FROM call"
        " WHERE id = 1": [(1704085200,)],
        "SELECT (date_trunc('month', day) AT TIME ZONE 'Asia/Tokyo')::date::text FROM call WHERE id = 1": [
            ("2024-01-01",)
        ],
        "SET TIME ZONE 'America/New_York'; SELECT count(*) FROM generate_series(date '2024-03-10', date"
        " '2024-03-11', interval '1 hour') g": [(24,)],
        "SET TIME ZONE 'America/New_York'; SELECT extract(epoch FROM (ARRAY[day, at])[2])::bigint FROM call WHERE"
        " id = 1": [(1704052800,)],
    }
    compare(tables, cases)


@known_bug("d10: some clauses and type modifiers are accepted and do nothing")
def test_no_clause_is_passed_over(compare):
    tables = [
        "CREATE TABLE visit (port INT, tons INT)",
        "INSERT INTO visit VALUES (1, 10), (1, 20), (2, 30), (2, 30)",
        "CREATE TABLE port (port INT)",
        "INSERT INTO port VALUES (1), (2), (3)",
    ]
    cases = {
        "SELECT count(DISTINCT visit.*) FROM visit": [(3,)],
        "SELECT port, rank() OVER w FROM port LEFT JOIN visit USING (port) GROUP BY 1 WINDOW w AS (ORDER BY"
        " count(visit.*) > 0) ORDER BY 1": [(1, 2), (2, 2), (3, 1)],
        "SELECT row_number() FILTER (WHERE port = 1) OVER (ORDER BY tons) FROM visit": "0A000",
        "CREATE TABLE padded (code CHAR(5)); INSERT INTO padded VALUES ('OSL  '); SELECT count(*) FROM padded"
        " WHERE code = 'OSL'": [(1,)],
        "CREATE TABLE short (code VARCHAR(3)); INSERT INTO short VALUES ('Oslo'); SELECT count(*) FROM short": "22001",
        "CREATE TABLE stamp (at TIMESTAMP(0)); INSERT INTO stamp VALUES ('2024-01-01 10:00:00.2'); SELECT"
        " count(*) FROM stamp WHERE at = '2024-01-01 10:00'": [(1,)],
        "SELECT 'abcd'::char varying(2)": [("ab",)],
        "SELECT ARRAY['abcd']::varchar(2)[]": [(["ab"],)],
    }
    compare(tables, cases)


@known_bug("d13: sums of differences of timestamps carry hours into days")
def test_a_difference_of_timestamps_is_an_interval(compare):
    tables = [
        "CREATE TABLE trip (id INT, began TIMESTAMP, ended TIMESTAMP, took INTERVAL)",
        "INSERT INTO trip SELECT g, '2024-01-01 00:00', '2024-01-01 18:00', '18 hours' FROM generate_series(1, 2) g",
    ]
    cases = {
        "SELECT extract(hour FROM sum(ended - began))::int FROM trip": [(36,)],
        "SELECT extract(hour FROM (ended - began) * 2)::int FROM trip WHERE id = 1": [(36,)],
        "SELECT extract(hour FROM (ended - began) + (ended - began))::int FROM trip WHERE id = 1": [(36,)],
        "SELECT (began + least(ended - timestamp '2020-01-01', interval '1 year'))::text FROM trip WHERE id = 1": [
            ("2025-01-01 00:00:00",)
        ],
        "SET TIME ZONE 'America/New_York'; SELECT (timestamptz '2024-03-09 12:00' + sum(ended - began))::text"
        " FROM trip": [("2024-03-11 01:00:00-04",)],
        "SELECT (time '24:00' - time '01:00')::text": [("23:00:00",)],
    }
    compare(tables, cases)
