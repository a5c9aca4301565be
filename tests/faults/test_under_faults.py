"""A slice of the long run: every kind of fault, under load, held against every promise."""

import pytest

import check
import run
from schedule import KINDS

SMALL = {"workers": 9, "buckets": 48, "clients": 8, "writers": 3, "abandon": ""}


@pytest.mark.root
@pytest.mark.parametrize(
    "options",
    [
        run.Options(seed=1, pattern="worker", faults=len(KINDS["worker"]), **SMALL),
        run.Options(seed=2, pattern="coordinator,catalog", faults=2 * len(KINDS["catalog"]), **SMALL),
        run.Options(seed=3, pattern="storm", faults=36, **SMALL),
        run.Options(seed=4, pattern="catalogs,worker", faults=4 * len(KINDS["catalogs"]), **SMALL),
        run.Options(seed=5, pattern="worker,coordinator,catalog,storm", faults=18, layouts=1, **SMALL),
    ],
    ids=lambda options: options.pattern,
)
def test_every_promise_holds(tmp_path, options):
    run.record(tmp_path / "run", options)
    record = check.Record.read(tmp_path / "run")
    print(*check.summary(record), sep="\n")
    assert not {promise: lines[:3] for promise, lines in check.breaches(record).items()}
