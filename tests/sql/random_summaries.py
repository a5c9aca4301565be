"""A few dashboards, asked again and again while their sealed rows, dimensions and definitions change and workers
restart, give the same rows with summaries as without.

PYTHONPATH=tests python3 tests/sql/random_summaries.py /tmp/hunt 0-99       # starts a cluster in that folder
PYTHONPATH=tests python3 tests/sql/random_summaries.py /tmp/hunt 0-99 --kind nested
"""

import argparse
import random
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import date, timedelta
from pathlib import Path

import psycopg

import overrides
from cluster import Cluster

ROUNDS, STEPS_A_ROUND, DASHBOARDS = 4, 10, 5
FIRST_DAY, DAYS = date(2020, 1, 1), 730
TABLES = {
    "lines": """shop BIGINT, sale BIGINT, line INTEGER, day DATE, item INTEGER, buyer BIGINT, kind TEXT,
        units INTEGER NOT NULL, price DECIMAL(12,2), weight DOUBLE PRECISION, tip NUMERIC, gift BOOLEAN,
        PRIMARY KEY (shop, sale, line, day)""",
    "sales": "shop BIGINT, sale BIGINT, day DATE, channel TEXT, total DECIMAL(12,2), PRIMARY KEY (shop, sale, day)",
    "shops": "shop BIGINT PRIMARY KEY, region TEXT, tier INTEGER",
    "items": "item INTEGER, brand TEXT, rate DECIMAL(4,2)",
    "buyers": "buyer BIGINT PRIMARY KEY, country TEXT, score INTEGER",
}
# Of a row's number `n` and a value `v` that each change draws anew. Floats are quarters, so their sums are exact.
ROWS = {
    "lines": """n / 3 % 23, n / 3, n % 3, DATE '2020-01-01' + (n / 3 * {days} / {sales} + n % 3 * 4)::int,
        nullif(v % 13, 12), nullif(n * 7 % 200, 3), nullif('kind ' || v % 4, 'kind 3'), v % 9 - 2,
        nullif(v % 1999, 7) / 4.0, CASE WHEN v % 3 > 0 THEN (v % 401 - 60) / 4.0 END,
        CASE v % 97 WHEN 0 THEN 0.125::numeric WHEN 1 THEN 1.50::numeric ELSE 2::numeric END,
        CASE WHEN v % 5 > 0 THEN v % 211 = 0 END""",
    "sales": "n % 23, n, DATE '2020-01-01' + (n * {days} / {sales})::int, nullif('by ' || v % 4, 'by 3'), v % 500",
    "shops": "n, 'region ' || n % 3, v % 4",
    "items": "n, nullif('brand ' || v % 4, 'brand 3'), v % 7 / 4.0",
    "buyers": "n, 'country ' || n % 5, v % 3",
}
CHANGED = {
    "lines": ["item", "kind", "units", "price", "weight", "tip", "gift"],
    "sales": ["channel", "total"],
    "shops": ["tier"],
    "buyers": ["score"],
}
KEYS = {"lines": "shop, sale, line, day", "sales": "shop, sale, day", "shops": "shop", "buyers": "buyer"}
JOINS = {
    "o": "{sales} o ON o.shop = f.shop AND o.sale = f.sale",
    "s": "{shops} s ON s.shop = f.shop",
    "i": "{items} i ON i.item = f.item",
    "b": "{buyers} b ON b.buyer = f.buyer",
    "p": "{lines} p ON p.shop = f.shop AND p.sale = f.sale AND p.line <> f.line",
    "t": "(SELECT shop, max(total) AS most, count(*) % 2 AS parity FROM {sales} GROUP BY 1) t ON t.shop = f.shop",
    "k": "(SELECT DISTINCT replace(brand, 'brand', 'kind') AS kind FROM {items}) k ON k.kind = f.kind",
}
LABELS = [
    *["f.kind", "f.item", "f.shop", "f.gift", "f.units / 3", "sign(f.weight)", "f.tip"],
    *["date_trunc('month', f.day)", "date_trunc('quarter', f.day)", "extract(dow FROM f.day)"],
    *["o.channel", "o.channel", "s.region", "s.tier", "i.brand", "b.country", "b.score", "t.parity", "k.kind"],
    "p.kind",
]
NUMBERS = ["f.units", "f.price", "f.weight", "f.tip", "f.price * i.rate", "o.total", "f.price - f.units", "s.tier"]
MEASURES = [
    *["count(*)", "sum({})", "sum({})", "avg({})", "count({})", "min({})", "max({})", "count(DISTINCT {})"],
    "sum({}) FILTER (WHERE f.gift)",
    "sum(CASE WHEN f.kind = 'kind 1' THEN {} ELSE 0 END)",
    "percentile_cont(0.5) WITHIN GROUP (ORDER BY {})",
    *["count(DISTINCT f.item)", "count(DISTINCT f.sale)", "count(DISTINCT f.shop)", "bool_or(f.gift)", "max(f.kind)"],
]
CONDITIONS = [
    *["f.kind IN ('kind 0', 'kind 2')", "f.units > 0", "f.shop IN (1, 2, 3, 5, 8, 13)", "f.price < 20", "f.shop = 4"],
    *["o.channel = 'by 1'", "o.sale IS NULL", "s.tier < 2", "i.brand <> 'brand 0'", "b.score = 1", "t.most > 490"],
    "p.units > 3",
    "f.item NOT IN (SELECT nullif(item, 7) FROM {items} WHERE rate > 1)",
    "f.item IN (SELECT item FROM {items} WHERE rate > 0.5)",
    "NOT EXISTS (SELECT 1 FROM {shops} x WHERE x.shop = f.shop AND x.tier = 0)",
    "f.units <> 0 AND 12 / nullif(f.units, 0) > 2",
]
ALTERATIONS = [
    "ALTER TABLE {lines} ALTER COLUMN item TYPE BIGINT",
    "ALTER TABLE {lines} ALTER COLUMN price TYPE DECIMAL(18,2)",
    "ALTER TABLE {lines} DROP COLUMN gift; ALTER TABLE {lines} ADD COLUMN gift BOOLEAN DEFAULT true",
    "ALTER TABLE {shops} DROP COLUMN tier; ALTER TABLE {shops} ADD COLUMN tier INTEGER DEFAULT 1",
    "TRUNCATE {buyers}; INSERT INTO {buyers} SELECT n, 'country ' || n % 4, n % 2 FROM generate_series(0, 150) t(n)",
]


class Hunt:
    """One seed's tables and dashboards."""

    # The setting that turns off what is tested.
    twin = "berth.query_cache"

    def __init__(self, cluster, seed):
        self.cluster, self.seed, self.rng = cluster, seed, random.Random(seed)
        self.names = {name: f"s{seed}_{name}" for name in TABLES}
        # The large ones pay for summaries under the default settings, and have a joined table that is not small.
        self.is_large = seed % 8 == 3
        self.sales = 120_000 if self.is_large else self.rng.choice([1_000, 10_000])
        self.sizes = {"lines": 3 * self.sales, "sales": self.sales, "shops": 21, "items": 10, "buyers": 190}
        self.dashboards = [self.dashboard() for _ in range(DASHBOARDS)]
        self.counts, self.reports, self.changes = Counter(), [], []

    def create(self):
        buckets = self.rng.choice([1, 3, 12])
        layout = f"bucket_by = 'shop', buckets = {buckets}, colocate_with = '{self.names['lines']}'"
        by_time = self.rng.choice(["partition_by = 'day'", "partition_by = 'day'", "sort_by = 'day'"])
        layouts = {"shops": layout, "items": "replicated = true", "buyers": "bucket_by = 'buyer', buckets = 2"}
        for name, columns in TABLES.items():
            self.run(f"CREATE TABLE {{{name}}} ({columns}) WITH ({layouts.get(name, f'{layout}, {by_time}')})")
            self.run(self.insert(name, 0, self.sizes[name] - 1))
        self.run("VACUUM {lines}, {sales}, {shops}")

    def run(self, statement):
        self.cluster.sql(statement.format(**self.names))

    def insert(self, name, first, last, step=1):
        values = ROWS[name].format(days=DAYS, sales=self.sales)
        return f"""INSERT INTO {{{name}}} SELECT {values} FROM (
            SELECT n::bigint, (n + {self.rng.randrange(10**6)})::bigint * 48271 % 65537 AS v
            FROM generate_series({first}, {last}, {step}) t(n)) t"""

    def change(self):
        rng = self.rng
        name = rng.choice(["lines"] * 4 + list(TABLES))
        size = self.sizes[name]
        first, step = rng.randrange(size), max(size // rng.choice([1, 3, 10, 100]), 2) + 1
        number = {"lines": "sale * 3 + line", "sales": "sale"}.get(name, name[:-1])
        match rng.choices(["upsert", "delete", "append", "vacuum", "alter"], [10, 6, 3, 3, 1])[0]:
            case "vacuum":
                return f"VACUUM {{{name}}}"
            case "alter":
                return rng.choice(ALTERATIONS)
            case "delete":
                return f"DELETE FROM {{{name}}} WHERE ({number}) % {max(step, 9)} = {first % max(step, 9)}"
            case _ if name == "items":
                return self.insert(name, first, first)
            case "append":
                self.sizes[name] += 3
                return self.insert(name, size, size + 2) + " ON CONFLICT DO NOTHING"
        columns = rng.sample(CHANGED[name], rng.randint(1, len(CHANGED[name])))
        updates = ", ".join(f"{column} = excluded.{column}" for column in columns)
        return f"{self.insert(name, first % step, size - 1, step)} ON CONFLICT ({KEYS[name]}) DO UPDATE SET {updates}"

    def outputs(self):
        """Its keys and measures."""
        rng = self.rng
        keys = rng.sample(LABELS, rng.choice([0, 1, 1, 2]))
        return keys, [rng.choice(MEASURES).format(rng.choice(NUMBERS)) for _ in range(rng.choice([0, 1, 1, 1, 2, 3]))]

    def dashboard(self):
        """Its SQL, with a place for the window, and its settings."""
        return self.query(*self.outputs())

    def query(self, keys, measures):
        rng, outputs = self.rng, ", ".join(keys + measures) or "count(*)"
        where = " AND ".join(["{window}", *rng.sample(CONDITIONS, rng.choice([0, 1, 1, 2]))])
        joins = [
            f"{rng.choice(['LEFT', 'INNER'])} JOIN {join}"
            for alias, join in JOINS.items()
            if f"{alias}." in outputs + where or rng.random() < 0.05
        ]
        grouping = f"GROUP BY {', '.join(keys)}" if keys else ""
        settings = {"berth.always_cache": "off" if self.is_large else "on"}
        settings |= overrides.draw(rng) if rng.random() < 0.25 else {}
        return f"SELECT {outputs} FROM {{lines}} f {' '.join(joins)} WHERE {where} {grouping}", settings

    def window(self):
        first, last = sorted(FIRST_DAY + timedelta(self.rng.randrange(DAYS)) for _ in range(2))
        return self.rng.choice(
            [
                *["f.day >= '2020-02-10' AND f.day < '2021-12-01'"] * 3,
                f"f.day >= '{first}' AND f.day <= '{last}'",
                f"f.day >= '{first.replace(day=1)}'",
            ]
        )

    def round(self):
        """Some changes are private until they are rolled back, and some are not seen by a session that is `behind`."""
        with self.cluster.connect() as db, self.cluster.connect() as behind:
            for _ in range(STEPS_A_ROUND):
                statement = self.change().format(**self.names)
                is_of_rows = not statement.startswith(("VACUUM", "ALTER", "TRUNCATE"))
                is_private, has_behind = (is_of_rows and self.rng.random() < 0.15 for _ in range(2))
                if has_behind:
                    behind.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM {self.names['items']}")
                ending = self.rng.choice(["COMMIT", "ROLLBACK"])
                self.changes.append(" ".join(statement.split()) + f"; {ending}" * is_private)
                db.execute("BEGIN; " * is_private + statement)
                for sql, settings in self.rng.sample(self.dashboards, 3):
                    text = sql.format(window=self.window(), **self.names)
                    for session in [db, behind, db] if has_behind else [db]:
                        self.compare(session, text, settings)
                if has_behind:
                    behind.execute("COMMIT")
                if is_private:
                    db.execute(ending)

    def compare(self, db, sql, settings, of_both=()):
        # A session with a limit of its own takes no other query's rows, and so reaches the workers.
        got = self.outcome(db, sql, {"berth.query_memory": "1GB"} | settings | dict(of_both))
        expected = self.outcome(db, sql, {"berth.query_cache": "off", self.twin: "off"} | dict(of_both))
        self.counts.update(queries=1, with_rows=bool(expected))
        if got != expected:
            self.reports.append(
                f"-- seed {self.seed}, {settings}, after {self.changes[-1]}\n{sql};\n"
                f"-- with:    {str(got - expected)[:400]}\n-- without: {str(expected - got)[:400]}"
            )

    def outcome(self, db, sql, settings):
        db.execute("RESET ALL;" + "".join(f"SET {key} = '{value}';" for key, value in settings.items()))
        try:
            return Counter(map(repr, db.execute(sql).fetchall()))
        except psycopg.Error as error:
            raise AssertionError(f"seed {self.seed}, {settings}: {sql}") from error


class NestedHunt(Hunt):
    """Its dashboards group by sale first. Old sales gain lines, on any day, and now and then in another shop."""

    twin = "berth.proven_keys"

    def query(self, keys, measures):
        sql, settings = super().query(keys, measures)
        return sql, settings | {self.twin: "always"}

    def dashboard(self):
        rng, (keys, measures) = self.rng, self.outputs()
        if rng.random() < 0.25:
            return self.query(keys, [*measures, "count(DISTINCT f.sale)"])
        inner, settings = self.query([*keys, "f.sale"], [*measures, "sum(f.units)"])
        labels, values = [f"k{at}" for at in range(len(keys))], [f"m{at}" for at in range(len(measures))]
        shown = rng.sample([*labels, "units / 4"], rng.randint(0, len(labels) + 1))
        totals = rng.sample(["count(*)", "sum(units * units)", "avg(units)", "max(units)", "min(sale)"], 2)
        totals += [f"sum(length({value}::text))" for value in values]
        return (
            f"SELECT {', '.join(shown + totals)} FROM ({inner}) g({', '.join([*labels, 'sale', *values, 'units'])}) "
            f"{rng.choice(['', '', 'WHERE units > 2'])} {'GROUP BY ' * bool(shown)}{', '.join(shown)}"
        ), settings

    def change(self):
        rng = self.rng
        few = f"sale % {self.sales // 3} = {rng.randrange(self.sales // 3)}"
        copy = f"""INSERT INTO {{lines}} (sale, line, day, units, kind, shop)
            SELECT sale, 3, day + {rng.choice([0, 1, -300, 300])}, 5, kind, shop + SHIFT FROM {{lines}}
            WHERE {few} AND line = 0 ON CONFLICT DO NOTHING"""
        own = [
            copy.replace("SHIFT", "0"),
            copy.replace("SHIFT", "1"),
            "DELETE FROM {lines} WHERE shop <> sale % 23",
            f"UPDATE {{lines}} SET day = day + {rng.randrange(-300, 300)} WHERE {few} AND line = 1",
            f"UPDATE {{lines}} SET shop = shop + {23 * rng.randrange(1, 1000)} WHERE {few}",
        ]
        return rng.choices([super().change(), *own], [20, 3, 1, 3, 2, 1])[0]


class BitmapHunt(Hunt):
    """Its dashboards join the buyers, who are sent as bitmaps of their keys, and who often change."""

    def dashboard(self):
        keys, measures = self.outputs()
        # So that the facts cannot be grouped before the join.
        measures.append("sum(greatest(f.units, b.score))")
        sql, settings = self.query([*keys[:1], self.rng.choice(["b.score", "b.country || b.score"])], measures)
        return sql, settings | {"berth.always_split": "on", "berth.join_filters": "on", "berth.join": "auto"}

    def change(self):
        few = f"buyer % {self.rng.choice([17, 64, 190])} = {self.rng.randrange(17)}"
        own = [
            f"UPDATE {{buyers}} SET score = nullif((score + 1) % 4, 3) WHERE {few}",
            f"DELETE FROM {{buyers}} WHERE {few}",
            self.insert("buyers", self.rng.randrange(9), 199, 9) + " ON CONFLICT DO NOTHING",
        ]
        return self.rng.choices([super().change(), *own], [4, 3, 1, 1])[0]


class SplitHunt(Hunt):
    """Its dashboards join the sales, and their buckets are split by that join's keys."""

    def dashboard(self):
        keys, measures = self.outputs()
        sql, settings = self.query([*keys[:1], "o.channel"], measures)
        return sql, settings | {"berth.skew_splitting": "always", "berth.join": "auto"}


KINDS = {"plain": Hunt, "nested": NestedHunt, "bitmaps": BitmapHunt, "splits": SplitHunt}


def run_seeds(cluster, seeds, jobs=4, kind=Hunt):
    """Between rounds a worker is killed, loses its disk, or all restart. Returns the counts, and the reports."""

    def kill_one():
        worker = rng.choice(cluster.workers)
        worker.kill()
        if rng.random() < 0.5:
            worker.wipe()
        worker.start()

    def restart_all():
        for worker in cluster.workers:
            worker.restart()

    rng, hunts, counts = random.Random(seeds[0]), [kind(cluster, seed) for seed in seeds], Counter()
    with ThreadPoolExecutor(jobs) as pool:
        list(pool.map(kind.create, hunts))
        for number in range(ROUNDS):
            if number:
                (restart_all, kill_one)[number % 2]()
            list(pool.map(kind.round, hunts))
    counts["with_hits"] = int(cluster.coordinators[0].metric("berth_queries_with_partial_hits_total"))
    return sum((hunt.counts for hunt in hunts), counts), [report for hunt in hunts for report in hunt.reports]


def main(kinds):
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("seeds", help="one seed, or FIRST-LAST")
    parser.add_argument("--kind", choices=kinds, default=next(iter(kinds)))
    arguments = parser.parse_args()
    first, _, last = arguments.seeds.partition("-")
    with Cluster(arguments.folder, workers=3) as cluster:
        counts, reports = run_seeds(cluster, range(int(first), int(last or first) + 1), kind=kinds[arguments.kind])
    print(*reports, dict(counts), sep="\n")
    return 1 if reports else 0


if __name__ == "__main__":
    sys.exit(main(KINDS))
