"""Subqueries that name outer columns on both sides of a join give DuckDB's answers, whatever rewrites that join."""

import itertools
import random
from collections import Counter

import pytest

import overrides
import reference
from cluster import ask, wait_until

TABLES = {
    "outers": ("c int, x int", "VALUES (1, 10), (2, 20), (3, 30), (3, 10), (2, 20), (NULL, 5), (0, NULL)"),
    "items": ("item int PRIMARY KEY, shop int, amount int", "SELECT n, n % 3, n % 7 FROM generate_series(0, 39) g(n)"),
    "sales": (
        "item int, shop int, amount int",
        "SELECT nullif(n % 43, 7), nullif(n % 4, 3), nullif(n % 10, 9) FROM generate_series(1, 400) g(n)",
    ),
    "viewed": ("item int, shop int, amount int", "SELECT n % 40, n % 3, n % 10 FROM generate_series(1, 300) g(n)"),
    "many": ("item int, shop int, amount int", "SELECT n % 40, n % 3, n % 10 FROM generate_series(1, 300000) g(n)"),
}
COUNT = "(SELECT count(*) FROM items i JOIN {} s ON i.item = s.item WHERE i.item < z.x)".format


@pytest.fixture(scope="module")
def duckdb(cluster):
    connection = reference.connect()
    for name, (columns, rows) in TABLES.items():
        for run in (connection.execute, cluster.sql):
            run(f"CREATE TABLE {name} ({columns}); INSERT INTO {name} {rows}")
    cluster.sql("""CREATE MATERIALIZED VIEW sums AS
        SELECT item, shop, count(*) n, count(amount) k, sum(amount) total, max(amount) most FROM viewed GROUP BY 1, 2""")
    with cluster.connect() as db:
        wait_until(lambda: "sums: used" in plan(db, "SELECT shop, count(*) FROM viewed GROUP BY 1"), "the view")
    return connection


def plan(db, sql):
    return "\n".join(line for (line,) in db.execute(f"EXPLAIN {sql}"))


def difference(db, duckdb, sql):
    return reference.difference(duckdb.execute(sql).fetchall(), db.execute(sql).fetchall(), ordered=False)


@pytest.mark.parametrize(
    ("subquery", "words"),
    [
        (COUNT("many"), "early aggregate"),
        ("(SELECT sum(s.amount) FROM items i JOIN many s USING (item) WHERE i.amount < z.c AND s.shop < z.c)", "early"),
        (COUNT("viewed"), "sums: used"),
    ],
)
def test_facts_that_are_grouped_first_count_for_their_own_outer_row(db, duckdb, subquery, words):
    sql = f"SELECT c, x, {subquery} FROM outers z"
    assert not difference(db, duckdb, sql)
    assert words in plan(db, sql)


def test_a_policy_and_a_delete_go_by_each_rows_own_count(cluster, db, duckdb):
    db.execute(f"""CREATE TABLE z (c int, x int); INSERT INTO z VALUES (1, 10), (2, 20), (3, 30);
        CREATE USER ann PASSWORD 'p'; GRANT SELECT ON z, items, many TO ann; ALTER TABLE z ENABLE ROW LEVEL SECURITY;
        CREATE POLICY large ON z USING ({COUNT("many")} > 200000)""")
    with cluster.connect(user="ann", password="p") as ann:
        assert ask(ann, "SELECT c FROM z") == [(3,)]
    db.execute(f"DELETE FROM z WHERE {COUNT('many')} > 200000")
    assert ask(db, "SELECT c FROM z ORDER BY 1") == [(1,), (2,)]


def test_a_round_of_a_recursion_may_be_the_outer_rows(db, duckdb):
    # So many joins that the round is shared with the subquery's domain, and not copied.
    joins = " ".join(f"JOIN items j{n} ON j{n}.item = r.x" for n in range(13))
    sql = f"""WITH RECURSIVE r(x, n) AS (SELECT 1, 0::bigint UNION ALL SELECT r.x + 1,
        (SELECT count(*) FROM items i JOIN sales s USING (item) WHERE i.item < r.x + j12.shop) FROM r {joins} WHERE r.x < 4)
        SELECT * FROM r"""
    assert not difference(db, duckdb, sql)


class Subqueries:
    """Every source has the columns item, shop and amount."""

    def __init__(self, seed):
        self.rng, self.numbers = random.Random(seed), itertools.count()
        self.pick = self.rng.choice

    def condition(self, alias, outer):
        key, small = outer
        return self.pick(
            [
                f"{alias}.item {self.pick(['<', '<', '>=', '<>'])} {key}",
                f"{alias}.shop {self.pick(['<', '<=', '<>', '=', 'IS DISTINCT FROM'])} {small}",
                f"{alias}.amount > {small}",
            ]
        )

    def source(self, outer, depth):
        table, alias = self.pick(["items", "sales", "sales", "viewed", "viewed"]), f"t{next(self.numbers)}"
        rows = f"{table} {alias} WHERE {self.condition(alias, outer)}"
        forms = [
            table,
            table,
            f"(SELECT * FROM {rows})",
            f"(SELECT item, shop, count(*) amount FROM {rows} GROUP BY 1, 2)",
            f"(SELECT DISTINCT item, shop, amount FROM {rows})",
            f"(SELECT * FROM {rows} ORDER BY amount, item, shop LIMIT 30)",
            f"(SELECT * FROM {rows} UNION ALL SELECT * FROM items)",
            "twice",
        ]
        if depth and self.rng.random() < 0.2:
            inner = self.scalar((f"{alias}.item", outer[1]), depth - 1)
            return f"(SELECT item, shop, {inner} amount FROM items {alias} WHERE item < 9)"
        return self.pick(forms)

    def joined(self, outer, depth):
        """FROM and WHERE, and two of their aliases."""
        aliases = [f"t{next(self.numbers)}" for _ in range(self.pick([2, 2, 2, 3]))]
        sql = f"{self.source(outer, depth)} {aliases[0]}"
        for before, alias in itertools.pairwise(aliases):
            kind = self.pick(["JOIN", "JOIN", "JOIN", "LEFT JOIN"])
            sql += f" {kind} {self.source(outer, depth)} {alias} ON {before}.item = {alias}.item"
        a, b = self.rng.sample(aliases, 2)
        return f"{sql} WHERE " + " AND ".join(self.condition(it, outer) for it in self.pick([[a], [a, b]])), a, b

    def measure(self, alias):
        calls = [
            "count(*)",
            "count(*)",
            "sum({}.amount)",
            "sum({}.amount)",
            "max({}.amount)",
            "count(DISTINCT {}.item)",
        ]
        return self.pick(calls).format(alias) + "::bigint"

    def scalar(self, outer, depth):
        rows, a, _ = self.joined(outer, depth)
        return f"(SELECT {self.measure(a)} FROM {rows})"

    def query(self):
        outer = ("z.x", "z.c")
        rows, a, b = self.joined(outer, 1)
        groups, measure = f"FROM {rows} GROUP BY {b}.shop", self.measure(a)
        forms = [
            f"SELECT c, x, {self.scalar(outer, 1)} FROM outers z",
            f"SELECT c, sum({self.scalar(outer, 0)}), max({self.scalar(outer, 0)}) FROM outers z GROUP BY 1",
            f"SELECT c, x FROM outers z WHERE {self.pick(['', 'NOT'])} EXISTS (SELECT 1 {groups} HAVING {measure} % 2 = 0)",
            f"SELECT c, x FROM outers z WHERE c {self.pick(['', 'NOT'])} IN (SELECT coalesce({measure} % 4, 0) {groups})",
            f"SELECT * FROM outers z, LATERAL (SELECT {b}.shop, {measure} {groups}) y",
            f"SELECT c, sum(m) FROM outers z LEFT JOIN LATERAL (SELECT {measure} m {groups}) y ON true GROUP BY 1",
        ]
        twice = f"{self.pick(['', 'MATERIALIZED'])} (SELECT item, shop, sum(amount) amount FROM sales GROUP BY 1, 2)"
        return f"WITH twice AS {twice} {self.pick(forms)}"


@pytest.mark.parametrize("seed", range(3))
def test_random_subqueries_over_joins(db, duckdb, seed):
    subqueries, taken, wrong = Subqueries(seed), Counter(), []
    for _ in range(50):
        sql = subqueries.query()
        settings = {name: value for name, value in overrides.draw(subqueries.rng).items() if "join" in name}
        db.execute(overrides.statements(settings | {"berth.always_split": subqueries.pick(["on", "on", "off"])}))
        if found := difference(db, duckdb, sql):
            wrong.append(f"{sql}\n{settings}: {found}")
        lines = plan(db, sql)
        taken.update(words for words in ("early aggregate", "sums: used") if words in lines)
    assert not wrong, "\n".join(wrong)
    assert taken["early aggregate"] >= 5 and taken["sums: used"] >= 5, taken
