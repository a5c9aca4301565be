"""Random tables of a shop, random changes to them, and random aggregates over them, for checks that compare Berth with
itself: what is derived from rows must never change an answer.

Times crowd around midnights, the ends of months and changes of the clocks. Floats are quarters, so that their sums are
exact in any order. Keys of dimensions repeat or are missing, and every column but the primary key has NULLs.
"""

import dataclasses
import random
import re
from datetime import datetime, timedelta

ZONES = ["UTC", "UTC", "Europe/Oslo", "America/Sao_Paulo", "Asia/Kathmandu"]
# Sao Paulo's clocks skipped the midnight of the second, and went back over that of the third.
MOMENTS = [
    datetime.fromisoformat(text)
    for text in [
        "2017-10-01 00:00",
        "2017-10-15 03:00",
        "2018-02-18 02:00",
        "2018-01-01 00:00",
        "2018-03-25 01:00",
        "2018-04-01 00:00",
        "2018-10-28 01:00",
    ]
]
KINDS = ["new", "paid", "sent", "returned because it did not fit", ""]
FACT_COLUMNS = {
    "shop": "BIGINT",
    "id": "BIGINT NOT NULL",
    "at": "TIMESTAMPTZ",
    "seen": "TIMESTAMP",
    "due": "DATE",
    "kind": "TEXT",
    "item": "INTEGER",
    "gift": "BOOLEAN",
    "units": "SMALLINT NOT NULL",
    "big": "BIGINT",
    "price": "DECIMAL(12,2)",
    "weight": "DOUBLE PRECISION",
}
TIMES = ["f.at", "f.seen", "f.due"]
UNITS = ["hour", "day", "day", "day", "week", "month", "month", "quarter", "year"]
PLAIN_KEYS = [
    "f.shop",
    "f.kind",
    "f.item",
    "f.gift",
    "f.units",
    "f.due",
    "upper(f.kind)",
    "coalesce(f.item, 0)",
    "f.item % 3",
    "f.price > 50",
]
DERIVED_KEYS = {
    "f.kind": ["length(f.kind)", "coalesce(f.kind, 'none')", "CASE f.kind WHEN 'new' THEN 1 WHEN 'paid' THEN 2 END"],
    "f.item": ["f.item / 4", "f.item::text", "f.item IS NULL"],
    "f.shop": ["f.shop % 2"],
    "f.units": ["f.units::bigint", "f.units * 1.5"],
    "f.due": ["date_trunc('month', f.due)", "extract(dow FROM f.due)"],
}
DIMENSION_KEYS = {"s": ["s.region", "s.rate"], "i": ["i.brand", "i.brand || f.kind"]}
NUMBERS = [
    "f.units",
    "f.big",
    "f.price",
    "f.weight",
    "f.item",
    "f.price * f.units",
    "f.weight::real",
    "f.big::numeric(38,2)",
]
ORDERED = ["f.at", "f.kind", "f.due", "f.price", "f.weight", "f.big", "lower(f.kind)"]
DIMENSION_NUMBERS = {"s": ["s.rate", "s.rate * f.units"], "i": ["i.grams", "i.grams * f.units"]}
JOINS = {
    "s": [
        "JOIN {shops} s ON s.shop = f.shop",
        "LEFT JOIN {shops} s ON s.shop = f.shop",
        "FULL JOIN {shops} s ON s.shop = f.shop",
    ],
    "i": [
        "JOIN {items} i ON i.item = f.item",
        "LEFT JOIN {items} i ON i.item = f.item AND i.grams > 3",
        "JOIN {items} i ON i.item = f.item AND i.grams > f.item",
        "RIGHT JOIN {items} i ON i.item = f.item",
        "RIGHT JOIN {items} i ON i.item = f.item AND f.item > 2",
    ],
}
CONDITIONS = {
    "f.kind": [
        "f.kind = 'paid'",
        "f.kind IN ('new', 'paid')",
        "f.kind <> 'sent'",
        "f.kind IS NULL",
        "f.kind LIKE '%e%'",
    ],
    "f.item": ["f.item < 6", "f.item < 3", "f.item IN (1, 2, 5, 7, 8)", "f.item IN (1, 2)", "f.item IS NOT NULL"],
    "f.shop": ["f.shop = 1", "f.shop IN (0, 2, 3)", "f.shop > 1", "f.shop = 99"],
    "f.gift": ["f.gift", "NOT f.gift", "f.gift IS NOT TRUE"],
    "f.units": ["f.units >= 2", "f.units BETWEEN 2 AND 3", "f.units IS NOT NULL"],
    "f.price": ["f.price > 50", "f.price >= 20.5"],
}
SUBQUERIES = [
    "f.item IN (SELECT item FROM {items} WHERE grams < 5)",
    "f.item NOT IN (SELECT item FROM {items} WHERE grams = 2 AND item IS NOT NULL)",
    "NOT EXISTS (SELECT 1 FROM {shops} t WHERE t.shop = f.shop AND t.region = 'north')",
]
# Each keeps all other statements valid, and may be made twice.
ALTERATIONS = [
    "ALTER TABLE {sales} ALTER COLUMN item TYPE BIGINT",
    "ALTER TABLE {sales} ALTER COLUMN price TYPE DECIMAL(18,2)",
    "ALTER TABLE {items} ALTER COLUMN grams TYPE BIGINT",
    "ALTER TABLE {sales} DROP COLUMN weight; ALTER TABLE {sales} ADD COLUMN weight DOUBLE PRECISION DEFAULT 0.25",
    "ALTER TABLE {shops} DROP COLUMN rate; ALTER TABLE {shops} ADD COLUMN rate DECIMAL(4,2) DEFAULT 1.5",
]
# So many copies of the first rows make a file large enough to have sections.
COPIES = 60


@dataclasses.dataclass
class Aggregate:
    keys: list
    measures: list
    conditions: list
    joins: dict
    zone: str
    grouping: str = "{}"
    having: str = ""


class Dashboards:
    """All that one seed gives. Its tables' names begin with `prefix`."""

    def __init__(self, seed, prefix):
        self.rng = rng = random.Random(seed)
        self.names = {name: f"{prefix}_{name}" for name in ("sales", "shops", "items")}
        self.has_key, self.zone, self.time = rng.random() < 0.5, rng.choice(ZONES), rng.choice(TIMES)
        self.is_large, self.rows = seed % 10 == 5, 0
        # A primary key would have to have the time in it.
        self.is_partitioned = not self.has_key and not self.is_large and rng.random() < 0.6

    def tables(self):
        """The statements that create and fill them."""
        rng = self.rng
        buckets = 1 if self.is_large else rng.choice([1, 2, 5])
        layout = f"bucket_by = 'shop', buckets = {buckets}, colocate_with = '{self.names['sales']}'"
        own = "replicated = true" if rng.random() < 0.1 and not self.is_partitioned else layout
        own += f", partition_by = '{self.time[2:]}'" * self.is_partitioned
        own += rng.choice(
            ["", f", sort_by = '{self.time[2:]}'", f", sort_by = '{self.time[2:]}'", ", sort_by = 'kind'"]
        )
        columns = [f"{name} {kind}" for name, kind in FACT_COLUMNS.items()] + ["PRIMARY KEY (shop, id)"] * self.has_key
        statements = [
            f"CREATE TABLE {{sales}} ({', '.join(columns)}) WITH ({own})",
            f"CREATE TABLE {{shops}} (shop BIGINT, region TEXT, rate DECIMAL(4,2)) WITH ({layout})",
            "CREATE TABLE {items} (item INTEGER, brand TEXT, grams INTEGER) WITH (replicated = true)",
            *(self._shop() for _ in range(7)),
            *(self._item() for _ in range(10)),
            self._insert(2500),
        ]
        if self.is_large:
            values = ", ".join(f"id + {self.rows} * n" if name == "id" else name for name in FACT_COLUMNS)
            copy = f"INSERT INTO {{sales}} SELECT {values} FROM {{sales}}, generate_series(1, {COPIES}) copies(n)"
            statements += [copy, "VACUUM {sales}"]
            self.rows *= 1 + COPIES
        return [statement.format(**self.names) for statement in statements]

    def drop(self):
        return f"DROP TABLE IF EXISTS {', '.join(self.names.values())} CASCADE"

    def change(self):
        """One statement that changes some rows."""
        rng = self.rng
        some = rng.choice([f"id % {rng.choice([7, 50, 500])} = {rng.randrange(7)}", f"id = {rng.randrange(self.rows)}"])
        changes = [
            lambda: self._insert(rng.choice([1, 5, 40, 1500])),
            lambda: self._upsert() if self.has_key else self._insert(3),
            lambda: f"UPDATE {{sales}} SET price = price + 1, kind = 'sent', item = item + 1 WHERE {some}",
            lambda: f"DELETE FROM {{sales}} WHERE {some}",
            lambda: f"DELETE FROM {{sales}} f WHERE f.shop = {rng.randrange(6)} AND {self.range(self.time)[0]}",
            lambda: rng.choice([self._shop, self._item])(),
            lambda: f"UPDATE {{items}} SET brand = 'new', grams = grams + 1 WHERE item = {rng.randrange(10)}",
            lambda: f"DELETE FROM {{shops}} WHERE shop = {rng.randrange(6)}",
            lambda: "VACUUM {sales}",
        ]
        return rng.choice(changes)().format(**self.names)

    def alteration(self):
        return self.rng.choice(ALTERATIONS).format(**self.names)

    def aggregate(self):
        """One that shares nothing with any other, except by chance."""
        rng = self.rng
        joins = {alias: rng.choice(choices) for alias, choices in JOINS.items() if rng.random() < 0.25}
        keys = rng.sample(PLAIN_KEYS, rng.randrange(5))
        keys += [self._period(self.time, rng.choice(UNITS))] * (rng.random() < 0.75)
        keys += [rng.choice(DIMENSION_KEYS[alias]) for alias in joins if rng.random() < 0.7]
        measures = [self._measure(joins) for _ in range(rng.randrange(1, 7))]
        conditions = [self._condition(CONDITIONS) for _ in range(rng.choice([0, 0, 0, 1, 2]))]
        conditions += self.range(self.time) * (rng.random() < 0.1)
        return Aggregate(keys, measures, conditions, joins, self.zone)

    def near(self, other):
        """One that a view of `other` can often answer, and that is often just beyond it."""
        rng, stray = self.rng, lambda: self.rng.random() < 0.04
        joins = {alias: join for alias, join in other.joins.items() if rng.random() < 0.7}
        for alias, key in [("s", "f.shop"), ("i", "f.item")]:
            if (key in other.keys or alias in other.joins or stray()) and rng.random() < 0.3:
                joins[alias] = rng.choice(JOINS[alias])

        def is_at_hand(text):
            return all(f"{alias}." not in text or alias in joins for alias in JOINS)

        known = {key: CONDITIONS[key] for key in other.keys if key in CONDITIONS}
        has_period = any(self.time in key for key in other.keys)
        keys = [self._coarser(key) for key in other.keys if is_at_hand(key) and rng.random() < 0.5]
        keys += [rng.choice(DIMENSION_KEYS[alias]) for alias in joins if rng.random() < 0.5]
        keys += [rng.choice(PLAIN_KEYS)] * stray()
        measures = [self._related(each, known) for each in other.measures if is_at_hand(each) and rng.random() < 0.6]
        measures += ["count(*)"] * (not measures or rng.random() < 0.3) + [self._measure(joins)] * stray()
        for key in [*known, *(rng.choice(DIMENSION_NUMBERS[alias]) for alias in joins)]:
            if rng.random() < 0.25:
                functions = ["count({})", "count(DISTINCT {})", "approx_distinct(({})::text)"]
                functions += ["sum({})", "avg({})", "sum(DISTINCT {})", "max({})"] * (key not in ("f.kind", "f.gift"))
                measures.append(rng.choice(functions).format(key))
        conditions = [each if not stray() else self._condition(CONDITIONS) for each in other.conditions]
        conditions += [self._condition(known) for _ in range(rng.randrange(3) if known else 0)]
        conditions += self.range(self.time) * ((has_period or stray()) and rng.random() < 0.6)
        conditions += [rng.choice(SUBQUERIES)] * (("f.item" in known or stray()) and rng.random() < 0.15)
        conditions += ["(s.region = 'north' OR f.shop = 2)"] * ("s" in joins and rng.random() < 0.2)
        grouping = rng.choice(["{}"] * 8 + ["ROLLUP ({})", "CUBE ({})"]) if len(keys) <= 3 else "{}"
        having = rng.choice([""] * 9 + [" HAVING count(*) > 3"])
        return Aggregate(
            keys, measures, conditions, joins, rng.choice(ZONES) if stray() else other.zone, grouping, having
        )

    def sql(self, aggregate):
        keys = list(dict.fromkeys(aggregate.keys))
        # An average of integers is a float, whose sum of large ones would depend on their order.
        exact = [re.sub(r"^(avg.*)f\.big(?!::)", r"\1f.big::numeric(20)", each) for each in aggregate.measures]
        outputs = [f"{value} AS c{number}" for number, value in enumerate(keys + exact)]
        text = " ".join([f"SELECT {', '.join(outputs)} FROM {{sales}} f", *aggregate.joins.values()])
        text += f" WHERE {' AND '.join(aggregate.conditions)}" if aggregate.conditions else ""
        text += f" GROUP BY {aggregate.grouping.format(', '.join(keys))}" if keys else ""
        return (text + aggregate.having).format(**self.names)

    def _period(self, time, unit):
        forms = [f"date_trunc('{unit}', {time})"] * 2 + [f"date_trunc('{unit}', {time})::date", f"{time}::date"]
        forms += [f"date_trunc('{unit}', {time} AT TIME ZONE 'Europe/Oslo')"] * (time == "f.at")
        return self.rng.choice(forms)

    def _coarser(self, key):
        rng = self.rng
        if self.time not in key or rng.random() < 0.4:
            return rng.choice([key, *DERIVED_KEYS.get(key, [])])
        part = rng.choice(
            ["year", "year", "quarter", "month", "week", "dow", "day", "hour"][: 7 + (self.time != "f.due")]
        )
        template = rng.choice(["YYYY", "YYYY-MM", "YYYY-MM-DD", "Q", "HH24"])
        others = [f"extract({part} FROM {self.time})", f"to_char({self.time}, '{template}')", f"{self.time} IS NULL"]
        return rng.choice([self._period(self.time, rng.choice(UNITS + ["year"] * 4))] * 4 + others)

    def _measure(self, joins):
        rng = self.rng
        number = rng.choice(NUMBERS + [each for alias in joins for each in DIMENSION_NUMBERS[alias]])
        condition = self._condition(CONDITIONS)
        return rng.choice(
            [
                *[f"sum({number})"] * 3,
                *[f"avg({number})"] * 2,
                f"{rng.choice(['min', 'max', 'count'])}({rng.choice(ORDERED)})",
                f"{rng.choice(['min', 'max'])}({number})",
                f"{rng.choice(['count(*)', f'sum({number})', f'avg({number})'])} FILTER (WHERE {condition})",
                f"sum(CASE WHEN {condition} THEN {number} ELSE 0 END)",
                rng.choice(["count(DISTINCT f.item)", "count(DISTINCT f.kind)", "approx_distinct(f.item)"]),
                rng.choice(["count(*)", "bool_or(f.gift)", "bool_and(f.units > 0)"]),
            ]
        )

    def _related(self, measure, known):
        """One that can be computed from the same parts."""
        rng, (function, _, argument) = self.rng, measure[:-1].partition("(")
        if function not in ("sum", "avg", "min", "max") or "FILTER" in measure or rng.random() < 0.5:
            return measure
        function = rng.choice(["sum", "count", "avg"]) if function == "avg" else function
        if not known:
            return f"{function}({argument})"
        condition = self._condition(known)
        forms = [f"({argument}) FILTER (WHERE {condition})", f"(CASE WHEN {condition} THEN {argument} END)"]
        forms += [f"(CASE WHEN {condition} THEN {argument} ELSE 1 END)"] * (function in ("sum", "avg"))
        return function + rng.choice(forms)

    def _condition(self, by_column):
        return self.rng.choice(by_column[self.rng.choice(list(by_column))])

    def range(self, time):
        rng = self.rng

        def constant(moment):
            day = moment.replace(hour=0, minute=0, second=0, microsecond=0)
            return rng.choice([f"'{moment}'", f"TIMESTAMP '{moment}'", f"DATE '{day:%F}'", f"DATE '{day:%Y-%m-01}'"])

        low, high = sorted([self.moment(), self.moment()])
        subject = rng.choice([time] * 4 + [f"{time}::date", f"date_trunc('month', {time})"])
        ends = [f"{subject} {rng.choice(['>=', '>=', '>'])} {constant(low)}"]
        ends += [f"{subject} {rng.choice(['<', '<', '<='])} {constant(high)}"]
        return rng.choice([ends, ends, ends[:1], ends[1:], [f"{time}::date = DATE '{low:%F}'"]])

    def moment(self):
        rng = self.rng
        step = rng.choice([timedelta(microseconds=1), timedelta(minutes=15), timedelta(hours=1), timedelta(days=5)])
        return rng.choice(MOMENTS) + rng.randint(-8, 8) * step

    def _or_null(self, value):
        return "NULL" if self.rng.random() < 0.08 else value

    def _row(self, number):
        rng = self.rng
        shop = number * 7 % 11 % 6
        values = [
            f"'{self.moment()}+00'",
            f"'{self.moment()}'",
            f"'{self.moment():%F}'",
            f"'{rng.choice(KINDS)}'",
            rng.randrange(10),
            rng.choice(["true", "false"]),
        ]
        big = rng.choice([rng.randrange(100), 2**62 + number, -(2**62)])
        amounts = [big, rng.randrange(10_000) / 100, rng.randrange(-40, 400) / 4]
        row = [shop if self.has_key else self._or_null(shop), number, *map(self._or_null, values), rng.randrange(5)]
        return f"({', '.join(map(str, [*row, *map(self._or_null, amounts)]))})"

    def _insert(self, count):
        self.rows += count
        return f"INSERT INTO {{sales}} VALUES {', '.join(map(self._row, range(self.rows - count, self.rows)))}"

    def _upsert(self):
        rows = ", ".join(map(self._row, self.rng.sample(range(self.rows), self.rng.choice([1, 30]))))
        changed = ", ".join(f"{name} = excluded.{name}" for name in list(FACT_COLUMNS)[2:])
        return f"INSERT INTO {{sales}} VALUES {rows} ON CONFLICT (shop, id) DO UPDATE SET {changed}"

    def _shop(self):
        rng = self.rng
        values = [rng.randrange(7), rng.choice(["'north'", "'south'", "'west'"]), rng.randrange(300) / 100]
        return f"INSERT INTO {{shops}} VALUES ({', '.join(str(self._or_null(value)) for value in values)})"

    def _item(self):
        rng = self.rng
        values = [rng.randrange(12), rng.choice(["'acme'", "'bolt'", "'crux'"]), rng.randrange(10)]
        return f"INSERT INTO {{items}} VALUES ({', '.join(str(self._or_null(value)) for value in values)})"
