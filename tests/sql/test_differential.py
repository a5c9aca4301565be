"""A slice of the differential test. differential.py runs any number of seeds."""

from collections import Counter

import pytest

import differential
import random_heavy
from random_queries import Query


@pytest.mark.parametrize("seed", range(12))
def test_random_queries_equal_the_reference(cluster, seed):
    counts, reports = differential.run_seed(cluster.url, seed)
    assert not reports, "\n".join(reports)
    # A refusal is no wrong answer, but refusing much would make this test empty.
    assert counts["equal"] + counts["equal but empty"] >= 0.95 * differential.QUERIES_PER_SEED, counts
    # Two empty answers agree whatever the plan does.
    assert counts["equal"] >= 0.5 * differential.QUERIES_PER_SEED, counts


def test_random_heavy_queries_equal_the_reference_by_every_plan(cluster):
    totals = Counter()
    for seed in range(3):
        counts, reports = differential.run_seed(cluster.url, seed, heavy=True)
        assert not reports, "\n".join(reports)
        totals += counts
    assert all(totals[f"ran with {name}"] > 0 for name in random_heavy.MARKS), totals


def test_a_sum_of_reals_is_compared_as_a_real_and_no_other_is(cluster):
    pair = differential.Pair(cluster.url)
    with pair.berth:
        for engine, last in (pair.berth, 0.25), (pair.duckdb, 0.5):
            engine.execute("CREATE TEMPORARY TABLE terms (same REAL, other REAL, wide DOUBLE PRECISION)")
            engine.execute(f"INSERT INTO terms VALUES (134217728, 134217728, 134217728), (0.5, {64 * last}, {last})")
        for prepared in False, True:
            sums = [Query(f"SELECT sum({name}) FROM terms", False, prepared) for name in ("same", "other", "wide")]
            assert [pair.compare(query, {}).kind for query in sums] == ["equal", "wrong", "wrong"]
