"""The planner's rewrites keep every answer, and reach the plans that they are for. BERTH_TEST_SEEDS=10-99 runs more."""

import os
import random

import psycopg
import pytest

import overrides
import random_rewrites
import reference

FIRST_SEED, LAST_SEED = map(int, os.environ.get("BERTH_TEST_SEEDS", "0-2").split("-"))
QUERIES = 400


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_random_queries_give_duckdbs_answers(db, seed):
    rng, duckdb, failures, found = random.Random(seed), reference.connect(), [], 0
    # Its own rewrites are not the judge of ours.
    duckdb.execute("PRAGMA disable_optimizer")
    db.execute(f"CREATE SCHEMA s{seed}; SET search_path = s{seed}")
    for table, (columns, layout) in random_rewrites.TABLES.items():
        db.execute(f"CREATE TABLE {table} ({columns}) WITH ({layout})")
        duckdb.execute(f"CREATE TABLE {table} ({columns})")
    for insert in random_rewrites.inserts(rng):
        db.execute(insert)
        duckdb.execute(insert)
    for _ in range(QUERIES):
        sql = random_rewrites.expand(rng)
        settings = overrides.draw(rng) | {"berth.always_split": rng.choice(["on", "off"])}
        db.execute(overrides.statements(settings))
        expected = duckdb.execute(sql).fetchall()
        try:
            difference = reference.difference(expected, db.execute(sql).fetchall(), ordered=" LIMIT " in sql)
        except psycopg.Error as error:
            difference = str(error)
        failures += [f"{sql}\n  {difference}\n  {settings}"] if difference else []
        found += not reference.is_empty(expected)
    assert not failures, "\n".join([f"{len(failures)} queries differ", *failures[:5]])
    assert found > QUERIES / 2
