"""A slice of the differential test. differential.py runs any number of seeds."""

from collections import Counter

import pytest

import differential
import random_heavy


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
