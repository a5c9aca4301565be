"""Random queries over random layouts, on a cluster and on the reference.

Each seed makes a set of tables and 100 queries. To run 10,000 on a cluster that is up, or to repeat one:

    python3 tests/sql/differential.py CLUSTER_DIR 0-99
    python3 tests/sql/differential.py CLUSTER_DIR 17 --query 42

With --large, the tables have up to 200,000 rows, and some queries have little memory.
With --heavy, the queries have the shapes that go by ranges or have variants when they are large, and are made to.
"""

import argparse
import contextlib
import ctypes
import dataclasses
import json
import os
import random
import re
import sys
import threading
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from types import ModuleType
from typing import NamedTuple

import duckdb
import psycopg

import large_tables
import overrides
import parameters
import random_heavy
import random_queries
import random_tables
import reference
from tape import Tape

QUERIES_PER_SEED = 100
MOST_SHRINKING_STEPS = 600
MOST_ROW_STEPS = 80
# A join of large tables on a key with few values would take hours.
MOST_REFERENCE_SECONDS = 2
NOT_FAILURES = ("equal", "0A000", "no reference", "22003 as allowed", "53200 as allowed", "57014 as allowed")


class Outcome(NamedTuple):
    # "wrong", a SQLSTATE, or one of NOT_FAILURES.
    kind: str
    detail: str = ""

    @property
    def is_failure(self):
        return self.kind not in NOT_FAILURES

    @property
    def signature(self):
        """What must stay the same while a failure is shrunk."""
        return self.kind if self.kind == "wrong" else f"{self.kind} {re.sub(r'[^a-zA-Z ]', '', self.detail)[:36]}"


def with_reals_rounded(columns, rows):
    """A sum of reals is a real, as in PostgreSQL, but DuckDB's is a double. A real's text is read as a double too."""
    reals = {at for at, column in enumerate(columns) if column.type_code == psycopg.postgres.types["float4"].oid}

    def rounded(at, cell):
        return ctypes.c_float(cell).value if at in reals and isinstance(cell, float) else cell

    return [tuple(rounded(*each) for each in enumerate(row)) for row in rows] if reals else rows


class Pair:
    """The same tables on a cluster and in the reference."""

    def __init__(self, url, is_large=False):
        self.is_large = is_large
        self.berth = psycopg.connect(url, autocommit=True)
        self.berth.execute(f"SET statement_timeout = '{20 if is_large else 60}s'")
        self.duckdb = reference.connect()
        # It may divide before it looks at the condition that guards the division.
        self.duckdb.execute("SET error_on_division_by_zero = false")

    @contextlib.contextmanager
    def holding(self, tables):
        try:
            for table in tables:
                self.replace(table)
            yield
        finally:
            for table in tables:
                self.berth.execute(f"DROP TABLE IF EXISTS {table.name}")

    def replace(self, table):
        for engine in (self.berth, self.duckdb):
            engine.execute(f"DROP TABLE IF EXISTS {table.name}")
            for statement in (table.create(with_layout=engine is self.berth), *table.inserts()):
                engine.execute(statement)

    def compare(self, query, settings):
        try:
            expected = self.expected(query)
        except (duckdb.DataError, duckdb.InterruptException, duckdb.InternalError) as error:
            return Outcome("no reference", type(error).__name__)
        memory = settings.get("berth.query_memory", "auto")
        self.berth.execute(f"{overrides.statements(settings)}; SET berth.query_memory = '{memory}'")
        try:
            cursor = self.answer(query)
            rows = cursor.fetchall()
        except psycopg.Error as error:
            if error.sqlstate is None:
                raise
            # A comparison with ALL or ANY, or a join on a range, looks at every pair of rows.
            if error.sqlstate == "57014" and self.is_large:
                return Outcome("57014 as allowed")
            # SQL does not say whether a row that is later left out is cast first.
            if error.sqlstate == "22003" and "to type Int32" in str(error) and "AS INTEGER" in query.sql:
                return Outcome("22003 as allowed")
            if error.sqlstate == "53200" and memory != "auto":
                return Outcome("53200 as allowed")
            return Outcome(error.sqlstate, str(error))
        rounded = partial(with_reals_rounded, cursor.description)
        difference = reference.difference(rounded(expected), rounded(rows), query.ordered)
        second = self.unoptimised(query) if difference else None
        if second is not None and not reference.difference(rounded(second), rounded(rows), query.ordered):
            return Outcome("equal", "once DuckDB's optimiser is off")
        return Outcome("wrong", difference) if difference else Outcome("equal", "" if rows else "but empty")

    def expected(self, query):
        timer = threading.Timer(MOST_REFERENCE_SECONDS, self.duckdb.interrupt)
        timer.start()
        try:
            return self.duckdb.execute(query.sql).fetchall()
        finally:
            timer.cancel()
            timer.join()

    def answer(self, query):
        if not query.prepared:
            return self.berth.execute(query.sql, prepare=False)
        statement, values, others = parameters.lifted(query.sql)
        cursor = psycopg.RawCursor(self.berth)
        # Nothing of the plan for these may be kept for the next.
        with contextlib.suppress(psycopg.Error):
            cursor.execute(statement, others, prepare=True)
        return cursor.execute(statement, values, prepare=True, binary=True)

    def unoptimised(self, query):
        """The reference has bugs too, and so far they have all been in its optimiser."""
        self.duckdb.execute("PRAGMA disable_optimizer")
        try:
            return self.expected(query)
        except duckdb.Error:
            return None
        finally:
            self.duckdb.execute("PRAGMA enable_optimizer")


@dataclasses.dataclass
class Failure:
    """A query that failed, made smaller for as long as it fails in the same way."""

    pair: Pair
    tables: list
    tape: Tape
    settings: dict
    outcome: Outcome
    generator: ModuleType

    def __post_init__(self):
        self.query = self.generator.query(self.tape, self.tables)

    def persists(self, query, settings):
        outcome = self.pair.compare(query, settings)
        if outcome.signature == self.outcome.signature:
            self.query, self.settings, self.outcome = query, settings, outcome
        return self.outcome is outcome

    def shrink_query(self, most_steps):
        tried = set()

        def is_better(tape):
            query = self.generator.query(tape, self.tables)
            if len(query.sql) >= len(self.query.sql) or query in tried or len(tried) >= most_steps:
                return False
            tried.add(query)
            return self.persists(query, self.settings)

        while simpler := next(filter(is_better, (tape.frozen() for tape in self.tape.simpler("statement"))), None):
            self.tape = simpler
        for name in list(self.settings):
            self.persists(self.query, {key: value for key, value in self.settings.items() if key != name})

    def shrink_rows(self, table):
        """Drops ever smaller runs of rows, and leaves the smallest table that still fails in place."""

        def without(start, end):
            numbers = iter(range(table.rows))
            commits = [[row for row in rows if not start <= next(numbers) < end] for rows in table.commits]
            return dataclasses.replace(table, commits=commits)

        start, length = 0, table.rows
        for _ in range(MOST_ROW_STEPS):
            if start >= table.rows:
                start, length = 0, min(length // 2, table.rows)
            if length == 0:
                break
            self.pair.replace(smaller := without(start, start + length))
            if self.persists(self.query, self.settings):
                table = smaller
            else:
                start += length
        self.pair.replace(table)
        return table

    def script(self, shrink_rows):
        used = [table for table in self.tables if re.search(rf"\b{table.name}\b", self.query.sql)]
        statements = []
        if shrink_rows:
            for table in [self.shrink_rows(table) for table in used]:
                statements += [table.create(with_layout=True), *table.inserts()]
            for table in used:
                self.pair.replace(table)
        statements += [f"SET {name} = '{value}'" for name, value in self.settings.items()]
        sql = self.query.sql + " -- with parameters" * self.query.prepared
        return "".join(f"{statement};\n" for statement in (*statements, sql))


def run_seed(url, seed, only=None, shrink_rows=True, large=False, heavy=False):
    """Returns how many queries had each outcome, and a report of each failure."""
    tables = (large_tables if large else random_tables).tables(random.Random(seed), f"s{seed}p{os.getpid()}")
    pair, counts, reports = Pair(url, large), Counter(), []
    generator, draw = (random_heavy, random_heavy.settings) if heavy else (random_queries, overrides.draw)
    with pair.berth, pair.holding(tables):
        for number in range(QUERIES_PER_SEED) if only is None else [only]:
            rng = random.Random(f"{seed}/{number}")
            tape = Tape(rng)
            query, settings = generator.query(tape, tables), draw(rng)
            if large and rng.random() < 0.3:
                settings["berth.query_memory"] = rng.choice(["8MB", "32MB"])
            outcome = pair.compare(query, settings)
            counts[outcome.signature.strip()] += 1
            if heavy and outcome.kind == "equal":
                plan = str(pair.berth.execute(f"EXPLAIN ANALYZE {query.sql}").fetchall())
                counts.update(f"ran with {name}" for name, mark in random_heavy.MARKS.items() if mark in plan)
            if outcome.is_failure or (only is not None and outcome.kind != "equal"):
                failure = Failure(pair, tables, tape.frozen(), settings, outcome, generator)
                failure.shrink_query(MOST_SHRINKING_STEPS // (10 if large else 1))
                script = failure.script(shrink_rows and not large).replace(f"s{seed}p{os.getpid()}", "")
                reports.append(f"-- seed {seed}, query {number}: {' '.join(failure.outcome)}\n{script}")
    return counts, reports


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cluster", type=Path, help="the folder that `berth up` was given")
    parser.add_argument("seeds", help="one seed, or FIRST-LAST")
    parser.add_argument("--query", type=int, help="only this query of each seed")
    parser.add_argument("--large", action="store_true")
    parser.add_argument("--heavy", action="store_true")
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    nodes = json.loads((arguments.cluster / "cluster.json").read_text())["nodes"]
    url = next(node["url"] for node in nodes if node["role"] == "coordinator")
    first, _, last = arguments.seeds.partition("-")
    run = partial(
        run_seed,
        url,
        only=arguments.query,
        shrink_rows=arguments.query is not None,
        large=arguments.large,
        heavy=arguments.heavy,
    )
    totals, failures = Counter(), 0
    with ProcessPoolExecutor(arguments.jobs) as pool:
        for counts, reports in pool.map(run, range(int(first), int(last or first) + 1)):
            totals, failures = totals + counts, failures + len(reports)
            print(*reports, sep="\n", end="\n" if reports else "", flush=True)
    for outcome, count in totals.most_common():
        print(f"{count:>7} {outcome}")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
