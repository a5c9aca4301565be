"""The planner's rewrites keep every answer, and reach the plans that they are for. BERTH_TEST_SEEDS=10-99 runs more."""

import os
import random
import re

import psycopg
import pytest

import overrides
import random_rewrites
import reference
from cluster import ask

FIRST_SEED, LAST_SEED = map(int, os.environ.get("BERTH_TEST_SEEDS", "0-2").split("-"))
QUERIES = 400
SALES = 600_000


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_random_queries_give_duckdbs_answers(db, seed):
    rng, duckdb, failures, found = random.Random(seed), reference.connect(), [], 0
    # Its own rewrites are not the judge of ours.
    duckdb.execute("PRAGMA disable_optimizer")
    db.execute(f"CREATE SCHEMA s{seed}; SET search_path = s{seed}")
    for table, (columns, layout) in random_rewrites.TABLES.items():
        db.execute(f"CREATE TABLE {table} ({columns}) WITH ({layout})")
        duckdb.execute(f"CREATE TABLE {table} ({columns})")
    for insert in random_rewrites.inserts(rng):
        db.execute(insert)
        duckdb.execute(insert)
    for _ in range(QUERIES):
        sql = random_rewrites.expand(rng)
        settings = overrides.draw(rng) | {"berth.always_split": rng.choice(["on", "off"])}
        db.execute(overrides.statements(settings))
        expected = duckdb.execute(sql).fetchall()
        try:
            difference = reference.difference(expected, db.execute(sql).fetchall(), ordered=" LIMIT " in sql)
        except psycopg.Error as error:
            difference = str(error)
        failures += [f"{sql}\n  {difference}\n  {settings}"] if difference else []
        found += not reference.is_empty(expected)
    assert not failures, "\n".join([f"{len(failures)} queries differ", *failures[:5]])
    assert found > QUERIES / 2


@pytest.fixture(scope="module")
def shop(cluster):
    """Nine sales in ten have the state 0, and as many cost less than 100."""
    cluster.sql(
        f"""CREATE TABLE sales WITH (bucket_by = 'id', buckets = 8) AS
            SELECT n AS id, n % 200 AS item, n % 30 AS store, CASE WHEN n % 10 = 0 THEN n ELSE 0 END AS state,
                   CASE WHEN n % 10 = 1 THEN n ELSE n % 100 END::numeric(12, 2) AS total,
                   TIMESTAMP '2023-01-01' + n * INTERVAL '1 minute' AS at FROM generate_series(1, {SALES}) g(n);
        CREATE TABLE items (item int PRIMARY KEY, name text, price numeric(6, 2));
        CREATE TABLE stores (store int PRIMARY KEY, region text) WITH (replicated = true);
        INSERT INTO items SELECT n, 'item ' || n, n FROM generate_series(0, 199) g(n);
        INSERT INTO stores SELECT n, 'region ' || n % 3 FROM generate_series(0, 29) g(n)"""
    )


def plan(db, sql, how=""):
    return "\n".join(line for (line,) in db.execute(f"EXPLAIN {how} {sql}"))


MARCH = r"scan sales.* where at >= 2023-03-01T00:00:00 AND at < 2023-04-01T00:00:00"
PLANS = {
    "SELECT name, sum(total) FROM sales JOIN items USING (item) GROUP BY 1": r"by item .*\n *scan sales",
    "SELECT region, avg(total) FROM sales LEFT JOIN stores USING (store) GROUP BY 1": r"early aggr.*\n *scan sales",
    "SELECT sum(total * price) FROM sales JOIN items USING (item)": r"sum\(total\) by item .*\n *scan sales",
    "SELECT sum(total) FROM sales LEFT JOIN items USING (item)": r"partial aggregate.*\n *scan sales",
    "SELECT id FROM sales LEFT JOIN items USING (item) WHERE upper(name) = 'ITEM 1'": "inner join",
    "SELECT id FROM sales WHERE to_char(at, 'YYYY-MM') = '2023-03'": MARCH,
    "SELECT id FROM sales WHERE extract(year FROM at) * 100 + extract(month FROM at) = 202303": MARCH,
    "WITH p AS (SELECT DATE '2023-03-01' AS d) SELECT id FROM sales, p WHERE at >= d AND at < d + 31": MARCH,
    "SELECT total FROM sales WHERE CASE WHEN id::text = '7' THEN 1 ELSE 0 END = 1": "1 of 8 buckets",
    "SELECT id, name FROM sales LEFT JOIN items USING (item) ORDER BY at LIMIT 5": r"top 5 .*\n *scan sales",
    "SELECT id FROM (SELECT id, row_number() OVER (ORDER BY at) n FROM sales) t WHERE n < 6": r"top 5 .*\n *scan",
    "SELECT DISTINCT ON (item) id FROM sales ORDER BY item, at": r"min\(at\) by item",
    "SELECT sum(CASE WHEN store = 1 THEN total ELSE 0 END) FROM sales": r"sum\(total\) FILTER",
}
ESTIMATED = [
    "sales WHERE state = 0",
    "sales WHERE state <> 0",
    "sales WHERE total < 5000",
    "(SELECT lag(store) OVER (PARTITION BY item ORDER BY at) AS store FROM sales) s JOIN stores USING (store)",
]


@pytest.mark.parametrize("sql", PLANS)
def test_a_form_gets_its_plan(db, shop, sql):
    assert re.search(PLANS[sql], plan(db, sql)), plan(db, sql)


@pytest.mark.parametrize("rows", ESTIMATED)
def test_an_estimate_is_within_thirty_times(db, shop, rows):
    [(count,)] = db.execute(f"SELECT count(*) FROM {rows}")
    last = plan(db, f"SELECT * FROM {rows}").split("Fragment ")[-1]
    assert count / 30 < int(re.search(r"~(\d+) rows", last)[1]) < count * 30


def test_a_broadcast_that_turns_out_large_becomes_a_shuffle(db, shop):
    for step, is_large in [(1, True), (1000, False)]:
        misleading = f"b.id % {step} = 0 AND (b.id + {step}) % {step} = 0"
        sql = f"SELECT count(*), count(b.id) FROM sales a LEFT JOIN sales b ON -a.id = -b.id AND {misleading}"
        assert "broadcast" in plan(db, sql)
        assert ("its broadcast turned out large" in plan(db, sql, "ANALYZE")) == is_large
        assert [db.execute(sql).fetchall() for _ in range(3)] == [[(SALES, SALES // step)]] * 3


def test_a_sum_has_the_places_of_the_terms_that_it_took(db, shop):
    for test, other, total in [("id < 0", "0", "0"), ("id = 2", "0", "2.00"), ("id = 2", "0.000", "2.000")]:
        sql = f"SELECT sum(CASE WHEN {test} THEN total ELSE {other} END)::text FROM sales WHERE id < "
        assert [db.execute(sql + last).fetchone() for last in "90"] == [(total,), (None,)]


@pytest.mark.parametrize("zone", ["UTC", "America/Havana", "Asia/Kolkata"])
def test_a_range_has_the_rows_of_its_function(db, zone):
    """Also before the year 1, after 9999, and where the clocks change at midnight."""
    db.execute(
        f"""SET TIME ZONE '{zone}'; CREATE TEMPORARY TABLE times AS
        SELECT t::timestamptz AS z, t::timestamp, t::date AS d FROM (
            SELECT start::timestamptz + n * INTERVAL '30 minutes' FROM generate_series(-99, 99) g(n), (VALUES
            ('2020-11-01'), ('2020-11-01 BC'), ('20201-11-01'), ('2021-01-01'), ('0001-01-01'), (NULL)) v(start)) s(t)"""
    )
    tests = [
        "to_char({0}, 'YYYY-MM') {1} '2020-11'",
        "to_char({0}, 'YYYYMMDD') IN ('20201031', '20201102', '2020')",
        "extract(year FROM {0}) = 2020 AND extract(month FROM {0}) = 11 AND extract(day FROM {0}) {1} 1",
        "extract(year FROM {0}) * 12 + extract(month FROM {0}) {1} 2021 * 12 + 1",
        "2020 - extract(isoyear FROM {0})::int {1} 0",
        "({0} - INTERVAL '1 day')::date {1} '2020-10-31'",
        "floor(extract(epoch FROM {0}) / 3600) {1} 445612",
    ]
    for test in (test.format(time, op) for test in tests for time in "ztd" for op in ["=", "<", ">="]):
        passed = sum(passes is True for (passes,) in db.execute(f"SELECT {test} FROM times"))
        assert db.execute(f"SELECT count(*) FROM times WHERE {test}").fetchone() == (passed,), test


def test_facts_that_a_join_drops_overflow_nothing(db):
    db.execute(
        """CREATE TEMPORARY TABLE kinds AS SELECT 1 AS k, 'kept' AS name; CREATE TEMPORARY TABLE large AS
        SELECT k, i, r::float8 FROM (VALUES (1, 2, 2), (2, 2000000000, 1e308), (2, 2000000000, 1e308)) v(k, i, r);
        SET berth.always_split = on"""
    )
    for call, total in [("sum(i * i)", 4), ("max(i + i)", 4), ("sum(r)", 2), ("sum(r::real)", 2), ("min(i::int2)", 2)]:
        sql = f"SELECT name, {call} FROM large JOIN kinds ON large.k IS NOT DISTINCT FROM kinds.k GROUP BY 1"
        assert db.execute(sql).fetchall() == [("kept", total)]
    db.execute("CREATE TEMPORARY TABLE wide AS SELECT k, i::numeric(22, 2) AS m FROM large")
    for call in ["sum(m::numeric(4, 0))", "max(m::numeric(4, 3))", "sum(DISTINCT (m * m / 2)::numeric(9, 0))"]:
        sql = f"SELECT name, {call} FROM wide JOIN kinds ON wide.k IS NOT DISTINCT FROM kinds.k GROUP BY 1"
        assert db.execute(sql).fetchall() == [("kept", 2)]


def test_floats_that_arrive_later_and_that_a_join_drops_overflow_nothing(db):
    db.execute("CREATE TABLE probes AS SELECT 1 AS k, 'kept' AS name")
    db.execute("CREATE TABLE readings AS SELECT n % 2 AS k, 1::float8 AS r FROM generate_series(1, 1000) g(n)")
    db.execute("SET berth.always_split = on")
    sql = "SELECT name, sum(r) FROM readings JOIN probes ON readings.k IS NOT DISTINCT FROM probes.k GROUP BY 1"
    for _ in range(3):
        assert ask(db, sql) == [("kept", 500)]
    db.execute("INSERT INTO readings VALUES (0, 1e308), (0, 1e308)")
    assert ask(db, sql) == [("kept", 500)]


def test_floats_of_the_same_transaction_that_a_join_drops_overflow_nothing(db):
    db.execute("CREATE TABLE gauges AS SELECT 1 AS k, 'kept' AS name")
    db.execute("CREATE TABLE levels AS SELECT n % 2 AS k, 1::float8 AS r FROM generate_series(1, 1000) g(n)")
    db.execute("SET berth.always_split = on")
    db.execute("BEGIN; INSERT INTO levels VALUES (0, 1e308), (0, 1e308)")
    rows = ask(db, "SELECT name, sum(r) FROM levels JOIN gauges ON levels.k IS NOT DISTINCT FROM gauges.k GROUP BY 1")
    db.execute("ROLLBACK")
    assert rows == [("kept", 500)]


@pytest.mark.parametrize("count", ["count(nullif(store, 1))", "count(*) FILTER (WHERE store <> 1)"])
def test_a_sum_of_counts_is_null_only_for_no_rows(db, shop, count):
    counts = f"(SELECT store, {count} AS n FROM sales WHERE store = {{}} GROUP BY store, id) t".format
    assert db.execute(f"SELECT store, sum(n) FROM {counts(1)} GROUP BY 1").fetchall() == [(1, 0)]
    assert [db.execute(f"SELECT sum(n) FROM {counts(store)}").fetchone() for store in (1, -1)] == [(0,), (None,)]


@pytest.mark.parametrize(
    ("test", "ids"),
    [
        ("extract(year FROM d) IN (2020, -44)", [1, 2]),
        ("extract(year FROM d) = 2020 OR extract(year FROM d) = -44", [1, 2]),
        ("date_part('year', d) IN (2020, 20200)", [1, 3]),
        ("extract(epoch FROM tz) IN (1588651200, 253402318799)", [1, 2]),
        ("d > '2000-01-01' AND extract(year FROM d) IN (2020, 20200)", [1, 3]),
    ],
)
def test_a_list_finds_times_outside_the_usual_years(db, test, ids):
    db.execute("""CREATE TEMP TABLE v (id INT, d DATE, tz TIMESTAMPTZ); SET TIME ZONE 'America/New_York';
        INSERT INTO v VALUES (1, '2020-05-05', '2020-05-05'), (2, '0044-03-15 BC', '9999-12-31 23:59:59'),
            (3, '20200-05-05', NULL)""")
    assert ask(db, f"SELECT id FROM v WHERE {test} ORDER BY 1") == [(each,) for each in ids]


def test_a_correlated_join_of_many_groups_keeps_the_outer_rows_apart(db):
    db.execute("""CREATE TEMP TABLE p AS SELECT n AS id, n * 100 AS lim FROM generate_series(0, 3) n;
        CREATE TEMP TABLE s (k INT, g INT); INSERT INTO s VALUES (1, 1), (2, 1), (3, 2);
        CREATE TEMP TABLE q AS SELECT n AS a, n % 400 AS x, n % 4 AS k FROM generate_series(1, 30000) n""")
    joined = "s JOIN (SELECT a, k, count(*) n FROM q WHERE x < p.lim GROUP BY 1, 2) r ON r.k = s.k"
    sums = ask(db, f"SELECT (SELECT sum(r.n)::int FROM {joined} WHERE s.g <= p.id) FROM p ORDER BY id")
    assert sums == [(None,), (3750,), (11250,), (16875,)]
    exists = f"EXISTS (SELECT FROM {joined} WHERE s.g <> p.id GROUP BY s.g, r.k)"
    assert ask(db, f"SELECT id FROM p WHERE {exists} ORDER BY 1") == [(1,), (2,), (3,)]


def test_floats_that_are_few_among_many_rows_overflow_nothing_at_once(db):
    db.execute("CREATE TABLE meters AS SELECT 1 AS k, 'kept' AS name")
    db.execute("SET berth.always_split = on")
    for table in "first_loads", "second_loads", "third_loads":
        db.execute(f"CREATE TABLE {table} AS SELECT n % 2 AS k, 1::float8 AS r FROM generate_series(1, 100000) g(n)")
        sql = f"SELECT name, sum(r) FROM {table} l JOIN meters ON l.k IS NOT DISTINCT FROM meters.k GROUP BY 1"
        assert ask(db, sql) == [("kept", 50000)]
        db.execute(f"INSERT INTO {table} VALUES (0, 1e308), (0, 1e308)")
        assert ask(db, sql) == [("kept", 50000)]


@pytest.mark.parametrize(("key", "groups"), [("", ""), ("k, ", "GROUP BY k")])
def test_no_subquery_gets_the_plan_of_an_earlier_one(db, key, groups):
    db.execute(
        """CREATE TEMPORARY TABLE tags AS SELECT n::bigint, n % 5 AS k, (n * 7 % 101)::numeric(8, 2) AS w, 't' || n AS tag
           FROM generate_series(1, 100) g(n)"""
    )
    lists = "string_agg(tag, ',' ORDER BY n), string_agg(tag, ',' ORDER BY tag)"
    arms = [f"SELECT {key}{lists} FROM (SELECT * FROM tags ORDER BY w LIMIT {n}) t {groups}" for n in range(3, 8)]
    assert sorted(db.execute(" UNION ALL ".join(arms))) == sorted(row for arm in arms for row in db.execute(arm))


def test_a_view_that_is_read_twice_is_narrowed_by_every_test_of_a_shape(db):
    db.execute(
        """CREATE TABLE samples AS SELECT * FROM (VALUES (1, 'mass', '3'), (2, 'mass', '5'), (2, 'remark', 'wet')) v(day, what, x);
           CREATE VIEW daily AS SELECT day, what, sum(x::float8) AS x FROM samples GROUP BY 1, 2"""
    )
    for test in ["LIKE 'm%s'", "= 'mass'", "LIKE 'ma%'", "IN ('mass', 'size')", "<> 'remark'", "NOT LIKE '%k'"] * 2:
        sql = f"SELECT b.x - a.x FROM daily a JOIN daily b ON b.day = a.day + 1 WHERE a.what {test} AND b.what {test}"
        assert ask(db, sql) == [(2,)], test
