"""A join that is short of memory reads a table again for each part of its other side, and gives the rows that it gives by spilling."""

import re

import pytest

ORDERS = 600_000
ON = "ON o.shop = l.shop AND o.id = l.id"
TOTALS = "count(*), count(o.id), count(l.id), sum(o.total), sum(l.units * o.total), max(o.note)"
CASES = {
    "inner": f"SELECT {TOTALS} FROM orders o JOIN lines l {ON}",
    "with a condition": f"SELECT {TOTALS} FROM orders o JOIN lines l {ON} AND l.units < o.total % 9",
    "left": f"SELECT {TOTALS} FROM orders o LEFT JOIN lines l {ON}",
    "right": f"SELECT {TOTALS} FROM orders o RIGHT JOIN lines l {ON} AND o.total > 5",
    "semi": "SELECT count(*), sum(units) FROM lines l WHERE (shop, id) IN (SELECT shop, id FROM orders WHERE total > 2)",
    "anti": f"SELECT count(*), sum(total) FROM orders o WHERE NOT EXISTS (SELECT FROM lines l WHERE {ON[3:]})",
    "by groups": f"SELECT o.note, sum(l.units) FROM orders o JOIN lines l {ON} GROUP BY 1 ORDER BY 1",
}


@pytest.fixture(scope="module", autouse=True)
def tables(cluster):
    layout = "WITH (bucket_by = 'shop', buckets = 1, colocate_with = 'shops', sort_by = 'day')"
    cluster.sql(f"""CREATE TABLE orders {layout} AS SELECT 1 AS shop, nullif(n - n % 50 / 49, 77) AS id, n / 1000 AS day,
        n % 97 AS total, 'note ' || n % 5 AS note FROM generate_series(1, {ORDERS}) t(n)""")
    cluster.sql(f"""CREATE TABLE lines {layout} AS SELECT 1 AS shop, nullif(n / 2 + n % 11 / 10 * 3, 5) AS id,
        n / 2000 + n % 3 AS day, n % 7 AS units FROM generate_series(5000, {2 * ORDERS + 5000}) t(n) WHERE n % 40 > 3""")
    cluster.vacuum("orders, lines")
    cluster.sql("UPDATE orders SET total = total + 1 WHERE id % 1009 = 0; DELETE FROM lines WHERE id % 503 = 0")


def analysed(db, sql):
    return "\n".join(line for (line,) in db.execute(f"EXPLAIN ANALYZE {sql}"))


def scan_runs(plan):
    return max(map(int, re.findall(r"scan .* rows in (\d+) runs", plan)), default=1)


@pytest.mark.parametrize("summaries", ["on", "off"])
@pytest.mark.parametrize("case", CASES)
def test_parts_change_no_answer(db, case, summaries):
    limits = "SET berth.query_memory = '24MB'; SET berth.skew_splitting = off"
    db.execute(f"{limits}; SET berth.query_cache = {summaries}")
    got, plan = db.execute(CASES[case]).fetchall(), analysed(db, CASES[case])
    assert summaries == "on" or scan_runs(plan) > 3, plan
    db.execute("SET berth.query_cache = off; SET berth.optional_rules = off")
    assert db.execute(CASES[case]).fetchall() == got
    assert "spilled" in analysed(db, CASES[case])


@pytest.mark.parametrize("side", ["orders o FULL", "(SELECT * FROM orders WHERE random() < 2) o RIGHT"])
def test_no_side_is_read_again_that_is_preserved_or_may_differ(db, side):
    db.execute("SET berth.query_memory = '24MB'; SET berth.skew_splitting = off; SET berth.query_cache = off")
    plan = analysed(db, f"SELECT {TOTALS} FROM {side} JOIN lines l {ON}")
    assert scan_runs(plan) == 1 and "spilled" in plan, plan
