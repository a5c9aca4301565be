"""Queries on which Berth has differed from PostgreSQL 15, or from the order that docs/sql.md promises."""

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


def test_a_long_sum_in_a_table(compare):
    made = "CREATE TABLE total AS SELECT sum(interval '2000000 hours') AS took FROM generate_series(1, 2)"
    compare([made], {"SELECT took::text FROM total": [("4000000:00:00",)]})


def test_padding_of_mixed_lengths(compare):
    least = "SELECT min(coalesce(code, 'none')) FROM port"
    compare(["CREATE TABLE port (code CHAR(5)); INSERT INTO port VALUES ('OSL')"], {least: [("OSL  ",)]})


def test_padding_of_mixed_lengths_in_a_table(compare):
    port = "CREATE TABLE port (code CHAR(5)); INSERT INTO port VALUES ('OSL')"
    made = "CREATE TABLE codes AS SELECT coalesce(code, 'none') FROM port"
    compare([port, made], {"TABLE codes": [("OSL  ",)]})


def test_padding_of_mixed_lengths_in_a_materialized_view(compare):
    port = "CREATE TABLE port (code CHAR(5)); INSERT INTO port VALUES ('OSL')"
    made = "CREATE MATERIALIZED VIEW codes AS SELECT coalesce(code, 'none') AS code, count(*) FROM port GROUP BY 1"
    compare([port, made], {"SELECT code FROM codes": [("OSL  ",)]})


@pytest.mark.parametrize(
    ("sql", "wanted"),
    [
        ("SELECT cardinality(array_agg(DISTINCT z)) FROM mixed", 1),
        ("SELECT count(*) FROM mixed WHERE EXISTS (SELECT FROM port WHERE z LIKE '% ')", 2),
        ("SELECT ARRAY[code]::text FROM mixed WHERE code = 'OSL'", '{"OSL  "}'),
        ("SELECT array_replace(ARRAY[z], 'x', 'y') FROM mixed WHERE code = 'OSL'", ["OSL  "]),
    ],
)
def test_mixed_lengths_after_rare_operators(db, sql, wanted):
    db.execute("CREATE TEMP TABLE port (code CHAR(5)); INSERT INTO port VALUES ('OSL'), (NULL)")
    found = ask(db, f"WITH mixed AS (SELECT code, coalesce(code, 'OSL ') AS z FROM port) {sql}")
    expect(found == [(wanted,)], found)


def test_a_varchar_in_a_list_with_a_char(compare):
    port = "CREATE TABLE port (code CHAR(5), name VARCHAR(5)); INSERT INTO port VALUES ('OSL', 'x')"
    compare([port], {"SELECT name FROM port WHERE name IN (code, 'x ')": []})


def test_padding_of_a_key_with_a_subquery(compare):
    port = "CREATE TABLE port (n INT, code CHAR(5)); INSERT INTO port VALUES (2, 'OSL')"
    compare([port], {"SELECT CASE WHEN n IN (SELECT 1) THEN code ELSE 'N ' END FROM port GROUP BY 1": [("N ",)]})


def test_padding_after_array_replace(compare):
    port = "CREATE TABLE port (codes CHAR(5)[]); INSERT INTO port VALUES ('{OSL,BGO}')"
    compare([port], {"SELECT array_replace(codes, 'BGO', 'TRD') FROM port": [(["OSL  ", "TRD"],)]})


def test_padding_beside_a_parameter_in_a_union(db):
    db.execute("CREATE TEMP TABLE port (code CHAR(5)); INSERT INTO port VALUES ('OSL')")
    found = ask(db, "SELECT %s UNION SELECT code FROM port ORDER BY 1", ["TRD"])
    expect(found == [("OSL  ",), ("TRD",)], found)


def test_a_padded_default_of_a_lag(compare):
    port = "CREATE TABLE port (code CHAR(5)); INSERT INTO port VALUES ('OSL')"
    compare([port], {"SELECT lag(code, 1, 'zz ') OVER (ORDER BY code) || '|' FROM port": [("zz|",)]})


def test_a_group_of_a_char_and_a_padded_constant(compare):
    quay = "CREATE TABLE quay (code CHAR(5)); INSERT INTO quay VALUES ('OSL'), (NULL)"
    compare([quay], {"SELECT count(*) FROM quay GROUP BY coalesce(code, 'OSL  ')": [(2,)]})


def test_a_real_beside_a_root_and_an_integer(compare):
    compare([], {"SELECT min(x)::text FROM (VALUES (0.1::real), (3), (sqrt(2.0))) v(x)": [("0.1",)]})


def test_a_real_by_a_template(compare):
    compare([], {"SELECT to_char(3.3::real, '9.99999999')": [(" 3.30000",)]})


def test_nullif_of_a_real_and_a_double(compare):
    compare([], {"SELECT nullif(3.3::real, 1::float8)::text": [("3.3",)]})


@pytest.mark.parametrize(
    ("value", "other", "wanted"),
    [
        ("x || %(more)s", "ARRAY[1]", "{1,2}"),
        ("x * 0.1::real", "3", "0.30000000447034836"),
        ("x * 2.5", "interval '2 days'", "5 days"),
    ],
    ids=["array", "integer", "interval"],
)
def test_a_union_that_starts_with_null(cluster, value, other, wanted):
    sql = f"SELECT ({value})::text FROM (SELECT NULL AS x UNION ALL SELECT {other}) s WHERE x IS NOT NULL"
    with cluster.connect() as db:
        expect(ask(db, sql, {"more": "{2}"}) == [(wanted,)])


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT DISTINCT ON (word) word FROM pg_get_keywords()",
        "SELECT 'a' COLLATE pg_catalog.\"default\" AS a",
        "SELECT count(a.*) FROM pg_class c LEFT JOIN pg_attribute a ON a.attrelid = c.oid",
    ],
    ids=["keywords", "collation", "count"],
)
def test_a_rare_system_query(cluster, sql):
    with cluster.connect() as db:
        expect(isinstance(ask(db, sql), list))


def test_a_recursive_root_of_a_real(compare):
    rounds = "WITH RECURSIVE t (x) AS (SELECT sqrt(3.3::real) UNION ALL SELECT x FROM t WHERE x < 0)"
    compare([], {f"{rounds} SELECT x::text FROM t": [("1.8165901993339841",)]})


def test_a_recursive_nullif_of_a_real(compare):
    rounds = "WITH RECURSIVE t (x) AS (SELECT nullif(1.5::real, 0.5) UNION ALL SELECT x FROM t WHERE x < 0)"
    compare([], {f"{rounds} SELECT x FROM t": [(1.5,)]})


@pytest.mark.parametrize(
    ("values", "most"),
    [("(1e30), (sqrt(4.0))", 1e30), ("(nullif(16777217, 0::real)), (16777217), (coalesce(0.1::real, 0.5))", 16777217)],
)
def test_a_large_number_beside_a_computed_one(db, values, most):
    found = ask(db, f"SELECT max(x)::float8 FROM (VALUES {values}) v(x)")
    expect(found == [(most,)], found)


@pytest.mark.parametrize(("table", "value"), [("series", "n"), ("sums", "coalesce(n::int, 0) + 2")])
def test_a_wide_integer_in_a_table(cluster, table, value):
    cluster.sql(f"CREATE TABLE wide_{table} AS SELECT {value} AS v FROM generate_series(1, 2) n")
    expect(cluster.sql(f"SELECT sum(v) / 2 * 2 < sum(v) FROM wide_{table}") == [(True,)])


def test_the_type_of_a_computed_integer(cluster):
    with cluster.connect() as db:
        expect(db.execute("SELECT coalesce(1::int, 0)").description[0].type_display == "int4")


def test_a_constant_replaces_an_integer_of_a_view(compare):
    made = "CREATE TABLE berths (n INTEGER); CREATE VIEW free AS SELECT n FROM berths"
    compare([made], {"CREATE OR REPLACE VIEW free AS SELECT 0 AS n FROM berths": None})


def test_the_sign_of_zero(compare):
    compare([], {"SELECT sum(DISTINCT f)::text, count(*) FROM (VALUES ('-0'::float8)) v(f)": [("-0", 1)]})


def test_a_subquery_in_an_arm(compare):
    shares = "CREATE TABLE shares (x INTEGER); INSERT INTO shares VALUES (0), (1)"
    sql = "SELECT sum(CASE WHEN x > 0 THEN (SELECT max(b.x / a.x) FROM shares b) END) FROM shares a"
    compare([shares], {sql: [(1,)]})


@pytest.mark.parametrize("table", ["pg_namespace", "system.workers"])
def test_a_number_is_no_date_beside_a_system_table(db, table):
    found = ask(db, f"SELECT count(*) FROM {table} WHERE DATE '2024-01-05' < 20240101")
    expect(found == "42883", found)


def test_the_oid_of_an_index(compare):
    made = "CREATE TABLE calls (n INT); CREATE INDEX by_n ON calls (n)"
    compare([made], {"SELECT to_regclass('by_n') IS NOT NULL": [(True,)]})


def test_an_unnest_is_sorted_by_another_column(compare):
    made = "CREATE TABLE calls (n INT, ports TEXT[]); INSERT INTO calls VALUES (1, '{OSL}'), (2, '{BGO}')"
    compare([made], {"SELECT unnest(ports) FROM calls ORDER BY n": [("OSL",), ("BGO",)]})


def test_a_null_before_a_choice_between_a_date_and_a_timestamp(compare):
    made = "CREATE TABLE calls (day DATE, at TIMESTAMP); INSERT INTO calls VALUES ('2024-01-07', '2024-02-01')"
    rows = "SELECT NULL AS x UNION ALL SELECT nullif(day, at) FROM calls"
    compare([made], {f"SELECT x::text FROM ({rows}) s WHERE x IS NOT NULL": [("2024-01-07",)]})


SPELLINGS = {
    "char": ("'a'::bpchar", "'a '::bpchar"),
    "lengths": ("'a'::char(2)", "'a'::char(5)"),
    "chars": ("ARRAY['a'::bpchar]", "ARRAY['a '::bpchar]"),
    "scale": ("1.5", "1.500"),
    "interval": ("interval '1 day'", "interval '24 hours'"),
    "zero": ("0::float8", "'-0'::float8"),
    "jsonb": ("'[1.0]'::jsonb", "'[1.00]'::jsonb"),
}


@pytest.mark.parametrize("kind", SPELLINGS)
@pytest.mark.parametrize("row", ["({}, n)", "(n, (n, {}))", "ARRAY[({}, n)]"])
def test_equal_rows_from_a_subquery(cluster, kind, row):
    a, b = (row.format(value) for value in SPELLINGS[kind])
    first, second = (f"SELECT {value} AS r FROM generate_series(1, 1) n" for value in (a, b))
    rows = f"({first} UNION ALL {second}) s"
    pair = f"(SELECT {a} AS a, {b} AS b FROM generate_series(1, 1) n OFFSET 0) p"
    cases = {
        f"SELECT count(DISTINCT r) FROM {rows}": [(1,)],
        f"SELECT count(DISTINCT r::text) FROM {rows}": [(2,)],
        f"SELECT count(*) FROM {rows} GROUP BY r": [(2,)],
        f"SELECT count(*) FROM (SELECT DISTINCT r FROM {rows}) d": [(1,)],
        f"SELECT r::text IN (SELECT r::text FROM {rows}) FROM (SELECT r FROM {rows} GROUP BY r) d": [(True,)],
        f"SELECT count(*) FROM ({first} UNION {second}) d": [(1,)],
        f"SELECT count(*) FROM ({first} INTERSECT {second}) d": [(1,)],
        f"SELECT count(*) FROM ({first}) x JOIN ({second}) y USING (r)": [(1,)],
        f"SELECT count(*) FROM ({first}) x WHERE r IN ({second})": [(1,)],
        f"SELECT count(*) OVER (PARTITION BY r), rank() OVER (ORDER BY r) FROM {rows}": [(2, 1)] * 2,
        f"SELECT a = b, a < b, a > b, a IS DISTINCT FROM b FROM {pair}": [(True, False, False, False)],
        f"SELECT nullif(a, b)::text, CASE a WHEN b THEN 1 END FROM {pair}": [(None, 1)],
        f"SELECT ARRAY[a] @> ARRAY[b] FROM {pair}": [(True,)],
    }
    with cluster.connect() as db:
        assert {sql: got for sql, wanted in cases.items() if (got := ask(db, sql)) != wanted} == {}


def test_rows_that_meet(compare):
    made = ["CREATE TABLE t (a INT, b INT); INSERT INTO t VALUES (1, 2)", "CREATE TABLE u AS SELECT b, a FROM t"]
    rounds = "SELECT (1.0, 1), 1.0 UNION ALL SELECT (n * 0.5, 1), n * 0.5 FROM w WHERE n > 0.3"
    nulls = "(VALUES ((1, 1)), ((1, NULL::int)), ((NULL::int, NULL::int)), (NULL)) v(r)"
    cases = {
        "SELECT r::text FROM (VALUES ((1.5, 1)), ((1.25, 5000000000))) v(r)": [("(1.5,1)",), ("(1.25,5000000000)",)],
        "SELECT a = b FROM (SELECT (1.3, a) AS a, (1.25, a) AS b FROM t) s": [(False,)],
        "SELECT t = u, t < u, t = (1, 2) FROM t, u": [(False, True, True)],
        f"WITH RECURSIVE w(r, n) AS ({rounds}) SELECT r::text FROM w WHERE n < 0.3": [("(0.250,1)",)],
        f"SELECT r IS NULL, r IS NOT NULL, (r, 1) IS NOT NULL FROM {nulls}": [
            (False, True, True),
            (False, False, True),
            (True, False, True),
            (True, False, False),
        ],
    }
    compare(made, cases)


def test_a_whole_row_in_a_view(compare):
    made = "CREATE TABLE t (a INT); INSERT INTO t VALUES (1); CREATE VIEW v AS SELECT to_json(t)::text FROM t"
    compare([made, "ALTER TABLE t ADD b INT DEFAULT 2"], {"TABLE v": [('{"a":1,"b":2}',)]})


def test_a_whole_row_with_other_names(compare):
    made = [
        "CREATE TABLE t (f1 INT); INSERT INTO t VALUES (1)",
        "CREATE VIEW v AS SELECT to_json(t)::text AS whole, to_json(ROW(f1))::text AS t FROM t",
        "CREATE VIEW w AS SELECT to_json(x)::text FROM t x(p)",
        "ALTER TABLE t ADD b INT DEFAULT 2",
    ]
    compare(made, {"TABLE v": [('{"f1":1,"b":2}', '{"f1":1}')], "TABLE w": [('{"p":1,"b":2}',)]})


def test_a_whole_row_beside_a_column_of_its_name(compare):
    made = "CREATE TABLE t (t INT); INSERT INTO t VALUES (1); CREATE VIEW v AS SELECT to_json(t.*)::text FROM t"
    compare([made, "ALTER TABLE t ADD b INT DEFAULT 2"], {"TABLE v": [('{"t":1,"b":2}',)]})


def test_a_whole_row_in_a_view_follows_its_table(compare):
    made = [
        "CREATE TABLE t (a INT NOT NULL); INSERT INTO t VALUES (1)",
        "CREATE VIEW v AS SELECT to_json(x)::text AS whole, (x).a, to_json(ROW(x.*))::text AS listed FROM t x",
        "CREATE VIEW w AS SELECT to_json(t)::text FROM generate_series(1, 2) n LEFT JOIN t ON a = n ORDER BY n",
    ]
    cases = {
        "TABLE v": [('{"a":1}', 1, '{"f1":1}')],
        "ALTER TABLE t ADD b INT DEFAULT 2; TABLE v": [('{"a":1,"b":2}', 1, '{"f1":1}')],
        "ALTER TABLE t RENAME a TO c; TABLE v": [('{"c":1,"b":2}', 1, '{"f1":1}')],
        "TABLE w": [('{"c":1,"b":2}',), (None,)],
        "ALTER TABLE t DROP b; TABLE v": [('{"c":1}', 1, '{"f1":1}')],
    }
    compare(made, cases)


def test_cases_as_operands(compare):
    value = "n"
    for _ in range(40):
        value = f"CASE {value} WHEN 1 THEN 2 WHEN 2 THEN 1 END"
    compare([], {f"SELECT {value} FROM (VALUES (1)) v(n)": [(1,)]})


def test_an_uncorrelated_subquery_in_an_arm(compare):
    arm = "SELECT CASE WHEN n > 9 THEN (SELECT 10 / min(n) FROM parts) END FROM parts"
    compare(["CREATE TABLE parts (n INTEGER); INSERT INTO parts VALUES (0)"], {arm: [(None,)]})


def test_an_uncorrelated_subquery_with_a_limit_in_an_arm(compare):
    arm = "SELECT CASE WHEN n > 9 THEN (SELECT 10 / n FROM parts LIMIT 1) END FROM parts"
    compare(["CREATE TABLE parts (n INTEGER); INSERT INTO parts VALUES (0)"], {arm: [(None,)]})


def test_the_value_of_a_subquery_that_runs_once_is_computed_only_in_its_arm(compare):
    arm = "SELECT CASE WHEN n > {} THEN (SELECT 10 / (sum(n::float8) - {}) FROM loads) END FROM loads ORDER BY n".format
    compare(
        ["CREATE TABLE loads (n INTEGER); INSERT INTO loads VALUES (0), (2)"],
        {arm(9, 2): [(None,), (None,)], arm(1, 0): [(None,), (5,)], arm(1, 2): "22012"},
    )


@known_bug("a sorted subquery with a LIMIT that names no outer column is run even if no row reaches its arm of a CASE")
def test_an_uncorrelated_subquery_with_a_sort_in_an_arm(compare):
    arm = "SELECT CASE WHEN n > 9 THEN (SELECT n FROM lots ORDER BY 10 / n LIMIT 1) END FROM lots"
    compare(["CREATE TABLE lots (n INTEGER); INSERT INTO lots VALUES (0)"], {arm: [(None,)]})


def test_the_places_of_a_julian_day(compare):
    fractions = {
        "00:00": "0" * 28,
        "00:00:00.01": "000000115740740740740741",
        "13:14:15.123456": "55156392888888888889",
    }
    sql = "SELECT extract(julian FROM timestamp '2024-01-01 {}')::text"
    compare([], {sql.format(time): [(f"2460311.{fraction}",)] for time, fraction in fractions.items()})


def test_an_outer_column_that_nobody_reads_still_makes_a_draw_for_each_row(compare):
    drawn = "SELECT r.meter, gen_random_uuid() AS u"
    compare(
        ["CREATE TABLE reading AS SELECT g % 3 AS meter FROM generate_series(1, 300) g"],
        {
            f"SELECT count(DISTINCT u) FROM reading r, LATERAL ({drawn}) x": [(300,)],
            f"SELECT count(DISTINCT u) FROM reading r, LATERAL (SELECT * FROM ({drawn}) y) x": [(300,)],
        },
    )
