"""Random queries over random views and random changes give the same rows with `berth.view_rewrite` on and off.

berth up --dir /tmp/hunt
python3 tests/sql/view_rewrites.py /tmp/hunt 0-399       # 250 queries for each seed: 100,000
"""

import argparse
import json
import os
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import psycopg

import overrides
from random_dashboards import Dashboards

QUERIES_PER_SEED = 250
VIEWS_PER_SEED = 3
BUILD_WAIT_MAX_S = 60


def outcome(connection, sql):
    """The types of its columns and its rows, or its error."""
    try:
        cursor = connection.execute(sql)
        return [column.type_code for column in cursor.description], Counter(map(repr, cursor.fetchall()))
    except psycopg.Error as error:
        return error.sqlstate, str(error)


def wait_until_built(connection, table):
    deadline = time.monotonic() + BUILD_WAIT_MAX_S
    unbuilt = f"SELECT name, built, error FROM system.views WHERE table_name = '{table}' AND built < 1"
    while rows := connection.execute(unbuilt).fetchall():
        assert time.monotonic() < deadline, rows
        time.sleep(0.3)


def create_views(connection, dashboards, counts):
    """By name."""
    views = {}
    connection.execute(f"SET TIME ZONE '{dashboards.zone}'")
    while len(views) < VIEWS_PER_SEED:
        name, view = f"{dashboards.names['sales']}_view{len(views)}", dashboards.aggregate()
        try:
            connection.execute(f"CREATE MATERIALIZED VIEW {name} AS {dashboards.sql(view)}")
            views[name] = view
        except psycopg.errors.FeatureNotSupported:
            counts["views refused"] += 1
    return views


def run_seed(url, seed, queries=QUERIES_PER_SEED):
    """Returns how many queries had each outcome, and a report of each failure."""
    dashboards, counts, reports = Dashboards(seed, f"s{seed}p{os.getpid()}"), Counter(), []
    rng = dashboards.rng
    with psycopg.connect(url, autocommit=True) as on, psycopg.connect(url, autocommit=True) as off:
        off.execute("SET berth.view_rewrite = off; SET berth.query_cache = off")
        try:
            for statement in dashboards.tables():
                on.execute(statement)
            views = create_views(on, dashboards, counts)
            for number in range(queries):
                if number in (queries // 10, queries // 2):
                    wait_until_built(on, dashboards.names["sales"])
                elif rng.random() < 0.04:
                    on.execute(dashboards.change())
                    counts["changes"] += 1
                name, view = rng.choice(list(views.items()))
                by_name = rng.random() < 0.05
                query = view if by_name else dashboards.near(view)
                settings = {"TimeZone": query.zone} | (overrides.draw(rng) if rng.random() < 0.3 else {})
                on.execute("RESET ALL;" + "".join(f"SET {key} = '{value}';" for key, value in settings.items()))
                off.execute(f"SET TIME ZONE '{query.zone}'")
                sql = f"SELECT * FROM {name}" if by_name else dashboards.sql(query)
                got, expected = outcome(on, sql), outcome(off, dashboards.sql(query))
                plan = str(outcome(on, f"EXPLAIN {sql}"))
                counts["queries"] += 1
                counts["rewritten"] += ": used" in plan
                counts["rewritten, with ragged ends"] += "with the ragged ends" in plan
                if isinstance(expected[0], str):
                    counts[f"failed without views: {expected[1][:60]}"] += 1
                counts["with rows"] += isinstance(expected[1], Counter) and len(expected[1]) > 0
                if got != expected and not (isinstance(got[0], str) and got[0] == expected[0]):
                    if isinstance(got[1], Counter) and isinstance(expected[1], Counter):
                        got, expected = (got[0], got[1] - expected[1]), (expected[0], expected[1] - got[1])
                    reports.append(
                        f"-- seed {seed}, query {number}, {settings}\n-- view: {dashboards.sql(view)}\n{sql};\n"
                        f"-- on:  {str(got)[:400]}\n-- off: {str(expected)[:400]}"
                    )
        finally:
            off.execute(dashboards.drop())
    return counts, reports


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cluster", type=Path, help="the folder that `berth up` was given")
    parser.add_argument("seeds", help="one seed, or FIRST-LAST")
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    nodes = json.loads((arguments.cluster / "cluster.json").read_text())["nodes"]
    url = next(node["url"] for node in nodes if node["role"] == "coordinator")
    first, _, last = arguments.seeds.partition("-")
    totals = Counter(failures=0)
    with ProcessPoolExecutor(arguments.jobs) as pool:
        for counts, reports in pool.map(partial(run_seed, url), range(int(first), int(last or first) + 1)):
            totals.update(counts, failures=len(reports))
            print(*reports, sep="\n", end="\n" if reports else "", flush=True)
    for name, count in totals.most_common():
        print(f"{count:>7} {name}")
    return 1 if totals["failures"] else 0


if __name__ == "__main__":
    sys.exit(main())
