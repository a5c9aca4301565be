"""The optimiser leaves out the rules that can find nothing to do. That must change no plan."""

import itertools
import os
import random

import psycopg
import pytest

import differential
import random_queries
import random_tables
from random_dashboards import Dashboards
from random_nests import VALUES, Nests
from tape import Tape

SEEDS = range(int(os.environ.get("BERTH_SEEDS", "2")))
# So that no plan is a kept one.
SPACES = itertools.count(1)


def operators(db, sql, skips):
    """Or the SQLSTATE."""
    db.execute(f"SET berth.plan_shapes = off; SET berth.skip_idle_rules = {skips}")
    try:
        lines = db.execute("EXPLAIN " + sql.replace(" ", " " * next(SPACES), 1)).fetchall()
    except psycopg.Error as error:
        return error.sqlstate
    return [line.partition("  (~")[0] for (line,) in lines if line.startswith(("Fragment", "    "))]


def compare(db, statements):
    planned = 0
    for sql in statements:
        # A plan also follows the statistics, which change when the rows are sealed.
        while True:
            before, skipping, after = (operators(db, sql, skips) for skips in ("off", "on", "off"))
            if before == after:
                break
        assert skipping == after, sql
        planned += isinstance(after, list) and len(after) > 2
    assert planned > len(statements) / 2


@pytest.mark.parametrize("seed", SEEDS)
def test_random_queries(cluster, seed):
    tables, pair = random_tables.tables(random.Random(seed), f"idle{seed}"), differential.Pair(cluster.url)
    with pair.berth, pair.holding(tables):
        tapes = (Tape(random.Random(f"{seed}/{number}")) for number in range(100))
        compare(pair.berth, [random_queries.query(tape, tables).sql for tape in tapes])


@pytest.mark.parametrize("seed", SEEDS)
def test_dashboards(db, seed):
    dashboards = Dashboards(10 * seed, f"idle{seed}")
    for statement in dashboards.tables():
        db.execute(statement)
    compare(db, [dashboards.sql(dashboards.near(dashboards.aggregate())) for _ in range(100)])


@pytest.mark.parametrize("seed", SEEDS)
def test_nested_queries(db, seed):
    nests = Nests([*VALUES][seed % len(VALUES)], seed)
    for sql in [f"CREATE SCHEMA idle{seed}", f"SET search_path = idle{seed}", *nests.setup()]:
        db.execute(sql)
    compare(db, [nests.statement() for _ in range(60)])
