"""A sort's ranges stay the same when its floats are added up again in another order."""

import pytest


@pytest.mark.parametrize(("term", "beside"), [("n::FLOAT8", ""), ("n::FLOAT8 + copy", ", generate_series(1, 2) copy")])
def test_no_bound_of_a_range_is_a_sum_of_floats_itself(db, term, beside):
    db.execute("CREATE TEMP TABLE trips WITH (buckets = 8) AS SELECT n FROM generate_series(0, 239999) n")
    db.execute("SET berth.always_split = on")
    plan = db.execute(f"EXPLAIN SELECT n % 60000, sum(sqrt({term})) FROM trips{beside} GROUP BY 1 ORDER BY 2")
    assert "0.99999999999" in "\n".join(line for (line,) in plan)
