"""Two tables differ only in a row that a role may not see. No join's error, no EXPLAIN and no layout tells them apart."""

import itertools

import psycopg
import pytest

from cluster import ask

LAYOUT = "WITH (bucket_by = 'shop', buckets = 2, colocate_with = 'shops')"
HIDDEN_PRICES = {"a": 70_001, "b": 900_001}
POLICIES = {
    "joined": "EXISTS (SELECT FROM rounds WHERE greatest(last_aisle, aisle) = last_aisle AND clerk = current_user)",
    "divided": "price % 2 / (aisle + 1) = aisle",
    "compared": "aisle < shop OR aisle > price OR aisle = 0",
    "ranged": "aisle < 1",
}
# It fails for an odd price, and only the hidden ones are. A scan tries only its first 16 conditions, and forgives their errors.
PADDING = " AND ".join(f"greatest(mine.shop, {n}) < mine.price + {n + 99}" for n in range(16))
TRAP = f"{PADDING} AND (CASE WHEN mine.price % 2 = 0 THEN '1' ELSE mine.price || ' cents' END)::int > 0"


@pytest.fixture(scope="module")
def eve(cluster):
    cluster.sql(
        """CREATE USER eve PASSWORD 'p'; CREATE SCHEMA AUTHORIZATION eve;
           CREATE TABLE rounds WITH (replicated = true) AS SELECT 0 AS last_aisle, 'eve' AS clerk; GRANT SELECT ON rounds TO eve"""
    )
    for (name, policy), (twin, price) in itertools.product(POLICIES.items(), HIDDEN_PRICES.items()):
        cluster.sql(
            f"""CREATE TABLE {name}_{twin} (shop int, price int, aisle int, PRIMARY KEY (shop, price)) {LAYOUT};
                INSERT INTO {name}_{twin} SELECT n % 4, n * 2, 0 FROM generate_series(1, 4000) n UNION ALL SELECT 1, {price}, 1;
                ALTER TABLE {name}_{twin} ENABLE ROW LEVEL SECURITY; GRANT SELECT ON {name}_{twin} TO eve;
                CREATE POLICY shown ON {name}_{twin} USING ({policy})"""
        )
    with cluster.connect(user="eve", password="p") as eve:
        # Smaller and larger than the table that they join.
        for name, rows in ("few", 2000), ("many", 8000), ("guarded", 2000):
            eve.execute(
                f"""CREATE TABLE eve.{name} (shop int, price int, PRIMARY KEY (shop, price)) {LAYOUT};
                    INSERT INTO eve.{name} SELECT n % 4, n * 2 FROM generate_series(1, {rows}) n
                    UNION ALL SELECT 1, {HIDDEN_PRICES["a"]}"""
            )
        eve.execute("ALTER TABLE eve.guarded ENABLE ROW LEVEL SECURITY")
        eve.execute("ALTER TABLE eve.guarded FORCE ROW LEVEL SECURITY")
        eve.execute(f"CREATE POLICY trap ON eve.guarded USING ({TRAP.replace('mine.', '')})")
        yield eve


@pytest.fixture
def as_eve(db, eve):
    db.execute("SET ROLE eve")
    return db


def reply(db, sql):
    try:
        return db.execute(sql).fetchall()
    except psycopg.Error as error:
        assert error.sqlstate == "22P02", error
        return str(error)


@pytest.mark.parametrize("policy", POLICIES)
@pytest.mark.parametrize("mine", ["few", "many", "guarded"])
def test_a_join_tests_no_condition_of_the_role_on_a_hidden_rows_partner(as_eve, policy, mine):
    test = "true" if mine == "guarded" else TRAP
    sql = f"SELECT count(*) FROM {policy}_{{}} JOIN eve.{mine} mine USING (shop, price) WHERE {test}"
    assert reply(as_eve, sql.format("a")) == reply(as_eve, sql.format("b"))


@pytest.mark.parametrize("policy", POLICIES)
def test_a_join_that_cannot_fail_is_still_co_located(as_eve, policy):
    sql = f"SELECT count(*) FROM {policy}_a JOIN eve.few mine USING (shop, price) WHERE mine.price <> 10"
    assert "co-located" in str(ask(as_eve, f"EXPLAIN {sql}"))
    assert ask(as_eve, sql) == [(1999,)]


@pytest.fixture(scope="module")
def views(cluster, eve):
    cluster.sql(
        """CREATE TABLE scans AS SELECT n AS id, n % 250000 AS item FROM generate_series(1, 500000) n;
           GRANT SELECT ON scans TO eve"""
    )
    for twin, price in HIDDEN_PRICES.items():
        cluster.sql(
            f"""CREATE TABLE items_{twin} AS SELECT n AS item, CASE n WHEN 9 THEN {price} ELSE n % 1000 END AS price
                FROM generate_series(1, 250000) n;
                CREATE VIEW sold_{twin} AS SELECT * FROM items_{twin} WHERE item <> 9; GRANT SELECT ON sold_{twin} TO eve"""
        )


@pytest.mark.parametrize("verb", ["EXPLAIN", "EXPLAIN ANALYZE"])
@pytest.mark.parametrize("ending", ["", "ORDER BY id DESC LIMIT 50"])
def test_explain_shows_nothing_that_the_statistics_chose(eve, views, verb, ending):
    for least in 2000, 80_000:
        sql = f"{verb} SELECT id FROM scans JOIN sold_{{}} USING (item) WHERE price > {least} {ending}"
        first, second = ([line.strip() for (line,) in ask(eve, sql.format(twin))] for twin in "ab")
        assert [line.replace("items_a", "items_b") for line in first] == second
        assert {"join", "filter", "scan scans", "scan items_b"} <= set(second)


def test_no_plan_that_the_statistics_chose_is_exported(eve, views):
    assert ask(eve, "EXPLAIN (FORMAT plan) SELECT id FROM scans JOIN sold_a USING (item) WHERE price > 2000") == "0A000"


@pytest.mark.parametrize("unless", ["", "IF NOT EXISTS"])
def test_a_new_table_is_not_sized_by_hidden_rows(eve, views, unless):
    def layout(twin):
        columns = ", ".join(f"a.price::bigint + {n} AS c{n}" for n in range(12))
        rows = f"SELECT {columns} FROM sold_{twin} a, eve.few b WHERE a.price > 80000 AND b.price < 400"
        with eve.transaction(force_rollback=True):
            eve.execute(f"CREATE TEMP TABLE {unless} made AS {rows}")
            return ask(eve, "SELECT reloptions FROM pg_class WHERE relname = 'made'")

    assert layout("a") == layout("b")


def test_no_plan_shows_how_a_column_without_a_grant_is_spread(cluster, db, eve):
    cluster.sql(
        """CREATE TABLE visits (patient int, visit int, line int, PRIMARY KEY (patient, visit, line))
           WITH (bucket_by = 'patient', buckets = 4);
           INSERT INTO visits SELECT n / 10, n / 5, n FROM generate_series(1, 1000) n;
           GRANT SELECT (visit, line) ON visits TO eve"""
    )
    sql = "EXPLAIN ANALYZE SELECT visit, count(*) FROM visits GROUP BY 1"
    db.execute("SET berth.proven_keys = always; SET ROLE eve")
    assert "proof" not in str(db.execute(sql).fetchall())
    cluster.sql("GRANT SELECT (patient) ON visits TO eve")
    assert "each visit in one bucket" in str(db.execute(sql).fetchall())
