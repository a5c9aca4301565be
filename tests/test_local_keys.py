"""Groups by an id that is not the bucket key: made in place where that is right, and summarised."""

import contextlib
import random
import re
from collections import Counter

import pytest

from test_summary_store import ORDERS, Mart, change


def nested(label, measure, tables="lines l", window="l.day >= '2019-03-01'"):
    return f"""SELECT label, count(*), sum(value * value), avg(value) FROM (
        SELECT {label} AS label, l.id, {measure} AS value FROM {tables} WHERE {window} GROUP BY 1, 2) g GROUP BY 1"""


BY_YEAR = nested("extract(year FROM day)", "sum(units)")
BY_TIER = nested("tier", "count(*)", "lines l LEFT JOIN accounts USING (account)")
BY_CHANNEL = nested("channel", "max(units)", "lines l LEFT JOIN orders o USING (account, id)")
DISTINCT = "SELECT units / 4, count(DISTINCT id), sum(units) FROM lines WHERE day >= '2019-03-01' GROUP BY 1"


class ProvenMart(Mart):
    """Its ids are proved local before anything is counted, since a proof has a summary of its own."""

    def check(self, sql):
        self.db.execute("SET berth.proven_keys = off; SET berth.query_cache = off")
        plain = Counter(self.db.execute(sql).fetchall())
        self.db.execute("SET berth.proven_keys = always")
        assert Counter(self.db.execute(sql).fetchall()) == plain, sql
        self.db.execute("SET berth.query_cache = on")
        return super().check(sql)


@pytest.fixture
def mart(start_cluster):
    with contextlib.closing(ProvenMart(start_cluster(workers=1), "mart")) as mart:
        mart.db.execute("SET berth.proven_keys = always")
        yield mart


def shuffled_rows(mart, sql):
    plan = "\n".join(line for (line,) in mart.db.execute(f"EXPLAIN ANALYZE {sql}"))
    return sum(map(int, re.findall(r"output: hash shuffle.*?, rows (\d+), bytes", plan, re.DOTALL)))


def test_groups_are_shuffled_only_while_an_id_is_in_two_buckets(mart):
    assert shuffled_rows(mart, BY_YEAR) == 0
    mart.warm(BY_YEAR)
    mart.db.execute("INSERT INTO lines SELECT n, 50000, 2, '2021-09-09', 1 FROM generate_series(0, 9) g(n)")
    mart.check(BY_YEAR)
    assert shuffled_rows(mart, BY_YEAR) > ORDERS / 2
    mart.db.execute("DELETE FROM lines WHERE line = 2 AND account > 0")
    mart.check(BY_YEAR)
    assert shuffled_rows(mart, BY_YEAR) == 0


def test_only_the_ids_that_changed_are_grouped_again(mart):
    for sql in (BY_YEAR, BY_TIER, BY_CHANNEL):
        mart.warm(sql)
    mart.db.execute("UPDATE lines SET units = units + 1 WHERE id % 10000 = 4999 AND line = 0")
    mart.assert_corrected(BY_YEAR, 20)
    mart.assert_corrected(BY_TIER, 0)
    mart.db.execute("INSERT INTO lines VALUES (7, 30007, 2, '2024-01-01', 9); DELETE FROM lines WHERE id = 70000")
    mart.assert_corrected(BY_YEAR, 4)
    mart.db.execute("UPDATE orders SET channel = 'another' WHERE id % 10000 = 5000")
    mart.assert_corrected(BY_CHANNEL, 44)
    mart.db.execute("UPDATE accounts SET tier = 'another' WHERE account = 7")
    mart.assert_corrected(BY_TIER, ORDERS / 40)
    assert mart.check(BY_YEAR.replace("2019-03-01", "2019-08-17"))["hits"]


def test_a_count_of_distinct_ids_is_corrected(mart):
    mart.db.execute("SET berth.always_cache = on")
    mart.warm(DISTINCT)
    mart.db.execute("UPDATE lines SET units = units + 5 WHERE id % 10000 = 4999 AND line = 0")
    mart.assert_corrected(DISTINCT, 20)


@pytest.mark.parametrize("seed", range(2))
def test_answers_are_the_same_whatever_changes(mart, seed):
    rng, used = random.Random(seed), Counter()
    for turn in range(16):
        for _ in range(rng.randint(1, 4)):
            mart.db.execute(change(rng))
        for sql in (BY_YEAR, BY_TIER, BY_CHANNEL):
            used += mart.check(sql.replace("2019-03", rng.choice(["2019-03", "2020-07", "2018-01"])))
        if turn % 8 == 5:
            mart.vacuum(rng.choice(["orders", "lines"]))
    assert used["hits"] > used["misses"] / 2 and used["corrected_rows"], used
