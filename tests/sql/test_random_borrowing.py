"""A slice of random_borrowing.py, which runs any number of seeds."""

import random_summaries
from random_borrowing import BorrowingHunt


def test_borrowed_columns_change_no_answer(start_cluster):
    counts, reports = random_summaries.run_seeds(start_cluster(workers=3), [0, 1, 2, 4], kind=BorrowingHunt)
    assert not reports, "\n".join(reports[:5])
    assert counts["borrowed"] >= 0.4 * counts["queries"] and counts["with_rows"] >= 0.6 * counts["queries"], counts
    # Columns were kept and used again, and some rows were left to the joins.
    assert counts["read"] > 1.2 * counts["made"] > 0 and counts["joined"] and counts["borrowed_by_reader"], counts
