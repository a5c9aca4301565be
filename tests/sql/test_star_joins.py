"""Dimensions that travel as bitmaps of their keys, and aggregates that are added up from finer ones, give DuckDB's answers."""

import itertools
import random
import re

import pytest

import overrides
import reference

FACTS, KEYS = 900_000, 200_000
ENDS = "(VALUES (-9223372036854775808), (-9223372036854775807), (9223372036854775807), (1 << 30)) v(n)"


def series(first, last):
    return f"generate_series({first}, {last}) g(n)"


# Each has its columns, its bucket key, and its rows.
TABLES = {
    "facts": (
        "id bigint, k int, day int, amount numeric(9, 2)",
        "id",
        f"SELECT n, nullif(n * 7 % {KEYS + 999}, 5), n % 40, nullif(n % 97, 3) * 0.25 FROM {series(1, FACTS)}",
    ),
    "large": (
        "k bigint PRIMARY KEY, risk text, name text",
        "k",
        f"SELECT n, 'risk ' || n * 31 % 97 % 3, 'name ' || n FROM {series(0, KEYS)}",
    ),
    "few": (
        "id bigint, k bigint, h smallint, s text, amount numeric(9, 2)",
        "id",
        f"""SELECT n, nullif(n * 7 % 1500 - 700, 6), nullif(n % 400 - 200, 1), 's' || nullif(n % 5, 2),
            nullif(n % 7, 3) * 1.5 FROM {series(1, 3000)} UNION ALL SELECT 0, n, 0, 's0', 1 FROM {ENDS}""",
    ),
    "dense": (
        "k int PRIMARY KEY, s text, many int",
        "k",
        f"SELECT n, 's' || nullif(abs(n) % 4, 1), n % 50 FROM {series(-500, 500)} WHERE n % 11 <> 0",
    ),
    "sparse": (
        "k bigint PRIMARY KEY, s text, many int",
        "k",
        f"SELECT n * 3, 's' || n % 2, n FROM {series(-99, 99)} UNION ALL SELECT n, 'end', 0 FROM {ENDS}",
    ),
    "repeated": (
        "k int, s text, many int",
        "many",
        f"SELECT nullif(n % 300, 4), 's' || n % 2, n FROM {series(1, 900)}",
    ),
}
JOINS = [
    "SELECT f.id, f.k FROM few f JOIN {d} d ON {key} = d.k",
    "SELECT f.id, d.s FROM few f JOIN {d} d ON {key} = d.k AND d.many % 3 = 0",
    "SELECT f.id, d.s FROM {d} d RIGHT JOIN few f ON {key} = d.k",
    "SELECT f.id, d.s FROM few f LEFT JOIN {d} d ON {key} = d.k AND d.many > 9999",
    "SELECT f.id, d.many, d.k FROM few f LEFT JOIN {d} d ON {key} = d.k",
    "SELECT f.id, d.s FROM few f FULL JOIN {d} d ON {key} = d.k",
    "SELECT d.s, f.s, count(*), sum(amount) FROM few f JOIN {d} d ON {key} = d.k GROUP BY 1, 2",
    "SELECT f.id FROM few f WHERE {key} IN (SELECT k FROM {d} WHERE s <> 's0')",
    "SELECT f.id FROM few f WHERE {key} NOT IN (SELECT k FROM {d})",
    "SELECT f.id FROM few f WHERE NOT EXISTS (SELECT 1 FROM {d} d WHERE d.k = {key})",
    "SELECT f.id FROM few f WHERE f.s = 's1' OR EXISTS (SELECT 1 FROM {d} d WHERE d.k = {key})",
]
# Any two of these differ in their rows, or in what `s` is.
SOURCES = [
    "few",
    "few WHERE h > 0",
    "few WHERE h > 20",
    "few WHERE id = 7",
    "few WHERE id < 0",
    "(SELECT upper(s) AS s, h, amount FROM few) t",
    "(SELECT d.s, h, amount FROM few f JOIN dense d USING (k)) t",
    "(SELECT f.s, h, amount FROM few f JOIN dense d USING (k)) t",
    "(SELECT d.s, h, amount FROM few f JOIN sparse d USING (k)) t",
    "(SELECT coalesce(d.s, '') AS s, h, amount FROM few f LEFT JOIN dense d USING (k)) t",
    "(SELECT d.s, h, amount FROM few f LEFT JOIN (SELECT k, coalesce(s, '') AS s FROM dense) d USING (k)) t",
]
MEASURES = [
    "count(*)",
    "sum(amount)",
    "sum(h)",
    "max(amount)",
    "count(amount) FILTER (WHERE h < 9)",
    "count(DISTINCT amount)",
    "sum(CASE WHEN h > 0 THEN amount ELSE 0 END)",
]
FORCED = {"berth.always_split": "on", "berth.join_filters": "on", "berth.join": "auto"}


@pytest.fixture(scope="module")
def duckdb(cluster):
    connection = reference.connect()
    for name, (columns, key, rows) in TABLES.items():
        connection.execute(f"CREATE TABLE {name} ({columns}); INSERT INTO {name} {rows}")
        cluster.sql(f"CREATE TABLE {name} ({columns}) WITH (bucket_by = '{key}', buckets = 8)")
        cluster.sql(f"INSERT INTO {name} {rows}")
    return connection


def checked_plan(db, duckdb, sql):
    assert not reference.difference(duckdb.execute(sql).fetchall(), db.execute(sql).fetchall(), ordered=False), sql
    return "\n".join(line for (line,) in db.execute(f"EXPLAIN {sql}"))


def test_every_kind_of_join_is_right_with_bitmaps(db, duckdb):
    rng, plans = random.Random(1), []
    for sql, dimension, key in itertools.product(JOINS, ["dense", "sparse", "repeated"], ["f.k", "f.h", "f.h * 2"]):
        db.execute(overrides.statements(overrides.draw(rng) | FORCED))
        plans.append(checked_plan(db, duckdb, sql.format(d=dimension, key=key)))
    assert sum("key_bitmap" in plan for plan in plans) > len(plans) / 2


@pytest.mark.parametrize("labels", [1, 3, 15, 16, 255, 256])
def test_bitmaps_of_any_density_are_right_with_any_number_of_labels(db, duckdb, labels):
    # Half of the keys have one label. The last block has only a few.
    label = f"CASE WHEN k % 2 = 0 THEN 0 ELSE k / 2 % {labels} END"
    dimension = f"(SELECT k, {label} AS label FROM large WHERE k % 11 <> 0 AND k < 196700) d"
    sql = f"SELECT label, count(*), sum(id) FROM facts LEFT JOIN {dimension} USING (k) WHERE day < 9 GROUP BY 1"
    duckdb.execute("SET integer_division = true")
    db.execute(overrides.statements(FORCED))
    assert "key_bitmap" in checked_plan(db, duckdb, sql)
    kept = f"SELECT day, sum(id) FROM facts JOIN {dimension} USING (k) WHERE label = {labels - 1} GROUP BY 1"
    assert "key_bitmap" in checked_plan(db, duckdb, kept)
    duckdb.execute("RESET integer_division")


@pytest.mark.parametrize("labels", [1, 3, 20])
def test_blocks_that_lack_few_keys_travel_as_those(db, duckdb, labels):
    label = f"CASE WHEN k % 101 = 0 THEN k % {labels} ELSE 0 END"
    dimension = f"(SELECT k, {label} AS label FROM large WHERE k % 997 <> 0 AND k < 196608) d"
    db.execute(overrides.statements(FORCED) + "; SET berth.query_cache = off")
    for sql in [
        f"SELECT label, count(*), sum(id) FROM facts LEFT JOIN {dimension} USING (k) GROUP BY 1",
        f"SELECT day, sum(id) FROM facts JOIN {dimension} USING (k) WHERE label = 0 GROUP BY 1",
    ]:
        assert "key_bitmap" in checked_plan(db, duckdb, sql)
    plan = "\n".join(line for (line,) in db.execute(f"EXPLAIN ANALYZE {sql}"))
    # As bits, each of the three blocks would take 8,192 bytes.
    assert 0 < int(re.search(r"output: broadcast.*?bytes sent (\d+)", plan, re.DOTALL)[1]) < 8192, plan


@pytest.mark.parametrize("label", ["day", "risk"])
def test_a_filter_on_the_dimension_reaches_the_scan_of_the_facts(db, duckdb, label):
    sql = f"SELECT {label}, sum(greatest(amount, length({label}::text))) FROM facts JOIN large USING (k) WHERE name LIKE '%7' GROUP BY 1"
    db.execute(overrides.statements(FORCED) + "; SET berth.query_cache = off")
    assert "key_bitmap" in checked_plan(db, duckdb, sql)
    (scan,) = (line for (line,) in db.execute(f"EXPLAIN ANALYZE {sql}") if "scan facts" in line)
    assert 0 < int(re.search(r"actual (\d+) rows", scan)[1]) < FACTS / 5, scan


def test_bitmaps_that_do_not_fit_in_memory_spill(db, duckdb):
    wide = "(k bigint PRIMARY KEY, label int)", f"SELECT n * 9, n % 20 FROM {series(0, 900_000)}"
    duckdb.execute("CREATE TABLE wide {}; INSERT INTO wide {}".format(*wide))
    db.execute("CREATE TABLE wide {} WITH (bucket_by = 'k', buckets = 8); INSERT INTO wide {}".format(*wide))
    db.execute(overrides.statements(FORCED) + "; SET berth.query_memory = '6MB'; SET berth.query_cache = off")
    sql = "SELECT label, count(*), sum(id) FROM facts LEFT JOIN wide ON wide.k = id * 8 WHERE day < 3 GROUP BY 1"
    checked_plan(db, duckdb, sql)
    joins = [line for (line,) in db.execute(f"EXPLAIN ANALYZE {sql}") if "has_key" in line]
    assert "spilled" in joins[0], joins


def test_facts_stay_in_place_beside_a_large_dimension_and_see_its_changes(db, duckdb):
    sql = "SELECT risk, count(*), sum(amount) FROM facts JOIN large USING (k) GROUP BY 1"
    for change in ["SELECT 1", "UPDATE large SET risk = 'risk 1' WHERE k < 99", "DELETE FROM large WHERE k = 70"]:
        db.execute(change)
        duckdb.execute(change)
        plan = checked_plan(db, duckdb, sql)
        assert "key_bitmap" in plan and "bucket shuffle" not in plan, plan
    assert "key_bitmap" not in checked_plan(db, duckdb, "SELECT max(name) FROM facts JOIN large USING (k)")


def test_only_aggregates_of_the_same_rows_are_added_up_from_each_other(db, duckdb):
    rng, shared = random.Random(2), 0
    for sources in [*itertools.permutations(SOURCES, 2), *zip(SOURCES * 6, SOURCES * 6, strict=True)]:
        measures = rng.choice([rng.sample(MEASURES, 2), *[[rng.choice(MEASURES)] * 2] * 4])
        finer = f"SELECT s, h % 3 AS part, {measures[0]} AS n FROM {sources[0]} GROUP BY 1, 2"
        coarser = rng.choice(
            [
                f"LEFT JOIN (SELECT s, {measures[1]} AS n FROM {sources[1]} GROUP BY 1) b ON a.s = b.s",
                f"RIGHT JOIN (SELECT {measures[1]} AS n FROM {sources[1]}) b ON true",
            ]
        )
        db.execute(overrides.statements(overrides.draw(rng) | {"berth.always_split": "on"}))
        shared += checked_plan(db, duckdb, f"SELECT * FROM ({finer}) a {coarser}").count("scan few") == 1
    assert shared > 20


def test_a_subtotal_does_not_read_its_rows_again(db, duckdb):
    rows = "sum(amount) AS n FROM facts WHERE k > 9"
    sql = f"""SELECT * FROM (SELECT day, k > 999 AS is_late, {rows} GROUP BY 1, 2) a
              LEFT JOIN (SELECT day, {rows} GROUP BY 1 ORDER BY 2, 1 LIMIT 5) b USING (day)"""
    assert checked_plan(db, duckdb, sql).count("scan facts") == 1
