"""A co-located join that reads its short window first gives the rows of a shuffle, which never does."""

import contextlib
import random
import re
from collections import Counter

import pytest

from test_summary_store import Mart

CHANGES = [
    "DELETE FROM orders WHERE id % 211 = {n}",
    "UPDATE orders SET rep = NULL WHERE id % 223 = {n}",
    # Late rows, whose ids are far from those of their days.
    """INSERT INTO lines SELECT account, id, {line}, DATE '{day}' + {n}, NULL, '' FROM orders
       WHERE id BETWEEN {id} AND {id} + 40""",
    # Second partners, in other years.
    """INSERT INTO orders SELECT account, id, day + 400 + {line}, 1, channel, NULL, 0, '' FROM orders
       WHERE id % 997 = {n} AND note <> ''""",
]


def test_random_joins_under_changes(start_cluster):
    draw, taken = random.Random(1), 0
    with contextlib.closing(Mart(start_cluster(workers=1), "mart")) as mart:
        db = mart.db
        db.execute("SET berth.query_cache = off")

        def scanned_orders(sql):
            lines = (line for (line,) in db.execute(f"EXPLAIN ANALYZE {sql}") if "scan mart.orders" in line)
            return sum(int(re.search(r"actual (\d+) rows", line)[1]) for line in lines)

        for turn in range(16):
            day = f"{draw.randrange(2019, 2024)}-{draw.randrange(1, 13):02}-01"
            kind = ["JOIN", "JOIN", "LEFT JOIN", "RIGHT JOIN"][turn // 4]
            few = f"channel = 'channel {draw.randrange(3)}' AND rep < {draw.randrange(6, 10)}"
            sql = f"""SELECT rep, line, count(*), sum(units), sum(total), max(l.day)
                FROM (SELECT * FROM lines WHERE day >= '{day}' AND day < DATE '{day}' + {draw.randrange(40, 70)}) l
                {kind} (SELECT * FROM orders WHERE {few}) o USING (account, id) GROUP BY 1, 2"""
            # The change is first its transaction's own.
            db.execute("BEGIN")
            values = {"n": draw.randrange(40), "line": 2 + turn, "day": day, "id": draw.randrange(99_000)}
            db.execute(CHANGES[turn % 4].format(**values))
            own = Counter(db.execute(sql).fetchall())
            db.execute("COMMIT")
            committed, scanned = Counter(db.execute(sql).fetchall()), scanned_orders(sql)
            db.execute("SET berth.join = shuffle; SET berth.join_filters = off")
            assert own and own == committed == Counter(db.execute(sql).fetchall()), sql
            # Orders are fewer than the window's lines, so only this rule makes an inner join read them last.
            taken += kind == "JOIN" and scanned < scanned_orders(sql) / 5
            db.execute("RESET berth.join; RESET berth.join_filters")
    assert taken >= 4


@pytest.fixture
def mart(start_cluster):
    with contextlib.closing(Mart(start_cluster(workers=1), "mart")) as mart:
        mart.db.execute("SET berth.query_cache = off; SET berth.hedging = off")
        yield mart


@pytest.mark.parametrize("keyed", ["l", "o"])
def test_a_dimension_spares_both_tables_the_rows_of_other_keys(mart, keyed):
    sql = f"""SELECT tier, sum(units), sum(total) FROM lines l JOIN orders o ON o.account = l.account AND o.id = l.id
              JOIN accounts a ON a.account = {keyed}.account
              WHERE l.day >= '2020-02-01' AND l.day < '2020-04-01' AND channel = 'channel 1' AND tier <> 'tier 1' GROUP BY 1"""
    rows = Counter(mart.db.execute(sql).fetchall())
    (scan,) = (line for (line,) in mart.db.execute(f"EXPLAIN ANALYZE {sql}") if "scan mart.lines" in line)
    assert int(re.search(r"actual (\d+) rows", scan)[1]) < 0.7 * 6000, scan
    mart.db.execute("SET berth.optional_rules = off")
    assert len(rows) == 2 and rows == Counter(mart.db.execute(sql).fetchall())


def test_a_short_window_spares_most_of_the_other_table(mart):
    sql = """SELECT sum(units), max(l.day) FROM lines l JOIN orders o USING (account, id)
             WHERE l.day >= '2020-02-01' AND l.day < '2020-04-01' AND channel = 'channel 1' AND rep < 9"""
    rows = mart.db.execute(sql).fetchall()
    (scan,) = (line for (line,) in mart.db.execute(f"EXPLAIN ANALYZE {sql}") if "scan mart.orders" in line)
    matching = mart.db.execute("SELECT count(*) FROM orders WHERE channel = 'channel 1' AND rep < 9").fetchone()[0]
    assert 0 < int(re.search(r"actual (\d+) rows", scan)[1]) < matching / 5, scan
    mart.db.execute("SET berth.join = shuffle; SET berth.join_filters = off")
    assert rows == mart.db.execute(sql).fetchall()
