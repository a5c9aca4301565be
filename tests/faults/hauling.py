"""A table that the workers rewrite whole, again and again, by one large statement after another.

Each adds one to every row's `turn`, and most move the rows to random buckets. So every read must show each row once, all
of one turn, which counts the statements that were confirmed and none that was refused.
"""

import contextlib
import itertools
import math
import threading

import psycopg

from clients import STATEMENT_TIMEOUT_S

ROWS = 20_000
PAUSE_S = 1
READ_ERRORS = {"lost", "53000", "57P01", "58000"}
WRITE_ERRORS = {"40001", "53000", "53100", "57014", "57P01", "58000"}

CREATE = f"""CREATE TABLE hauls WITH (buckets = 18, partition_by = 'day') AS
             SELECT n AS lot, n AS id, 0 AS turn, DATE '2026-03-01' + n % 40 AS day, md5(n::text) AS note
             FROM generate_series(1, {ROWS}) AS s(n)"""
COUNT = "SELECT turn, count(*), count(DISTINCT id) FILTER (WHERE note = md5(id::text)) FROM hauls GROUP BY turn"
MOVED = "SELECT (random() * 1e9)::int AS lot, id, turn + 1 AS turn, day, note FROM hauls"
STATEMENTS = [
    "UPDATE hauls SET turn = turn + 1",
    "UPDATE hauls SET turn = turn + 1, lot = random() * 1e9",
    "MERGE INTO hauls h USING hauls o ON h.id = o.id WHEN MATCHED THEN UPDATE SET turn = o.turn + 1",
    f"INSERT OVERWRITE hauls PARTITION ('2026-03-01', '2026-04-01') {MOVED} LIMIT {ROWS}",
    f"CREATE TABLE moved AS {MOVED}; DELETE FROM hauls; INSERT INTO hauls SELECT * FROM moved; DROP TABLE moved",
    "ALTER TABLE hauls SET (buckets = 7); UPDATE hauls SET turn = turn + 1; ALTER TABLE hauls SET (buckets = 18)",
    f"INSERT INTO hauls {MOVED}; DELETE FROM hauls WHERE turn < (SELECT max(turn) FROM hauls)",
]


def _look(connection, recorder):
    recorder.write("hauling", rows=connection.execute(COUNT).fetchall())


def _run(coordinators, recorder, stop):
    """One request at a time."""
    for node, statement in zip(itertools.cycle(coordinators), itertools.cycle(STATEMENTS)):
        if stop.wait(PAUSE_S):
            return
        try:
            with node.connect() as connection:
                connection.execute(f"SET berth.writes = workers; SET statement_timeout = '{STATEMENT_TIMEOUT_S}s'")
                _look(connection, recorder)
                _write(connection, recorder, statement)
        except psycopg.Error as error:
            recorder.write("hauling", unread=error.sqlstate or "lost", message=str(error)[:400])


def _write(connection, recorder, statement):
    recorder.write("hauling", sent=statement)
    try:
        connection.execute(f"BEGIN; {statement}; COMMIT")
        recorder.write("hauling", outcome="confirmed")
    except psycopg.Error as error:
        recorder.write("hauling", outcome=error.sqlstate or "lost", message=str(error)[:400])


@contextlib.contextmanager
def running(cluster, recorder):
    cluster.sql(CREATE)
    stop = threading.Event()
    thread = threading.Thread(target=_run, args=(cluster.coordinators, recorder, stop), daemon=True)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join(5 * STATEMENT_TIMEOUT_S)


def take_census(cluster, recorder):
    with cluster.connect() as connection:
        _look(connection, recorder)


def breaches(events, upgraded_at=-math.inf):
    """`events` are in order, and none overlaps another. 0A000 is for a cluster whose upgrade is not finished."""
    if events and not any(event.get("outcome") == "confirmed" for event in events):
        yield "harness", "the record has no confirmed write to hauls", None
    least = most = 0
    for event in events:
        match event:
            case {"sent": _}:
                most += 1
                refusals = WRITE_ERRORS | ({"0A000"} if event["at"] < upgraded_at else set())
            case {"outcome": "confirmed"}:
                least += 1
            case {"outcome": "lost" | "40003"}:
                pass
            case {"outcome": refusal}:
                most -= 1
                if refusal not in refusals:
                    yield "clear error", f"a write to hauls got {refusal}: {event['message']}", None
            # 0.1.0 has no such setting.
            case {"unread": "22P02", "message": text} if "berth.writes" in text and event["at"] < upgraded_at:
                pass
            case {"unread": error} if error not in READ_ERRORS:
                yield "clear error", f"a read of hauls got {error}: {event['message']}", None
            case {"rows": [[turn, rows, sound]]} if rows == sound == ROWS:
                if not least <= turn <= most:
                    yield "fresh answer", f"hauls is at turn {turn}, and should be from {least} to {most}", None
                least = max(least, turn)
            case {"rows": rows}:
                yield "exact answer", f"the turns, rows and sound rows of hauls are {rows[:5]}", None
