"""A co-located join that reads its short window first gives the rows of a shuffle, which never does."""

import contextlib
import random
import re
from collections import Counter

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
