"""Rewrites that spare rows a shuffle give the rows of the plans as written."""

import random
from collections import Counter

import pytest

from test_proven_keys import change, check, shop  # noqa: F401

BUYERS = """
    CREATE TABLE owners (account INT PRIMARY KEY, name TEXT) WITH (bucket_by = 'account', colocate_with = 'all');
    INSERT INTO owners SELECT account, name FROM accounts;
    CREATE TABLE buyers (buyer BIGINT PRIMARY KEY, name TEXT, kind INT) WITH (buckets = 3, bucket_by = 'buyer');
    INSERT INTO buyers SELECT n, nullif('buyer ' || n, 'buyer 5'), n % 40 FROM generate_series(-99, 2999) g(n) WHERE n % 17 <> 0"""
BUYER = "nullif(o.id % 3001, 44)"


def newest(rng):
    joins = rng.sample(
        [
            f"{rng.choice(['', '', 'LEFT'])} JOIN buyers b ON b.buyer = {BUYER}",
            f"{rng.choice(['', 'LEFT'])} JOIN lines l ON l.account = o.account AND l.id = o.id",
            f"{rng.choice(['', 'LEFT'])} JOIN accounts a ON a.account = o.account",
        ],
        3,
    )
    where = rng.choice(
        ["true", "b.kind = 3", "a.tier = 'tier 1'", "l.line = 3 AND b.kind < 30", "o.id < -4990", "b.kind = 99"]
    )
    order = rng.choice(["o.day DESC, o.id", "o.total NULLS FIRST, o.id DESC, o.day", "o.id, o.day"])
    # Rows that tie are the same, so that any of them will do.
    return f"""SELECT o.id, o.day, o.total, b.name FROM orders o {" ".join(joins)} WHERE {where}
        ORDER BY {order} LIMIT {rng.choice([1, 10, 1500])} OFFSET {rng.choice([0, 3])}"""


def distinct(rng):
    table, values = rng.choice([("orders", ["units", "id", "account"]), ("lines", ["line", "id"])])
    counts = [
        f"count(DISTINCT {it}){rng.choice(['', '', ' FILTER (WHERE id % 3 = 0)'])}"
        for it in rng.sample(values, rng.randint(1, 2))
    ]
    others = rng.sample(
        ["count(*)", "sum(id)", "min(day)", "sum(CASE WHEN id > 9 THEN id * 0.5 ELSE 0 END)"], rng.randrange(3)
    )
    where, by = rng.choice(["true", "id = 9999999"]), rng.choice(["", "GROUP BY extract(year FROM day)"])
    return f"SELECT {', '.join(counts + others)} FROM {table} WHERE {where} {by}"


def others(rng):
    name, join = rng.choice([("a.name", "owners a USING (account)"), ("b.name", f"buyers b ON b.buyer = {BUYER}")])
    value = rng.choice(
        ["count(*)", "count(total)", "sum(total)", "sum(CASE WHEN units > 2 THEN total ELSE 0 END)", "sum(loose)"]
    )
    rows = f"FROM orders o {rng.choice(['', 'LEFT'])} JOIN {join}"
    top = f"SELECT {name} AS name, {value} AS value {rows} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5"
    if rng.random() < 0.3:
        return top
    on = rng.choice(["t.name IS NOT DISTINCT FROM g.name", "t.name = g.name", "t.name = g.name AND g.value > 3"])
    return f"""SELECT CASE WHEN t.value IS NULL THEN 'others' ELSE g.name END, g.year, {rng.choice(["sum", "sum", "max"])}(g.value)
        FROM (SELECT {name} AS name, extract(year FROM day)::int AS year, {value} AS value {rows} GROUP BY 1, 2) g
        {rng.choice(["", "LEFT", "RIGHT"])} JOIN ({top}) t ON {on} GROUP BY 1, 2"""


def plan(db, sql, keys):
    db.execute(f"SET berth.proven_keys = {keys}")
    return "\n".join(line for (line,) in db.execute(f"EXPLAIN ANALYZE {sql}"))


@pytest.mark.parametrize(
    ("query", "sign"), [(newest, "right semi join"), (distinct, "shift_right"), (others, "is unique by name")]
)
def test_answers_are_the_same_whatever_changes(shop, query, sign):  # noqa: F811
    (_, db), rng, taken = shop, random.Random(1), Counter()
    for statement in BUYERS.split(";"):
        db.execute(statement)
    db.execute("SET berth.always_split = on")
    for turn in range(12):
        db.execute(f"SET berth.skew_splitting = {rng.choice(['always', 'auto'])}")
        db.execute(change(rng))
        db.execute(f"UPDATE owners SET name = '{'name 9' if turn % 4 == 3 else 'its own'}' WHERE account = 8")
        for sql in (query(rng) for _ in range(5)):
            check(db, sql)
            taken.update(keys for keys in ("off", "always") if sign in plan(db, sql, keys))
    assert taken["always"] >= 5 + taken["off"], taken


def test_many_groups_keep_whole_sets_where_slices_would_be_nearly_empty(db):
    db.execute("CREATE TABLE visits (n int, day int, visitor bigint, spent int) WITH (bucket_by = 'n', buckets = 4)")
    db.execute("""INSERT INTO visits SELECT n, nullif(n % 200, 7), nullif(n::bigint % 150000 * 7919 % 1500007, 7919), n % 9
        FROM generate_series(1, 400000) n""")
    for by, sign in [("day", "count(DISTINCT"), ("spent", "key_bitmap")]:
        sql = f"SELECT {by}, count(DISTINCT visitor), sum(n) FROM visits GROUP BY 1 ORDER BY 1"
        answers, plans = [], []
        for keys in ("off", "auto"):
            plans.append(plan(db, sql, keys))
            answers.append(db.execute(sql).fetchall())
        assert answers[0] == answers[1]
        assert sign in plans[1] and ["count(DISTINCT visitor)" in it for it in plans] == [False, by == "day"], plans
