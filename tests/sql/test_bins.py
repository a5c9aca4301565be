"""Percentiles and offsets that go by bins give the rows that they give without."""

import contextlib
import random

import pytest

import reference
from cluster import ask

# Fewer different values are counted in one pass.
ROWS = 40_000
# Of a row's number `n`, and a value `v` that each change draws anew.
FACTS = """n % 17, n, nullif(v % 5, 4), nullif('kind ' || v % 3, 'kind 2'), nullif(v, 7) - 30000,
    exp(v / 5000.0::float8), 1e9 + v / 1024.0, CASE WHEN v % 9 > 0 THEN 0 ELSE v END,
    CASE v % 41 WHEN 0 THEN 'NaN' WHEN 1 THEN 'Infinity' WHEN 2 THEN '-Infinity' WHEN 3 THEN -'NaN'::float8
        WHEN 4 THEN -0.0::float8 WHEN 5 THEN NULL ELSE (v - 50000) * 10::float8 ^ (v % 7 * 90 - 290) END"""
NUMBERS = ["units", "price", "narrow", "crowded", "odd", "price * 2 - units", "units::real", "100 / tier"]
SOURCES = [
    "facts",
    "facts LEFT JOIN items USING (item)",
    "facts JOIN items USING (item)",
    "facts FULL JOIN items USING (item)",
    "(SELECT * FROM facts WHERE n % 2 = 0 UNION ALL SELECT * FROM facts WHERE units > 9000) facts",
]
FORCED = ["berth.always_cache = on", "berth.always_split = on", "berth.always_cache = on; SET berth.join = shuffle"]


def facts(first, last, salt):
    return f"SELECT {FACTS} FROM (SELECT n, (n * 7919 + {salt}) % 100003 AS v FROM generate_series({first}, {last}) t(n)) t"


def percentiles(draw):
    source = draw.choice(SOURCES)
    has_items = "items" in source

    def call():
        number, function = draw.choice(NUMBERS[: 7 + has_items]), draw.choice(["cont", "disc"])
        fraction, direction = draw.choice([0, 0.01, 0.25, 0.5, 0.5, 0.9, 1]), draw.choice(["", "", "DESC"])
        only = draw.choice(["", "", "FILTER (WHERE units > 10000)", "FILTER (WHERE kind = 'kind 1')"])
        return f"percentile_{function}({fraction}) WITHIN GROUP (ORDER BY {number} {direction}) {only}"

    groups = draw.sample(["kind", "item", "shop", "units % 2", *["tier"] * has_items], draw.choice([0, 1, 1, 2]))
    calls = [call() for _ in range(draw.randint(1, 3))] + ["count(*), sum(price)"] * draw.randrange(2)
    condition = draw.choice(["true", "true", "shop < 9", "shop = 3", "units > 500000"])
    return f"SELECT {', '.join(groups + calls)} FROM {source} WHERE {condition} GROUP BY {', '.join(groups) or '()'}"


def page(draw):
    order = f"{draw.choice(NUMBERS[:7])} {draw.choice(['ASC', 'DESC'])} NULLS {draw.choice(['FIRST', 'LAST'])}"
    return f"SELECT n FROM facts ORDER BY {order}, n LIMIT 40 OFFSET {draw.randrange(1, ROWS)}"


def change(draw, salt):
    first = draw.randrange(ROWS)
    return draw.choice(
        [
            f"DELETE FROM facts WHERE n % 53 = {salt % 53}",
            f"DELETE FROM facts WHERE n BETWEEN {first} AND {first + 99}; INSERT INTO facts {facts(first, first + 99, salt)}",
            f"UPDATE items SET tier = 1 + (tier + {salt}) % 3 WHERE item = {salt % 3}",
        ]
    )


@pytest.mark.parametrize("seed", range(3))
def test_bins_change_no_answer(cluster, db, seed):
    draw, schema, binned = random.Random(seed), f"bins_{seed}", 0
    db.execute(f"""CREATE SCHEMA {schema}; SET search_path = {schema};
        CREATE TABLE facts (shop INT, n BIGINT, item INT, kind TEXT, units INT, price DECIMAL(12,2), narrow FLOAT8,
            crowded BIGINT, odd FLOAT8, PRIMARY KEY (shop, n)) WITH (bucket_by = 'shop', buckets = 6);
        CREATE TABLE items (item INT PRIMARY KEY, tier INT) WITH (bucket_by = 'item', buckets = 2);
        INSERT INTO facts {facts(0, ROWS, 0)}; INSERT INTO items VALUES (0, 1), (1, 2), (2, 3), (9, 3)""")
    cluster.vacuum(f"{schema}.facts")
    for step in range(20):
        is_page = draw.random() < 0.2
        sql, forced = (page(draw), FORCED[1]) if is_page else (percentiles(draw), draw.choice(FORCED))
        db.execute(f"RESET ALL; SET search_path = {schema}; SET {forced}")
        binned += "histogram_bin" in str(ask(db, f"EXPLAIN {sql}"))
        ask(db, sql)
        # Every fourth change is a transaction's own.
        with db.transaction(force_rollback=True) if step % 4 == 0 else contextlib.nullcontext():
            db.execute(change(draw, step))
            got = db.execute(sql).fetchall()
            db.execute(f"RESET ALL; SET search_path = {schema}; SET berth.optional_rules = off")
            assert "histogram_bin" not in str(db.execute(f"EXPLAIN {sql}").fetchall())
            assert not reference.difference(db.execute(sql).fetchall(), got, ordered=is_page), (forced, sql)
    assert binned >= 10


def test_few_rows_leave_the_scans_and_the_histogram_has_a_summary(cluster, db):
    db.execute("""CREATE TABLE sales WITH (bucket_by = 'n', buckets = 4) AS
        SELECT n, n % 3 AS g, exp(n::bigint * 7919 % 100003 / 1e4)::decimal(12, 2) AS v FROM generate_series(1, 600000) t(n)""")
    cluster.vacuum("sales")
    sql = "EXPLAIN ANALYZE SELECT g, percentile_cont(0.5) WITHIN GROUP (ORDER BY v) FROM sales GROUP BY 1"
    fragments = "\n".join(line for (line,) in db.execute(sql)).split("Fragment ")
    first, second = (fragment for fragment in fragments if "scan sales" in fragment and "rows scanned" in fragment)
    assert "semi join" in second, second
    assert "cached partials" in first, first
    assert 0 < int(second.split("rows scanned ")[1].split()[2].rstrip(",")) < 6000, second


def test_explain_shows_no_value_of_the_statistics_which_keep_deleted_rows(db):
    db.execute("""CREATE TABLE staff (id INT PRIMARY KEY, pay BIGINT) WITH (buckets = 4);
        INSERT INTO staff SELECT n, 50000 + n FROM generate_series(1, 300000) n UNION ALL SELECT 0, 31337""")
    db.execute("DELETE FROM staff WHERE id = 0")
    plan = str(ask(db, "EXPLAIN SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY pay) FROM staff"))
    assert "histogram_bin(" in plan and "31337" not in plan
