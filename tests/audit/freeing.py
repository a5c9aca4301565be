"""Starts a query that would run for hours, ends it, and watches the workers let go of it."""

import contextlib
import socket
import threading
import time
import urllib.request
import uuid
from concurrent.futures import ThreadPoolExecutor

import psycopg

from clients import connect

TIMEOUT_S = 4
WATCH_S = 15
# Two tables only: a join of more holds a product in memory, and may end by itself in 53200.
ENDLESS = """SELECT count(*) AS mark FROM harvests g, harvests h
             WHERE md5(repeat(CAST(g.grams * h.hive + g.hive AS TEXT), 200)) < '00001'"""
LARGE = "SELECT repeat(md5(CAST(hive + grams AS TEXT)), 30) AS mark FROM harvests"
UNREAD_S = 60


def holds(worker, query):
    """None if the worker does not say."""
    try:
        with urllib.request.urlopen(f"{worker}/v1/instances", timeout=2) as reply:
            return query in reply.read().decode()
    except OSError:
        return None


def seconds_to_free(worker, query, since):
    """Until the first of the empty lists that go on for a second. A worker that does not say has not let go."""
    empty_since = None
    while time.time() < since + WATCH_S:
        empty_since = (empty_since or time.time()) if holds(worker, query) is False else None
        if empty_since and time.time() > empty_since + 1:
            break
        time.sleep(0.1)
    return (empty_since or time.time()) - since


def running(url, mark, workers):
    """The marked query's id, once a worker has it."""
    deadline = time.time() + 25
    with connect(url) as db:
        while time.time() < deadline:
            for query, sql in db.execute("SELECT id, sql FROM system.queries WHERE state = 'running'").fetchall():
                if mark in sql and any(holds(worker, query) for worker in workers):
                    return query
            time.sleep(0.1)


@contextlib.contextmanager
def left_running(record, url, workers, sql=ENDLESS, timeout_s=300):
    """Sends a query and reads nothing of the reply. Gives its id."""
    mark = f"q{uuid.uuid4().hex}"
    with contextlib.closing(connect(url)) as db:
        db.execute(f"SET statement_timeout = '{timeout_s}s'")
        db.pgconn.send_query(sql.replace("mark", mark).encode())
        query = running(url, mark, workers)
        if query is None:
            record.end(record.begin("probe never ran", how="left running"), errors=[])
        yield query


def stop_reading(host, workers):
    url = host.draw.choice(host.urls)
    with left_running(host.record, url, workers, LARGE) as query, connect(url) as db:
        with host.timed("letting go of an unread result", UNREAD_S + 10):
            deadline, state = time.time() + 2 * UNREAD_S, f"SELECT state FROM system.queries WHERE id = '{query}'"
            while query and time.time() < deadline:
                if db.execute(state).fetchall() != [("running",)] and all(holds(w, query) is False for w in workers):
                    break
                time.sleep(0.5)


def probe(record, url, workers, how, lose_coordinator=None):
    """`how` is cancel, CANCEL QUERY, disconnect or timeout, or else names what `lose_coordinator` does."""
    mark, db, errors = f"q{uuid.uuid4().hex}", connect(url), []

    def run():
        event = record.begin("endless", how=how)
        try:
            record.end(event, rows=db.execute(ENDLESS.replace("mark", mark)).fetchall())
        except psycopg.Error as error:
            record.failed(event, error)
            errors.append(error.sqlstate)

    db.execute(f"SET statement_timeout = '{TIMEOUT_S if how == 'timeout' else 120}s'")
    client, sent = threading.Thread(target=run, daemon=True), time.time()
    client.start()
    query = running(url, mark, workers)
    if query is None:
        db.cancel()
        return record.end(record.begin("probe never ran", how=how), errors=errors)
    if how == "timeout":
        time.sleep(max(0, sent + TIMEOUT_S - time.time()))
    event, since = record.begin("freeing", how=how, query=query), time.time()
    if how == "cancel":
        db.cancel()
    elif how == "CANCEL QUERY":
        with connect(url) as other:
            other.execute(f"CANCEL QUERY '{query}'")
    elif how == "disconnect":
        with socket.fromfd(db.fileno(), socket.AF_INET, socket.SOCK_STREAM) as line:
            line.shutdown(socket.SHUT_RDWR)
    elif how != "timeout":
        since = lose_coordinator()
    with ThreadPoolExecutor(len(workers)) as pool:
        seconds = list(pool.map(lambda worker: seconds_to_free(worker, query, since), workers))
    record.end(event, seconds=seconds, errors=errors)
    return db
