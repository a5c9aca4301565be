"""Random aggregates over random views and changes give the same rows with `berth.view_rewrite` and
`berth.query_cache` on as with both off.

berth up --dir /tmp/hunt --coordinator-set seal-after=2s
PYTHONPATH=tests python3 tests/sql/views_and_cache.py /tmp/hunt 0-399       # 250 queries for each seed: 100,000
"""

import argparse
import dataclasses
import os
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from datetime import UTC, datetime
from functools import partial
from pathlib import Path

import psycopg
from psycopg import errors

import overrides
from cluster import nodes_in, wait_until
from random_dashboards import SUBQUERIES, ZONES, Dashboards

QUERIES_PER_SEED = 250
VIEWS_PER_SEED = 3
DASHBOARDS_PER_SEED = 3
CHANGE_CHANCE = 0.06
#: What a coordinator counts, by the names that are printed.
COUNTERS = {
    "runs hit cached partials": "berth_queries_with_partial_hits_total",
    "runs took another's rows": "berth_coalesced_queries_total",
}


class Hunt:
    """One seed's tables and views, in one session, so that its queries see its transactions."""

    def __init__(self, db, seed):
        self.db, self.seed, self.dashboards = db, seed, Dashboards(seed, f"s{seed}p{os.getpid()}")
        self.rng, self.sales = self.dashboards.rng, self.dashboards.names["sales"]
        self.counts, self.reports, self.views = Counter(), [], {}

    def run(self, queries):
        dashboards, rng = self.dashboards, self.rng
        for statement in dashboards.tables():
            self.db.execute(statement)
        while len(self.views) < VIEWS_PER_SEED:
            self.create_view(f"{self.sales}_view{len(self.views)}", dashboards.aggregate())
        favourites = [dashboards.aggregate() for _ in range(DASHBOARDS_PER_SEED)]
        for number in range(queries):
            if number in (queries // 10, queries // 2):
                self.await_views()
            elif rng.random() < CHANGE_CHANCE:
                self.change()
            name, view = rng.choice(list(self.views.items()))
            match rng.choices(["by name", "near", "favourite"], [3, 47, 50])[0]:
                case "by name":
                    self.compare(number, view, f"SELECT * FROM {name}")
                case "near":
                    self.compare(number, dashboards.near(view))
                case "favourite":
                    self.compare(number, self.variant(rng.choice(favourites)), runs=2)

    def create_view(self, name, view):
        self.db.execute(f"SET TIME ZONE '{self.dashboards.zone}'")
        try:
            self.db.execute(f"CREATE MATERIALIZED VIEW {name} AS {self.dashboards.sql(view)}")
            self.views[name] = view
        except errors.FeatureNotSupported:
            self.counts["views refused"] += 1

    def await_views(self):
        self.end_transaction()
        unbuilt = f"SELECT 1 FROM system.views WHERE table_name = '{self.sales}' AND built < 1 AND error IS NULL"
        wait_until(lambda: not self.db.execute(unbuilt).fetchall(), "the views to be built")

    def variant(self, favourite):
        """Mostly the dashboard itself, and else one that differs in a single thing that a key must name."""
        dashboards, rng = self.dashboards, self.rng
        more = lambda conditions: dataclasses.replace(favourite, conditions=favourite.conditions + conditions)
        days = (datetime.now(UTC) - dashboards.moment().replace(tzinfo=UTC)).days
        variants = [
            *[lambda: favourite] * 7,
            *[lambda: more(dashboards.range(dashboards.time))] * 4,
            lambda: more([f"{dashboards.time} >= now()::date - {days}"]),
            lambda: more([f"f.item {rng.choice(['<', '<=', '='])} {rng.randrange(3, 6)}"]),
            lambda: more(["f.item + f.units < $1"]),
            lambda: more([rng.choice(SUBQUERIES)]),
            lambda: dataclasses.replace(favourite, zone=rng.choice(ZONES)),
        ]
        return rng.choice(variants)()

    def end_transaction(self):
        if self.db.info.transaction_status:
            self.db.execute(self.rng.choice(["COMMIT", "ROLLBACK"]))

    def change(self):
        """Now and then inside a transaction, whose own rows the next queries read, and which is then undone or not."""
        self.end_transaction()
        draw = self.rng.random()
        if draw < 0.08:
            kind = self.alter()
        elif draw < 0.2 and self.dashboards.is_partitioned:
            kind = self.expire()
        else:
            statement = self.dashboards.change()
            if self.rng.random() < 0.15 and not statement.startswith("VACUUM"):
                self.db.execute("BEGIN")
            self.db.execute(statement)
            kind = "upsert" if "ON CONFLICT" in statement else statement.split()[0]
        self.counts[f"changes by {kind}"] += 1

    def alter(self):
        """Views that are in the way are made again at once, while the workers still have their rollups."""
        statement = self.dashboards.alteration()
        try:
            self.db.execute(statement)
        except errors.DependentObjectsStillExist:
            for name in self.views:
                self.db.execute(f"DROP MATERIALIZED VIEW {name}")
            self.db.execute(statement)
            for name, view in self.views.items():
                self.create_view(name, view)
        return "ALTER"

    def expire(self):
        year, month = self.rng.choice([(2017, 10), (2018, 1), (2018, 2)])
        days = (datetime.now(UTC) - datetime(year, month, 15, tzinfo=UTC)).days
        self.db.execute(f"SET TIME ZONE 'UTC'; ALTER TABLE {self.sales} SET (retention = '{days} days')")
        left = f"SELECT 1 FROM {self.sales} f WHERE {self.dashboards.time} < '{year}-{month:02}-01' LIMIT 1"
        wait_until(lambda: not self.db.execute(left).fetchall(), "old partitions to expire")
        self.db.execute(f"ALTER TABLE {self.sales} RESET (retention)")
        return "expiry"

    def compare(self, number, query, by_name=None, runs=1):
        """Of several runs, the first meets what the cache had from before a change, and the next what that one left."""
        rng, sql = self.rng, self.dashboards.sql(query)
        parameters = [rng.randrange(4, 8)] * ("$1" in sql)
        settings = {"TimeZone": query.zone, "berth.always_cache": "on" if rng.random() < 0.9 else "off"}
        # A session with a limit of its own takes no other query's rows, and so reaches the workers' caches.
        settings |= {"berth.query_memory": "1GB"} if rng.random() < 0.7 else {}
        settings |= overrides.draw(rng) if rng.random() < 0.2 else {}
        self.db.execute("RESET ALL;" + "".join(f"SET {key} = '{value}';" for key, value in settings.items()))
        answers = [self.outcome(by_name or sql, parameters) for _ in range(runs)]
        plan = str(self.outcome(f"EXPLAIN {by_name or sql}", parameters))
        self.db.execute(f"RESET ALL; SET TIME ZONE '{query.zone}'; SET berth.view_rewrite = off")
        self.db.execute("SET berth.query_cache = off")
        expected = self.outcome(sql, parameters)

        self.counts["queries"] += 1
        self.counts["rewritten"] += ": used" in plan
        self.counts["rewritten, with ragged ends"] += "with the ragged ends" in plan
        self.counts["with rows"] += bool(expected[1])
        self.counts["in a transaction"] += bool(self.db.info.transaction_status)
        if expected[1] is None:
            self.counts[f"failed with both off: {expected[0]}"] += 1
        if got := next((answer for answer in answers if answer != expected), None):
            if got[1] is not None and expected[1] is not None:
                got, expected = (got[0], got[1] - expected[1]), (expected[0], expected[1] - got[1])
            self.reports.append(
                f"-- seed {self.seed}, query {number}, {settings}, {parameters}\n{by_name or ''} {sql};\n"
                f"-- on:  {str(got)[:400]}\n-- off: {str(expected)[:400]}"
            )

    def outcome(self, sql, parameters):
        """The types of its columns and its rows, or its SQLSTATE. An error leaves a transaction as it was."""
        try:
            with self.db.transaction() if self.db.info.transaction_status else self.db.cursor():
                cursor = self.db.execute(sql, parameters or None)
                return [column.type_code for column in cursor.description], Counter(map(repr, cursor.fetchall()))
        except psycopg.Error as error:
            return error.sqlstate, None


def run_seed(url, seed, queries=QUERIES_PER_SEED):
    """Returns how many statements there were of each kind, and a report of each failure."""
    with psycopg.connect(url, autocommit=True, prepare_threshold=None, cursor_factory=psycopg.RawCursor) as db:
        hunt = Hunt(db, seed)
        try:
            hunt.run(queries)
        except (psycopg.Error, AssertionError) as error:
            hunt.reports.append(f"-- seed {seed} ended early: {error!r}")
        db.rollback()
        db.execute(hunt.dashboards.drop())
    return hunt.counts, hunt.reports


def run_seeds(coordinator, seeds, pool):
    """Prints the reports as they come, and returns the counts."""
    before = {name: coordinator.metric(metric) for name, metric in COUNTERS.items()}
    totals = Counter(failures=0)
    for counts, reports in pool.map(partial(run_seed, coordinator.url), seeds):
        totals.update(counts, failures=len(reports))
        print(*reports, sep="\n", end="\n" if reports else "", flush=True)
    totals.update({name: int(coordinator.metric(metric) - before[name]) for name, metric in COUNTERS.items()})
    return totals


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cluster", type=Path, help="the folder that `berth up` was given")
    parser.add_argument("seeds", help="one seed, or FIRST-LAST")
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    coordinator = next(node for node in nodes_in(arguments.cluster) if node.role == "coordinator")
    first, _, last = arguments.seeds.partition("-")
    with ProcessPoolExecutor(arguments.jobs) as pool:
        totals = run_seeds(coordinator, range(int(first), int(last or first) + 1), pool)
    for name, count in totals.most_common():
        print(f"{count:>7} {name}")
    return 1 if totals["failures"] else 0


if __name__ == "__main__":
    sys.exit(main())
