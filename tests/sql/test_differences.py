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


@known_bug("d6: a float or an integer stands where PostgreSQL has a numeric")
def test_numbers_are_of_the_right_kind(compare):
    tables = [
        "CREATE TABLE call (id INT, at TIMESTAMP, tags INT[])",
        "INSERT INTO call SELECT g, '2025-05-05 10:30:01.001', '{10,20,30}' FROM generate_series(1, 200) g",
    ]
    cases = {
        "SELECT round(avg((id <= 57)::int) * 100)::int FROM call": [(29,)],
        "SELECT floor(avg((id <= 58)::int) * 100)::int FROM call": [(29,)],
        "SELECT count(*) FROM call HAVING avg((id <= 14)::int) * 100 <= 7": [(200,)],
        "SELECT avg(id * 0 + 9007199254740993)::bigint FROM call": [(9007199254740993,)],
        "SELECT floor(log(id * 5.0))::int FROM call WHERE id = 200": [(3,)],
        "SELECT power(id / 10.0, 2) = 1.21 FROM call WHERE id = 11": [(True,)],
        "SELECT trunc(extract(second FROM at) * 1000)::int FROM call WHERE id = 1": [(1001,)],
        "SELECT round(date_part('minute', at) / 12)::int FROM call WHERE id = 1": [(2,)],
        "SELECT tags[array_length(tags, 1) / 2 + 1] FROM call WHERE id = 1": [(20,)],
        "SELECT (7 / nullif(cardinality(tags), 0))::float8 = 2 FROM call WHERE id = 1": [(True,)],
        "CREATE TABLE part AS SELECT extract(minute FROM at) AS m FROM call; SELECT min(m / 60)::float8 FROM part": [
            (0.5,)
        ],
        "CREATE MATERIALIZED VIEW by_minute AS SELECT extract(minute FROM at) AS m, count(*) FROM call GROUP BY"
        " 1; SELECT (m / 60)::float8 FROM by_minute": [(0.5,)],
        "CREATE TABLE mean AS SELECT avg(id) AS a FROM call; SELECT round(a)::int FROM mean": [(101,)],
    }
    compare(tables, cases)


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


@known_bug("d11: arrays are joined, cast, read and compared wrongly")
def test_arrays(compare):
    tables = [
        "CREATE TABLE box (id INT PRIMARY KEY, tags TEXT[], f FLOAT8, sizes DECIMAL(4,1)[], whole INT[])",
        "INSERT INTO box VALUES (1, '{a}', 1e-20, '{1.5,2.7}', '{1,NULL}')",
    ]
    cases = {
        "SELECT tags || '{b,c}' FROM box": [(["a", "b", "c"],)],
        "UPDATE box SET tags = '{b,c}' || tags; SELECT tags FROM box": [(["b", "c", "a"],)],
        "SELECT sizes::int[] FROM box": [([2, 3],)],
        "CREATE TABLE rounded (a INT[]); INSERT INTO rounded SELECT sizes FROM box; SELECT a FROM rounded": [([2, 3],)],
        "SELECT ARRAY[timestamp '2024-01-01 10:00']::text[], ARRAY[interval '1 day']::text[],"
        " ARRAY['Infinity'::float8]::text[]": [(["2024-01-01 10:00:00"], ["1 day"], ["Infinity"])],
        "SELECT (ARRAY[f, 0.5])[1] > 0 FROM box": [(True,)],
        "SELECT min(x) > 0 FROM (VALUES (1e-20::float8), (0.5)) v(x)": [(True,)],
        'SELECT E\'{"a",\\n\\t"b"}\'::text[]': [(["a", "b"],)],
        "SELECT '{a\\ ,\\NULL}'::text[]": [(["a ", "NULL"],)],
        "SELECT whole > ARRAY[1, 2] FROM box": [(True,)],
        "SELECT array_ndims('{}'::int[])": [(None,)],
        "SELECT array_agg(whole) FROM box": [([[1, None]],)],
        "SELECT whole[1:1][1:1] FROM box": [([],)],
        "SELECT date '2024-01-01' = ANY ('{2024-01-01 10:00}'::timestamp[]), '10' > ANY ('{9}'::int[])": [
            (False, True)
        ],
    }
    compare(tables, cases)


@known_bug("d12: equal jsonb values and intervals are told apart")
def test_equal_values_are_equal_everywhere(compare):
    tables = [
        "CREATE TABLE t (id INT, j JSONB, i INTERVAL)",
        "INSERT INTO t VALUES (1, '{\"n\": 1}', '1 day'), (2, '{\"n\": 1.0}', '24 hours')",
    ]
    cases = {
        "SELECT count(*) FROM t GROUP BY j -> 'n'": [(2,)],
        "SELECT count(DISTINCT j) FROM t": [(1,)],
        "SELECT max(c) FROM (SELECT count(*) OVER (PARTITION BY j) AS c FROM t) x": [(2,)],
        "SELECT count(*) FROM t WHERE j NOT IN (SELECT j FROM t WHERE id = 1)": [(0,)],
        "SELECT count(*) FROM (SELECT j FROM t WHERE id = 1 EXCEPT SELECT j FROM t WHERE id = 2) x": [(0,)],
        "SELECT count(CASE j -> 'n' WHEN '1' THEN 1 END) FROM t": [(2,)],
        "SELECT count(nullif(j -> 'n', '1')) FROM t": [(0,)],
        "SELECT count(*) FROM t WHERE i = ANY (ARRAY['1 day', '2 days']::interval[])": [(2,)],
        "SELECT count(*) FROM t WHERE ARRAY[i] @> ARRAY[interval '1 day']": [(2,)],
        "SELECT ARRAY[interval '1 day'] < ARRAY[interval '25 hours']": [(True,)],
        "WITH RECURSIVE r (i) AS (SELECT interval '1 day' UNION SELECT interval '24 hours' FROM r) SELECT"
        " count(*) FROM r": [(1,)],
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


@known_bug("x9: some operators tell -0 from 0, or apply NULLS FIRST inside arrays")
def test_keys_compare_alike_in_every_operator(compare):
    tables = [
        "CREATE TABLE z (id INTEGER, k INTEGER, f DOUBLE PRECISION, a INTEGER[])",
        "INSERT INTO z VALUES (1, 1, 0, '{1}'), (2, 1, '-0', '{NULL}'), (3, 1, 0, '{2}'), (4, 1, -5, '{3}'), (5,"
        " 1, -5, '{4}')",
    ]
    cases = {
        "SELECT string_agg(id::text, '' ORDER BY f, id) FROM z": [("45123",)],
        "SELECT array_agg(id ORDER BY f, id) FROM z": [([4, 5, 1, 2, 3],)],
        "SELECT mode() WITHIN GROUP (ORDER BY f) FROM z": [(0,)],
        "SELECT count(DISTINCT (k, f)) FROM z": [(2,)],
        "SELECT count(*) FROM z WHERE ARRAY[f] IN (SELECT ARRAY[f] FROM z WHERE id = 1)": [(3,)],
        "SELECT id FROM z ORDER BY a NULLS FIRST": [(1,), (3,), (4,), (5,), (2,)],
    }
    compare(tables, cases)


@known_bug("a group of floats takes -0 for 0, also beside a key that tells them apart")
def test_a_key_that_tells_the_zeros_apart_keeps_them_apart(compare):
    tables = ["CREATE TABLE z (f DOUBLE PRECISION)", "INSERT INTO z VALUES (0), ('-0')"]
    compare(tables, {"SELECT count(*) FROM z GROUP BY f, f::text": [(1,), (1,)]})


@known_bug("rare forms that are refused, accepted or rounded unlike in PostgreSQL")
def test_rare_forms(compare):
    cases = {
        "SELECT 1e-20::float8::numeric > 0": [(True,)],
        "SELECT 1e25::float8::numeric > 0": [(True,)],
        "SELECT 2>--a comment\n1": [(True,)],
        "SELECT '{a,}'::text[]": "22P02",
        "SELECT n = ANY (ARRAY[n, 2]::numeric[]) FROM generate_series(1, 1) n": [(True,)],
        "SET statement_timeout = '3s'; WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n::text FROM r) SELECT count(*) FROM r": "42804",
    }
    compare([], cases)
