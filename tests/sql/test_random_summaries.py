"""A slice of random_summaries.py, which runs any number of seeds."""

import random_summaries


def test_summaries_change_no_answer(start_cluster):
    counts, reports = random_summaries.run_seeds(start_cluster(workers=3), range(6))
    assert not reports, "\n".join(reports[:5])
    # Without these, the test would compare the table with itself, or nothing with nothing.
    assert counts["with_hits"] >= 0.1 * counts["queries"] and counts["with_rows"] >= 0.7 * counts["queries"], counts


def test_summaries_above_a_group_for_each_id_change_no_answer(start_cluster):
    counts, reports = random_summaries.run_seeds(start_cluster(workers=3), range(4), kind=random_summaries.NestedHunt)
    assert not reports, "\n".join(reports[:5])
    assert counts["with_hits"] >= 0.1 * counts["queries"] and counts["with_rows"] >= 0.7 * counts["queries"], counts
