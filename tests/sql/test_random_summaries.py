"""A slice of random_summaries.py, which runs any number of seeds."""

import pytest

import random_summaries


@pytest.mark.parametrize(("kind", "seeds"), [("plain", 6), ("nested", 4), ("bitmaps", 3), ("splits", 3)])
def test_summaries_change_no_answer(start_cluster, kind, seeds):
    counts, reports = random_summaries.run_seeds(
        start_cluster(workers=3), range(seeds), kind=random_summaries.KINDS[kind]
    )
    assert not reports, "\n".join(reports[:5])
    # Without these, the test would compare the table with itself, or nothing with nothing.
    assert counts["with_hits"] >= 0.1 * counts["queries"] and counts["with_rows"] >= 0.7 * counts["queries"], counts
