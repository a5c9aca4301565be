"""A query that is exported as a plan, and submitted again, still gives the same answer."""

import random
from collections import Counter

import psycopg
import pytest
from psycopg import sql

import differential
import overrides
import random_queries
import random_tables
import reference
from tape import Tape


@pytest.mark.parametrize("seed", range(8))
def test_random_queries_survive_export(cluster, seed):
    tables = random_tables.tables(random.Random(seed), f"export{seed}")
    pair, counts = differential.Pair(cluster.url), Counter()
    with pair.berth, pair.holding(tables):
        for number in range(differential.QUERIES_PER_SEED):
            rng = random.Random(f"{seed}/{number}")
            query = random_queries.query(Tape(rng), tables)
            if pair.compare(query, overrides.draw(rng)).kind != "equal":
                continue
            try:
                (plan,) = pair.berth.execute(f"EXPLAIN (FORMAT plan) {query.sql}").fetchone()
            except psycopg.errors.FeatureNotSupported as refusal:
                counts[str(refusal)] += 1
                continue
            counts["exported"] += 1
            rows = pair.berth.execute(sql.SQL("SUBMIT {}").format(plan)).fetchall()
            difference = reference.difference(pair.duckdb.execute(query.sql).fetchall(), rows, query.ordered)
            if difference:
                difference = reference.difference(pair.unoptimised(query), rows, query.ordered)
            assert not difference, f"{query.sql}\n{plan}"

    assert counts["exported"] >= 0.8 * counts.total(), counts
