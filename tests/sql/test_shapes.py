"""A plan that is kept for a query's shape must give what planning the query afresh gives, whatever its constants."""

import os
import random
import re
from collections import Counter

import psycopg
import pytest

import differential
import random_queries
import random_tables
import reference
from random_dashboards import KINDS, ZONES, Dashboards
from tape import Tape

SEEDS = range(int(os.environ.get("BERTH_SEEDS", "3")))
KEPT = "berth_plans_from_shapes_total"


def outcome(db, sql, parameters=None):
    try:
        cursor = db.execute(sql, parameters)
    except psycopg.Error as error:
        assert error.sqlstate, error
        return error.sqlstate, []
    return [(column.name, column.type_display) for column in cursor.description], cursor.fetchall()


def compare(db, sql, parameters=None):
    """Gives the rows."""
    db.execute("SET berth.query_cache = off; SET berth.plan_shapes = on")
    types, rows = outcome(db, sql, parameters)
    db.execute("SET berth.plan_shapes = off")
    fresh_types, fresh_rows = outcome(db, sql, parameters)
    assert types == fresh_types, sql
    assert Counter(map(repr, rows)) == Counter(map(repr, fresh_rows)) or not reference.difference(
        fresh_rows, rows, False
    ), sql
    return rows


def varied(sql, rng, texts, moment):
    """With other constants in most of its comparisons, some of which have other types."""

    def constant(match):
        if rng.random() < 0.3:
            return match[0]
        if re.match(r"'\d{4}-\d\d-\d\d", match[0]):
            return f"'{moment()}'" if ":" in match[0] else f"'{moment():%F}'"
        if match[0][0] == "'":
            return f"'{rng.choice(texts)}'"
        odd = ["NULL", "-1", "40000", "3000000000", "2.5", "2.000", "1e30", "'x'", "1 / 0"]
        return rng.choice(odd) if rng.random() < 0.05 else str(rng.randrange(8))

    one = r"'[^']*'|\d+(?:\.\d+)?"

    def items(match):
        first = re.search(one, match[1])
        return f"IN ({', '.join(constant(first) for _ in range(rng.choice([1, 2, 3, 4, 9])))})"

    sql = re.sub(rf"IN \(((?:(?:{one})(?:, )?)+)\)", items, sql)
    compared = rf"((?:[=<>]|LIKE|BETWEEN) (?:DATE |TIMESTAMP )?)({one})"
    return re.sub(compared, lambda match: match[1] + re.sub(one, constant, match[2]), sql)


@pytest.mark.parametrize("seed", SEEDS)
def test_dashboards_with_other_constants(cluster, db, seed):
    dashboards, before = Dashboards(10 * seed, f"shapes{seed}"), cluster.coordinators[0].metric(KEPT)
    rng, answered = dashboards.rng, 0
    for statement in dashboards.tables():
        db.execute(statement)
    for _ in range(25):
        aggregate = dashboards.near(dashboards.aggregate())
        aggregate.conditions += dashboards.range(dashboards.time)
        db.execute(f"SET TimeZone = '{aggregate.zone}'")
        for _ in range(10):
            if rng.random() < 0.1:
                db.execute(f"SET TimeZone = '{rng.choice(ZONES)}'")
            answered += len(compare(db, varied(dashboards.sql(aggregate), rng, KINDS, dashboards.moment))) > 1
    db.execute(dashboards.drop())
    assert answered > 40
    assert cluster.coordinators[0].metric(KEPT) - before > 25


@pytest.mark.parametrize("seed", SEEDS)
def test_random_queries_with_other_constants(cluster, seed):
    tables = random_tables.tables(random.Random(seed), f"shaped{seed}")
    pair, before = differential.Pair(cluster.url), cluster.coordinators[0].metric(KEPT)
    moment = Dashboards(seed, "").moment
    with pair.berth, pair.holding(tables):
        for number in range(50):
            rng = random.Random(f"{seed}/{number}")
            sql = random_queries.query(Tape(rng), tables).sql
            for _ in range(5):
                compare(pair.berth, varied(sql, rng, ["", "a", "b", "%", "a%", "_"], moment))
    assert cluster.coordinators[0].metric(KEPT) - before > 10


def test_times_of_each_type_against_constants_of_each_type(cluster, db):
    rng, before = random.Random(1), cluster.coordinators[0].metric(KEPT)
    # Sao Paulo's clocks skipped the second midnight.
    days = ["1969-12-31", "2017-10-15", "2018-03-25"]
    moments = [f"{day} {time}" for day in days for time in ["00:00", "00:00:00.000001", "02:30", "23:59:59.999999"]]
    db.execute(
        """CREATE TABLE timed AS SELECT n, m::timestamp::date AS day, m::timestamp AS seen, m::timestamptz AS at
           FROM unnest(%s::text[]) WITH ORDINALITY AS given(m, n)""",
        [[*moments, None]],
    )
    answered = 0
    for _ in range(400):
        db.execute(f"SET TimeZone = '{rng.choice(ZONES)}'")
        column = rng.choice(["day", "seen", "at"]) + rng.choice(["", "", "::timestamp", "::timestamptz"])
        constant = f"'{rng.choice(moments)}'::timestamp::{rng.choice(['date', 'timestamp', 'timestamptz'])}"
        test = f"{column} {rng.choice(['<', '<=', '=', '<>', '>', '>='])} {constant}"
        answered += bool(compare(db, f"SELECT n FROM timed WHERE {rng.choice([test, f'NOT {test}'])}"))
    assert answered > 250
    assert cluster.coordinators[0].metric(KEPT) - before > 100


# By column: its type, and constants, some of which are of other types or fail.
TESTED = {
    "small": ("SMALLINT", ["1", "2", "-1", "40000", "'2'", "1.5", "2 - 1", "1 / 0", "NULL", "abs(big)", "(SELECT 2)"]),
    "big": ("BIGINT", ["1", "3000000000", "'1'", "2::int2", "2.0", "1e30", "CASE WHEN 1 < 2 AND true THEN 1 END"]),
    "word": ("TEXT", ["'a'", "''", "'a '", "'a '::char(3)", "'a'::name", "lower('A')", "current_user", "1", "$$a$$"]),
    "short": ("VARCHAR(3)", ["'a'", "'a '", "'a '::char(3)", "'abcd'", "'a' || ' '", "'a'::text"]),
    "padded": ("CHAR(3)", ["'a'", "'a '", "'a '::text"]),
    "day": ("DATE", ["'2020-01-01'", "TIMESTAMP '2020-01-01 01:00'", "now()", "current_date - 1", "'today'", "'x'"]),
    "at": ("TIMESTAMPTZ", ["'2020-01-01'", "DATE '2020-01-01'", "TIMESTAMP '2020-01-01 00:00'", "now()"]),
    "price": ("NUMERIC(6,2)", ["1", "1.5", "1.505"]),
}
FORMS = [
    "SELECT n FROM tested t WHERE @",
    "SELECT n FROM tested t WHERE (@) AND (@ AND @) ORDER BY 1 LIMIT 99",
    "SELECT n FROM tested t WHERE @ OR @ AND @",
    "SELECT n FROM tested t WHERE NOT @ AND n IS NOT NULL AND @",
    "SELECT n FROM tested t WHERE true BETWEEN false AND @",
    "SELECT count(*) FILTER (WHERE @) FROM tested t WHERE @ HAVING count(*) > 0",
    "SELECT n FROM (SELECT * FROM tested t WHERE @) t WHERE @ UNION ALL SELECT -n FROM tested t WHERE @",
    "WITH w AS (SELECT * FROM tested t WHERE @) SELECT t.n FROM w t LEFT JOIN w u USING (n) WHERE t.n > 2",
    "SELECT n, (SELECT count(*) FROM (VALUES (1)) v WHERE @) FROM tested t",
]


@pytest.mark.parametrize("seed", SEEDS)
def test_shapes_with_other_tests(cluster, db, seed):
    rng, before, answered = random.Random(seed), cluster.coordinators[0].metric(KEPT), 0
    columns = ", ".join(f"{name} {kind}" for name, (kind, _) in TESTED.items())
    db.execute(
        f"""CREATE SCHEMA tested{seed}; SET search_path = tested{seed}; CREATE TABLE tested (n INT, {columns});
            INSERT INTO tested SELECT n, nullif(n % 4, 0), nullif(n % 3, 0), w, w, w, d, d, n % 3 * 0.75
            FROM generate_series(1, 60) n, LATERAL (SELECT (ARRAY['a', 'a ', '', 'b'])[n % 5] AS w,
                (ARRAY['2020-01-01', '2019-12-31', '2999-01-01'])[n % 7 / 2]::date AS d) made"""
    )

    def test(column, values):
        def constant():
            if rng.random() < 0.1:
                values.append(rng.choice(["1", "a", "2020-01-01", 2, None]))
                return "%s"
            return rng.choice(TESTED[column.split(".")[-1]][1][: rng.choice([2, 4, None])])

        match rng.choice(["=", "<>", "!=", "<", ">=", "IN", "NOT IN", "BETWEEN"]):
            case "BETWEEN":
                return f"{column} BETWEEN {constant()} AND {constant()}"
            case "IN" | "NOT IN" as operator:
                return f"{column} {operator} ({', '.join(constant() for _ in range(rng.randint(1, 5)))})"
            case operator:
                return f"{column} {operator} {constant()}"

    for form in FORMS * 4:
        names = [rng.choice(["", "t."]) + rng.choice([*TESTED]) for _ in range(form.count("@"))]
        db.execute(f"SET TimeZone = '{rng.choice(ZONES)}'")
        for _ in range(12):
            values, left = [], iter(names)
            sql = re.sub("@", lambda _, left=left, values=values: test(next(left), values), form)
            answered += bool(compare(db, sql, values or None))
    assert answered > 100
    assert cluster.coordinators[0].metric(KEPT) - before > 10


def test_a_shape_follows_its_tables_and_its_session(db):
    db.execute(
        "CREATE TABLE shaped (k INT NOT NULL, at TIMESTAMPTZ); INSERT INTO shaped VALUES (1, '2024-01-01 23:00Z')"
    )
    db.execute("CREATE VIEW shaped_view AS SELECT k, at FROM shaped WHERE k > 0")
    numbers = iter(range(1900, 2000))

    def rows():
        sql = "SELECT k IS NULL, at::date::text FROM shaped_view WHERE at > %s::timestamp ORDER BY 1"
        return [compare(db, sql, [f"{next(numbers)}-01-01"]) for _ in range(4)][-1]

    assert rows() == [(False, "2024-01-01")]
    db.execute("SET TimeZone = 'Asia/Tokyo'")
    assert rows() == [(False, "2024-01-02")]
    db.execute("CREATE OR REPLACE VIEW shaped_view AS SELECT k, at FROM shaped WHERE k > 1")
    assert rows() == []
    db.execute("CREATE OR REPLACE VIEW shaped_view AS SELECT k, at FROM shaped")
    assert rows() == [(False, "2024-01-02")]
    db.execute("ALTER TABLE shaped ALTER k DROP NOT NULL; INSERT INTO shaped VALUES (NULL, '2024-02-01')")
    assert rows() == [(False, "2024-01-02"), (True, "2024-02-01")]


def test_constants_that_only_look_alike(db):
    db.execute("CREATE TABLE alike AS SELECT 1 AS k; SET TimeZone = 'Asia/Tokyo'")
    for values in [
        ["(TIMESTAMP '2024-01-01')::text", "(TIMESTAMPTZ '2024-01-01 00:00Z')::text"],
        ["(k * 0::float8)::text", "(k * '-0'::float8)::text"],
        ["(SELECT sum(n) FROM generate_series(1, 2) n)", "(SELECT sum(n) FROM generate_series(1, 3) n)"],
        ["(interval '1 day')::text", "(interval '24 hours')::text"],
    ]:
        found = {
            compare(db, f"SELECT {value} AS v FROM alike WHERE k < {n}")[0] for value in values for n in range(2, 6)
        }
        assert len(found) == 2


def test_a_query_of_the_day_is_planned_once(cluster, db):
    db.execute("CREATE TABLE daily AS SELECT current_date AS day")
    before = cluster.coordinators[0].metric("berth_plans_total")
    for _ in range(10):
        assert db.execute("SELECT count(*) FROM daily WHERE day > current_date - 7").fetchall() == [(1,)]
    # A quarter of an hour may have ended meanwhile.
    assert cluster.coordinators[0].metric("berth_plans_total") - before <= 2
    assert len({db.execute("SELECT now(), current_date FROM daily").fetchone() for _ in range(3)}) == 3


def test_a_description_follows_what_its_names_mean(db):
    def described():
        db.pgconn.prepare(b"", b"SELECT k FROM told WHERE k = $1")
        description = db.pgconn.describe_prepared(b"")
        return [db.adapters.types[oid].name for oid in (description.param_type(0), description.ftype(0))]

    db.execute("CREATE TABLE told (k INT); CREATE SCHEMA sooner; SET search_path = sooner, public")
    assert described() == described() == ["int4"] * 2
    db.execute("DROP TABLE told; CREATE TABLE public.told (k DATE)")
    assert described() == described() == ["date"] * 2
    db.execute("CREATE TABLE sooner.told (k TEXT)")
    assert described() == ["text"] * 2
