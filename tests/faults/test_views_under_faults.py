"""The harness, with materialized views that are built, read, lost and built again while nodes fail."""

import pytest

import check
import run


@pytest.mark.root
def test_every_promise_holds_through_views(tmp_path):
    size = {"workers": 6, "buckets": 24, "clients": 8, "writers": 3}
    run.record(tmp_path / "run", run.Options(seed=5, pattern="worker,storm", faults=14, abandon="", views=1, **size))
    record = check.Record.read(tmp_path / "run")
    print(*check.summary(record), record.events["views"], sep="\n")
    assert not {promise: lines[:3] for promise, lines in check.breaches(record).items()}
    (use,) = record.events["views"]
    assert all(use["rows"].values()) and len(use["rewritten"]) >= 4 and use["rollups_read"] > 0, use
