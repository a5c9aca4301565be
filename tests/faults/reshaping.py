"""Tables whose layouts change again and again, under writers of every kind.

A writer has one day of one table to itself, reads it after each write, and soon moves on to another day. It does so at
once if a write's outcome is unknown. So the record says exactly what each read must show, and the census finds each day
in one of at most two states. Values are few, so that a row often comes back just as it was.
"""

import contextlib
import datetime
import itertools
import random
import threading
from collections import Counter, defaultdict

import psycopg

from clients import STATEMENT_TIMEOUT_S

WRITES_PER_DAY = 25
REFUSALS = ("40001", "53000", "53100", "57014", "57P01", "58000")
UNKNOWN = ("lost", "40003")

_COLUMNS = "day DATE, id INT, v INT"
_OPTIONS = "bucket_by = 'id', buckets = 4, partition_by = 'day', partition_interval = 'day'"
TABLES = {
    "loose": f"({_COLUMNS}) WITH ({_OPTIONS}, colocate_with = 'reshaped')",
    "keyed": f"({_COLUMNS}, PRIMARY KEY (day, id)) WITH ({_OPTIONS}, colocate_with = 'reshaped')",
    "versioned": f"({_COLUMNS}, PRIMARY KEY (day, id)) WITH ({_OPTIONS}, version_by = 'v')",
}
WRITES = {
    "insert": "INSERT INTO {table} VALUES ('{day}', {id}, {v}) ON CONFLICT DO NOTHING",
    "update": "UPDATE {table} SET v = (v + 1) % 4 WHERE day = '{day}' AND id <= {id}",
    "delete": "DELETE FROM {table} WHERE day = '{day}' AND id = {id}",
    "merge": """MERGE INTO {table} t USING (VALUES ({id})) AS s(id) ON t.day = '{day}' AND t.id = s.id
                WHEN MATCHED THEN UPDATE SET v = {v} WHEN NOT MATCHED THEN INSERT VALUES ('{day}', {id}, {v})""",
    "drop": "ALTER TABLE {table} DROP PARTITION ('{day}')",
}
KINDS = ["drop", *["update", "delete", "merge"] * 2, *["insert", "copy", "copy a delete"] * 4]


def _send(connection, table, day, kind, id, v):
    if kind in WRITES:
        return connection.execute(WRITES[kind].format(table=table, day=day, id=id, v=v))
    how, operation = ("", "") if table == "loose" else (", OPERATION 'op'", ",U" if kind == "copy" else ",D")
    with connection.cursor().copy(f"COPY {table} FROM STDIN (FORMAT csv{how})") as stream:
        stream.write(f"{day},{id},{v}{operation}\n")


def _after(state, table, kind, id, v):
    """A day's state is its rows, and the ids and versions of the deletes that it remembers."""
    rows, markers = state
    same, others = [row for row in rows if row[0] == id], [row for row in rows if row[0] != id]
    is_late = table == "versioned" and any(v < live for _, live in same)
    if kind == "drop":
        rows = []
    elif kind == "update":
        rows = [[key, (old + (key <= id)) % 4] for key, old in rows]
    elif kind == "delete":
        rows = others
    elif kind == "merge":
        rows = others + [[id, v]] * max(len(same), 1)
    elif table == "loose":
        rows = [*rows, [id, v]]
    elif kind == "insert":
        rows = others + (same or [[id, v]])
    elif kind == "copy":
        is_late |= any(key == id and v < deleted for key, deleted in markers)
        rows = rows if is_late else [*others, [id, v]]
    else:
        rows, markers = rows if is_late else others, markers + [(id, v)] * (table == "versioned")
    return sorted(rows), markers


def _outcome(call, *arguments):
    try:
        call(*arguments)
        return {"outcome": "confirmed"}
    except psycopg.Error as error:
        return {"outcome": error.sqlstate or "lost", "message": str(error)[:400]}


def _connections(coordinators, stop):
    for node in itertools.cycle(coordinators):
        if stop.wait(0.05):
            return
        with contextlib.suppress(psycopg.Error):
            yield node.connect(options=f"-c statement_timeout={STATEMENT_TIMEOUT_S}s")


def _write(coordinators, recorder, stop, table, days, pause_s):
    for connection in _connections(coordinators, stop):
        day = str(datetime.date(2000, 1, 1) + datetime.timedelta(next(days)))
        draw = random.Random(day)
        with contextlib.suppress(psycopg.Error), connection:
            for _ in range(WRITES_PER_DAY):
                write = [draw.choice(KINDS), draw.randrange(4), draw.randrange(4)]
                outcome = _outcome(_send, connection, table, day, *write)
                recorder.write("reshaping", table=table, day=day, write=write, **outcome)
                if outcome["outcome"] in UNKNOWN or stop.wait(pause_s):
                    break
                rows = connection.execute(f"SELECT id, v FROM {table} WHERE day = '{day}'").fetchall()
                recorder.write("reshaping", table=table, day=day, rows=sorted(rows))


def _reshape(coordinators, recorder, stop):
    draw = random.Random(0)
    for connection in _connections(coordinators, stop):
        table, order = draw.choice(list(TABLES)), draw.choice(["id", "v", "day"])
        key = draw.choice({"loose": ["id", "v"], "keyed": ["id"], "versioned": ["id", "day", "day, id"]}[table])
        change = f"ALTER TABLE {table} SET (buckets = {draw.randint(1, 9)}, bucket_by = '{key}', sort_by = '{order}')"
        with connection:
            recorder.write("reshaping", change=change, **_outcome(connection.execute, change))


@contextlib.contextmanager
def running(cluster, recorder, pause_s=0.05):
    for table, definition in TABLES.items():
        cluster.sql(f"CREATE TABLE {table} {definition}")
    stop, days = threading.Event(), itertools.count()
    jobs = [(_reshape,), *((_write, table, days, pause_s) for table in [*TABLES] * 2)]
    threads = [
        threading.Thread(target=job, args=(cluster.coordinators, recorder, stop, *more), daemon=True)
        for job, *more in jobs
    ]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        stop.set()
        for thread in threads:
            thread.join(5 * STATEMENT_TIMEOUT_S)


def take_census(cluster, recorder):
    for table in TABLES:
        recorder.write("reshaping", table=table, census=sorted(cluster.sql(f"SELECT day::text, id, v FROM {table}")))


def outcomes(events, of):
    """Counts them for each "change" or each "write"."""
    return Counter(event["outcome"] for event in events if of in event)


def breaches(events):
    """`events` are in order."""
    possible = defaultdict(lambda: [([], [])])
    for event in events:
        if event.get("outcome", "confirmed") not in ("confirmed", *UNKNOWN, *REFUSALS):
            yield "clear error", f"beside changes of layout: {event}", None
        seen = {}
        match event:
            case {"table": table, "day": day, "write": write, "outcome": outcome}:
                [before] = possible[table, day]
                if outcome in ("confirmed", *UNKNOWN):
                    possible[table, day] = [_after(before, table, *write)] + [before] * (outcome in UNKNOWN)
            case {"table": table, "day": day, "rows": rows}:
                seen = {day: rows}
            case {"table": table, "census": rows}:
                seen = {day: [] for other, day in possible if other == table}
                for day, *row in rows:
                    seen.setdefault(day, []).append(row)
        for day, rows in seen.items():
            expected = [rows for rows, _ in possible[table, day]]
            if rows not in expected:
                yield "exact answer", f"{table} has {rows} for {day}, and should have one of {expected}", None
