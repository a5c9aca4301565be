"""Joins of co-located tables, asked again and again while both sides change and workers restart, give the same rows with
borrowed columns as without.

PYTHONPATH=tests python3 tests/sql/random_borrowing.py /tmp/hunt 0-99       # starts a cluster in that folder
"""

import sys
from collections import Counter

import overrides
import random_summaries

LENT = [
    *["o.channel", "o.channel", "o.total", "o.day", "o.sale", "o.rush", "o.ratio", "o.code"],
    *["s.region", "s.tier", "coalesce(o.channel, s.region)", "coalesce(s.tier, -1)"],
]
CONDITIONS = [
    *["o.channel IN ('by 0', 'by 2')", "o.channel >= 'by 1'", "o.channel IS NULL", "o.total BETWEEN 20 AND 300"],
    *["o.day < '2021-06-01'", "o.rush", "o.ratio > 3", "o.total > f.price", "s.region LIKE '%1'", "o.shop = 4"],
]
# Either is the sale of a line. By text, no key makes blocks.
SALES = ["o.shop = f.shop AND o.sale = f.sale", "o.shop = f.shop AND o.code = f.code"]
CODE = "CASE WHEN sale % 50 > 0 THEN 'sale ' || sale END"


class BorrowingHunt(random_summaries.Hunt):
    """Some sales have twins, some lines have no sale, and a reader whom policies bind sees only some of each."""

    twin = "berth.borrowed_columns"

    def __init__(self, cluster, seed):
        super().__init__(cluster, seed)
        self.reader, self.snapshots = f"reader{seed}", []

    def create(self):
        super().create()
        for statement in [
            "ALTER TABLE {sales} ADD COLUMN rush BOOLEAN DEFAULT false",
            "ALTER TABLE {sales} ADD COLUMN ratio REAL",
            "ALTER TABLE {sales} ADD COLUMN code TEXT",
            "ALTER TABLE {lines} ADD COLUMN code TEXT",
            f"UPDATE {{sales}} SET rush = total > 99, ratio = total / 8, code = {CODE} WHERE sale % 7 < 5",
            f"UPDATE {{lines}} SET code = {CODE}",
            "VACUUM {lines}, {sales}",
            f"CREATE ROLE {self.reader}",
            f"GRANT SELECT ON {', '.join(self.names.values())} TO {self.reader}",
        ]:
            self.run(statement)
        for name, condition in self.rng.sample([("sales", "total < 400"), ("lines", "units <> 3")], 1 + self.seed % 2):
            self.run(f"CREATE POLICY part ON {{{name}}} TO {self.reader} USING ({condition})")
            self.run(f"ALTER TABLE {{{name}}} ENABLE ROW LEVEL SECURITY")

    def insert(self, name, first, last, step=1):
        columns = {"sales": "shop, sale, day, channel, total"}.get(name)
        return (
            super()
            .insert(name, first, last, step)
            .replace(" SELECT", f" ({columns}) SELECT" if columns else " SELECT", 1)
        )

    def change(self):
        rng = self.rng
        few = f"sale % {rng.choice([self.sales // 2, self.sales // 20])} = {rng.randrange(self.sales // 20)}"
        own = [
            f"UPDATE {{sales}} SET channel = {rng.choice(['NULL', 'channel', repr('by 1'), repr('by a longer way')])} WHERE {few}",
            f"UPDATE {{sales}} SET total = total + 1, ratio = -ratio, rush = NOT rush WHERE {few}",
            f"""INSERT INTO {{sales}} SELECT shop, sale, day + 400, channel, total, rush, ratio, code FROM {{sales}}
                WHERE {few} ON CONFLICT DO NOTHING""",
            f"DELETE FROM {{sales}} WHERE day > DATE '2020-01-02' + (sale * {random_summaries.DAYS} / {self.sales})::int",
            f"DELETE FROM {{sales}} WHERE {few}",
            "ALTER TABLE {sales} ALTER COLUMN ratio TYPE DOUBLE PRECISION",
        ]
        return rng.choices([super().change(), *own], [12, 4, 3, 2, 1, 2, 1])[0]

    def dashboard(self):
        rng = self.rng
        keys, measures = self.outputs()
        lent, condition = rng.sample(LENT, rng.randint(0, 2)), rng.choice(CONDITIONS + ["true"] * 8)
        measures += ["count(*)", *(f"max(length({value}::text)), count(DISTINCT {value})" for value in lent[1:])]
        sql, settings = self.query(keys + lent[:1], [*measures, f"count(*) FILTER (WHERE o.shop > 0 AND {condition})"])
        source = sql[sql.index(" FROM {lines} f") :].partition("GROUP BY " + ", ".join(keys + lent[:1]))[0]
        if rng.random() < 0.2:
            order = ", ".join([*lent, "f.day DESC, f.shop, f.sale, f.line"])
            sql = f"SELECT {order.replace(' DESC', '')} {source} ORDER BY {order} LIMIT 50"
        elif rng.random() < 0.5:
            sql = sql.replace(f", count(*) FILTER (WHERE o.shop > 0 AND {condition})", "")
        sql = sql.replace("{window}", f"{{window}} AND {condition}").replace(SALES[0], rng.choices(SALES, [4, 1])[0])
        splits = {"berth.skew_splitting": "always", "berth.always_split": "on"} if rng.random() < 0.2 else {}
        settings = (overrides.draw(rng) if rng.random() < 0.15 else splits) | {self.twin: "on"}
        return sql, settings | {rng.choice(["berth.always_cache", "berth.query_cache"]): rng.choice(["on", "off"])}

    def round(self):
        self.snapshots.append(f"s{self.seed}_{len(self.snapshots)}")
        self.run(f"CREATE SNAPSHOT {self.snapshots[-1]}")
        super().round()
        for sql, settings in self.dashboards:
            text = sql.format(window=self.window(), **self.names)
            for view in [{"berth.as_of": self.rng.choice(self.snapshots)}, {"role": self.reader}]:
                with self.cluster.connect() as db:
                    self.compare(db, text, settings, view)

    @staticmethod
    def workers_counts(cluster):
        all = [worker.metrics() for worker in cluster.workers]
        return Counter(
            {how: sum(own[f"berth_borrowed_{how}_rows"] for own in all) for how in ("read", "made", "joined")}
        )

    def outcome(self, db, sql, settings):
        rows = super().outcome(db, sql, settings)
        plan = "".join(line for (line,) in db.execute(f"EXPLAIN {sql}"))
        assert settings[self.twin] == "on" or "borrowed" not in plan
        self.counts.update(borrowed="borrowed" in plan, borrowed_by_reader="borrowed" in plan and "role" in settings)
        if "role" in settings:
            db.execute("RESET ROLE")
        return rows


if __name__ == "__main__":
    sys.exit(random_summaries.main({"borrowing": BorrowingHunt}))
