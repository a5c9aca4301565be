"""The checker must object to records that were made wrong by hand. scripts/faults plant does it for real."""

import pytest

import books
import check


def answer(*batches):
    """To `all_tables`, worked out without the checker's DuckDB."""
    groups = {}
    for stream, seq in batches:
        for part, rows in enumerate(books.batch(stream, seq).values()):
            last, count, tokens = groups.get((part, stream), (0, 0, 0))
            groups[part, stream] = (max(last, seq), count + len(rows), tokens + sum(row[-1] for row in rows))
    return [[*key, *totals] for key, totals in groups.items()]


def broken(*requests):
    """Each request is (sent, ended, fields)."""
    events = {"began": [{"at": 0}], "sent": [], "ended": []}
    for id, (sent, ended, fields) in enumerate(requests):
        events["sent"].append({"id": id, "at": sent, "connected": 0, "coordinator": "c0", "style": "plain"} | fields)
        events["ended"] += [{"id": id, "at": ended}] if ended else []
    dashboards = {"total": {"variants": [{"rows": [["a", 1], ["b", 0.5]]}]}}
    return set(check.breaches(check.Record(events, dashboards))) - {"harness", "availability"}


def commit(sent, ended, stream, seq, error=None):
    failure = {"error": error, "message": ""} if error else {}
    return sent, ended, {"kind": "commit", "stream": stream, "seq": seq, "last": "COMMIT"} | failure


def read(sent, ended, rows, **fields):
    return sent, ended, {"kind": "books", "name": "all_tables", "rows": rows} | fields


def dashboard(ended=2, **outcome):
    return 1, ended, {"kind": "freight", "name": "total", "variant": 0, "message": ""} | outcome


A1, A2, B1 = (0, 1), (0, 2), (1, 1)
CASES = {
    "either side of a commit in flight": (None, [commit(1, 9, *A1), read(2, 3, answer()), read(4, 5, answer(A1))]),
    "an unknown commit that lands late": (
        None,
        [commit(1, 2, *A1, "40003"), commit(3, 4, *B1), read(5, 6, answer(B1)), read(7, 8, answer(A1, B1))],
    ),
    "a float's last digits": (None, [dashboard(rows=[["a", 1], ["b", 0.5 + 1e-13]])]),
    "a dashboard's cell": ("exact answer", [dashboard(rows=[["a", 2], ["b", 0.5]])]),
    "a dashboard's row": ("exact answer", [dashboard(rows=[["a", 1]])]),
    "one table behind": ("exact answer", [commit(1, 9, *A1), read(2, 3, answer(A1)[1:])]),
    "a batch twice": ("exact answer", [commit(1, 2, *A1), read(3, 4, answer(A1, A1))]),
    "a gap": ("exact answer", [commit(1, 2, *A1), commit(3, 4, *A2), read(5, 6, answer(A2))]),
    "stale": ("fresh answer", [commit(1, 2, *A1), read(3, 4, answer())]),
    "back in time": ("fresh answer", [commit(1, 9, *A1), read(2, 3, answer(A1)), read(4, 5, answer())]),
    "lost": ("no confirmed commit lost", [commit(1, 2, *A1), read(3, 4, answer(), census=True)]),
    "refused": ("failed commits leave nothing", [commit(1, 2, *A1, "58000"), read(3, 4, answer(A1))]),
    "forked": (
        "one order of commits",
        [commit(1, 9, *A1), commit(1, 9, *B1), read(2, 8, answer(A1)), read(2, 8, answer(B1))],
    ),
    "overtaken": ("one order of commits", [commit(2, 3, *A1), commit(4, 5, *B1), read(1, 6, answer(B1))]),
    "internal error": ("clear error", [dashboard(error="XX000")]),
    "a healthy coordinator hangs up": ("clear error", [dashboard(error="lost")]),
    "no reply": ("no hang", [dashboard(ended=None)]),
}


@pytest.mark.parametrize("case", CASES)
def test_the_checker_names_the_broken_promise(case):
    promise, requests = CASES[case]
    assert broken(*requests) == {promise} - {None}


@pytest.mark.parametrize(
    "role, kind, deaths, crashes",
    [
        ("catalog", "full_disk", [4], 0),
        ("catalog", "full_disk", [4, 9], 1),
        ("catalog", "flip_bytes", [6, 9], 1),
        ("catalog", "full_disk", [70], 1),
        ("catalog", "pause", [6], 1),
        ("worker", "full_disk", [4], 1),
    ],
)
def test_a_bad_disk_excuses_one_stop_of_etcd(role, kind, deaths, crashes):
    events = {
        "fault": [{"node": "n", "kind": kind, "began": 1, "at": 5}],
        "died": [{"node": "n", "role": role, "at": at, "log": ""} for at in deaths],
    }
    assert len(list(check.nodes_live(check.Record(events, {})))) == crashes
