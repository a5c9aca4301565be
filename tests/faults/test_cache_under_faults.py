"""The harness, with partial aggregates cached even for its small tables, while those are being written."""

import pytest

import check
import run


@pytest.mark.root
def test_every_promise_holds_with_hits(tmp_path, monkeypatch):
    monkeypatch.setenv("PGOPTIONS", "-c berth.always_cache=on")
    monkeypatch.setenv("BERTH_RESULT_CACHE", "64MiB")
    size = {"workers": 6, "buckets": 24, "clients": 8, "writers": 3}
    run.record(tmp_path / "run", run.Options(seed=4, pattern="worker,storm", faults=14, abandon="", **size))
    record = check.Record.read(tmp_path / "run")
    print(*check.summary(record), sep="\n")
    assert not {promise: lines[:3] for promise, lines in check.breaches(record).items()}
    assert record.events["cache"][0]["hits"] > 0
