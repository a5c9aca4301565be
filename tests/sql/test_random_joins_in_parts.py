"""Random joins that are short of memory give the same rows in parts as they do by spilling, whatever changes."""

import random
from collections import Counter

import pytest

from test_joins_in_parts import analysed, scan_runs

ORDERS = 400_000
LAYOUT = "WITH (bucket_by = 'shop', buckets = 1, colocate_with = 'shops', sort_by = 'day')"
VIEWS = {
    "latest": "",
    "old snapshot": "SET LOCAL berth.as_of = 'first'",
    "own writes": "UPDATE orders SET id = id + 1 WHERE id % 701 = 0; DELETE FROM lines WHERE id % 307 = 0",
    "policy": "SET LOCAL ROLE ann",
    "splits": "SET LOCAL berth.skew_splitting = always",
}


def query(rng):
    on = "o.shop = l.shop AND o.id = l.id" + rng.choice(["", " AND l.units < o.total % 9", " AND o.total > 5"])
    orders = rng.choice(["orders", "(SELECT * FROM orders WHERE total IS DISTINCT FROM 3)"])
    lines = rng.choice(["lines", "(SELECT * FROM lines WHERE id < 350000 OR units = 1)"])
    kind = rng.choice(["INNER", "INNER", "LEFT", "RIGHT", "EXISTS", "NOT EXISTS"])
    if "EXISTS" in kind:
        sides = [(f"{orders} o", "total"), (f"{lines} l", "units")]
        (kept, value), (other, _) = rng.sample(sides, 2)
        return f"SELECT count(*), sum(id), sum({value}) FROM {kept} WHERE {kind} (SELECT FROM {other} WHERE {on})"
    label, labels = rng.choice([("o.note", ""), ("l.units", ""), ("k.label", "LEFT JOIN kinds k USING (units)")])
    return f"""SELECT {label}, count(*), count(o.id), sum(l.id), sum(l.units * o.total)
        FROM {orders} o {kind} JOIN {lines} l ON {on} {labels} GROUP BY 1 ORDER BY 1"""


def change(rng):
    some = f"id % 997 = {rng.randrange(997)}"
    return rng.choice(
        [
            f"DELETE FROM orders WHERE {some}",
            f"UPDATE orders SET id = {rng.choice(['NULL', f'{ORDERS} - id'])}, total = total + 1 WHERE {some}",
            f"INSERT INTO orders SELECT * FROM orders WHERE {some}",
            f"INSERT INTO lines SELECT shop, id, 999, NULL FROM lines WHERE {some}",
            f"UPDATE kinds SET label = 'changed' WHERE units = {rng.randrange(7)}",
        ]
    )


def answer(db, sql, view, in_parts):
    with db.transaction(force_rollback=True):
        db.execute(f"SET LOCAL berth.optional_rules = {'on' if in_parts else 'off'}; {view}")
        return db.execute(sql).fetchall(), in_parts and scan_runs(analysed(db, sql)) > 1


@pytest.mark.parametrize("seed", [1, 2])
def test_random_joins(start_cluster, seed):
    cluster, rng, taken = start_cluster(workers=3), random.Random(seed), Counter()
    cluster.sql(f"""CREATE TABLE orders {LAYOUT} AS SELECT 1 AS shop, nullif(n - n % 50 / 49, 77) AS id, n / 1000 AS day,
        nullif(n % 97, 8) AS total, 'note ' || n % 5 AS note FROM generate_series(1, {ORDERS}) t(n)""")
    cluster.sql(f"""CREATE TABLE lines {LAYOUT} AS SELECT 1 AS shop, nullif(n / 2 + n % 11 / 10 * 3, 5000) AS id,
        n / 2000 + n % 3 AS day, n % 7 AS units FROM generate_series(5000, {2 * ORDERS + 5000}) t(n) WHERE n % 40 > 3""")
    cluster.sql("CREATE TABLE kinds AS SELECT n AS units, 'kind ' || n % 4 AS label FROM generate_series(1, 6) t(n)")
    cluster.vacuum("orders, lines")
    with cluster.connect() as db:
        db.execute("""CREATE ROLE ann; GRANT SELECT ON orders, lines, kinds TO ann;
            ALTER TABLE orders ENABLE ROW LEVEL SECURITY; CREATE POLICY most ON orders USING (id % 11 > 0)""")
        db.execute("CREATE SNAPSHOT first")
        db.execute("SET berth.query_memory = '16MB'; SET berth.skew_splitting = off; SET berth.query_cache = off")
        db.execute("SET berth.proven_keys = off; SET berth.hedging = off")
        for turn in range(4):
            db.execute(change(rng))
            # The last turn writes nothing, so that it need not wait for the loss to be noticed.
            is_last = turn == 3
            if is_last:
                cluster.workers[seed].kill()
            for name in [it for it in VIEWS if not (is_last and it == "own writes")]:
                sql = query(rng)
                rows, went_in_parts = answer(db, sql, VIEWS[name], in_parts=True)
                assert rows == answer(db, sql, VIEWS[name], in_parts=False)[0], (name, sql)
                taken["lost worker" if is_last else name] += went_in_parts
    # Splits have several runs anyway.
    assert all(taken[name] for name in [*VIEWS, "lost worker"] if name != "splits"), taken
