"""A slice of the differential test. differential.py runs any number of seeds."""

import pytest

import differential


@pytest.mark.parametrize("seed", range(12))
def test_random_queries_equal_the_reference(cluster, seed):
    counts, reports = differential.run_seed(cluster.url, seed)
    assert not reports, "\n".join(reports)
    # A refusal is no wrong answer, but refusing much would make this test empty.
    assert counts["equal"] + counts["equal but empty"] >= 0.95 * differential.QUERIES_PER_SEED, counts
    # Two empty answers agree whatever the plan does.
    assert counts["equal"] >= 0.5 * differential.QUERIES_PER_SEED, counts
