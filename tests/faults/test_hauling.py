"""The check of large writes must object to records that were made wrong by hand."""

import pytest

import hauling

CONFIRMED = [{"sent": "", "at": 1}, {"outcome": "confirmed"}]


def refused(code, at):
    return [{"sent": "", "at": at}, {"outcome": code, "message": ""}]


@pytest.mark.parametrize(
    ("events", "broken"),
    [
        ([*CONFIRMED, *refused("0A000", at=2), {"unread": "58000"}], []),
        (refused("58000", at=1), ["harness"]),
        ([*CONFIRMED, *refused("0A000", at=9)], ["clear error"]),
        ([*CONFIRMED, {"unread": "XX000", "message": ""}], ["clear error"]),
        ([*CONFIRMED, {"rows": [[0, hauling.ROWS, hauling.ROWS]]}], ["fresh answer"]),
    ],
    ids=["sound", "every write refused", "unsupported after the upgrade", "a read's internal error", "stale"],
)
def test_the_check_objects(events, broken):
    assert [promise for promise, *_ in hauling.breaches(events, upgraded_at=5)] == broken
