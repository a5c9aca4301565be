"""Transfers, counters, claims and a change feed, while buckets are sealed and purged and nodes fail."""

import pytest

import bank
import check
import run


@pytest.mark.root
def test_every_promise_holds_for_rows_that_change(tmp_path):
    small = {"workers": 9, "buckets": 12, "clients": 2, "writers": 1, "abandon": ""}
    run.record(tmp_path / "run", run.Options(seed=4, pattern="worker,storm", faults=21, tellers=6, **small))
    record = check.Record.read(tmp_path / "run")
    print(*check.summary(record), sep="\n")
    assert not {promise: lines[:3] for promise, lines in check.breaches(record).items()}


def change(name, at, **fields):
    return {"kind": "commit", "name": name, "at": at, "ended": at + 1, **fields}


CHANGES = [
    change("transfer", 0),
    change("increment", 0, counter=0),
    change("increment", 2, counter=0, error="40001"),
    change("increment", 2, counter=0, error="40003"),
    change("claim", 0, claimed=7, owner="a"),
    change("claim", 0, claimed=7, owner="b", error="23505"),
    *(change("feed", seq, stream=0, seq=seq) for seq in (1, 2, 3)),
]
LIVE = [[0, id, seq] for id, seq in bank.parcels(0, 3).items()]
RECEIPTS = [[0, None, seq] for seq in (1, 2, 3)]
DELETED = next(id for id, _ in bank.changes(0, 3) if id not in bank.parcels(0, 3))


@pytest.mark.parametrize(
    "name, rows, broken",
    [
        ("accounts", [[30_000, 30_000, 30_000_000]], None),
        ("accounts", [[30_000, 30_000, 29_999_990]], "exact answer"),
        ("counters", [[0, 1], [1, 0], [2, 0]], None),
        ("counters", [[0, 2], [1, 0], [2, 0]], None),
        ("counters", [[0, 0], [1, 0], [2, 0]], "no lost update"),
        ("counters", [[0, 3], [1, 0], [2, 0]], "no lost update"),
        ("tickets", [[7, "a"]], None),
        ("tickets", [[7, "b"]], "exact answer"),
        ("tickets", [[7, "a"], [7, "a"]], "no key twice"),
        ("parcels", LIVE + RECEIPTS, None),
        ("parcels", LIVE + RECEIPTS + LIVE[:1], "no key twice"),
        ("parcels", LIVE + RECEIPTS + [[0, DELETED, 1]], "no deleted row comes back"),
        ("parcels", LIVE + RECEIPTS + RECEIPTS[:1], "committed once"),
        ("parcels", [], "fresh answer"),
    ],
)
def test_the_checker_objects_to_a_doctored_read(name, rows, broken):
    read = {"name": name, "at": 10, "ended": 11, "rows": rows}
    assert [promise for promise, *_ in bank.breaches(CHANGES, [read])] == ([broken] if broken else [])
