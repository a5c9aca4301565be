"""Sessions in many time zones send the same prepared statement. Python's `zoneinfo` gives the right answers."""

import functools
import time
from collections import defaultdict
from datetime import UTC, datetime, timedelta
from zoneinfo import ZoneInfo

import psycopg

ZONES = ["UTC", "Europe/Oslo", "America/Los_Angeles", "Asia/Kathmandu", "Australia/Lord_Howe", "Pacific/Kiritimati"]
CLOCK_CHANGES = [(3, 8), (3, 29), (4, 4), (10, 3), (10, 25), (11, 1)]
FLIGHTS = [
    datetime(2026, *day, tzinfo=UTC) + timedelta(minutes=37 * n) for day in CLOCK_CHANGES for n in range(-40, 80)
]
FIRST_DAY, END = "2026-03-08", datetime(2026, 11, 1, 12)
BY_DAY = f"""SELECT CAST(CAST(at AS DATE) AS TEXT), count(*), CAST(sum(extract(hour FROM at)) AS BIGINT),
    CAST(min(extract(epoch FROM date_trunc('day', at))) AS BIGINT), max(to_char(at, 'HH24:MI'))
    FROM flights WHERE CAST(at AS DATE) >= '{FIRST_DAY}' AND at < TIMESTAMP '{END}' GROUP BY 1 ORDER BY 1"""


def create(db, add):
    """The rows are written without an offset, half by each way of adding rows, in a zone that is not UTC."""
    rows = [(n, f"{at.astimezone(ZoneInfo('Asia/Kolkata')):%F %T}") for n, at in enumerate(FLIGHTS)]
    db.execute("CREATE TABLE flights (n BIGINT, at TIMESTAMPTZ) WITH (buckets = 24, sort_by = 'at')")
    db.execute("SET TIME ZONE 'Asia/Kolkata'")
    add(db, "flights", rows[::2], by_copy=True)
    add(db, "flights", rows[1::2], by_copy=False)


@functools.cache
def by_day(zone):
    days = defaultdict(list)
    for at in (at.astimezone(ZoneInfo(zone)) for at in FLIGHTS):
        if f"{at:%F}" >= FIRST_DAY and at.replace(tzinfo=None) < END:
            days[f"{at:%F}"].append(at)
    return [
        [
            day,
            len(times),
            sum(at.hour for at in times),
            int(times[0].replace(hour=0, minute=0, fold=0).timestamp()),
            max(f"{at:%H:%M}" for at in times),
        ]
        for day, times in sorted(days.items())
    ]


def ask(record, db, draw):
    time.sleep(draw.uniform(0, 0.2))
    zone, other = draw.sample(ZONES, 2)
    event = record.begin("zoned", zone=zone, host=db.info.host)
    try:
        db.execute(f"SET TIME ZONE '{zone}'")
        if draw.random() < 0.3:
            db.execute(f"BEGIN; SET LOCAL TIME ZONE '{other}'; COMMIT")
        record.end(event, rows=db.execute(BY_DAY, prepare=draw.random() < 0.5).fetchall())
    except psycopg.Error as error:
        record.failed(event, error)
    return not db.closed
