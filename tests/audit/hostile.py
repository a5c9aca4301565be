"""A read-only user does their worst beside the usual load. Every node's `memory` and `cache` must be set, in MiB."""

import contextlib
import os
import socket
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import psycopg

from clients import connect
from host import ends_within, is_healthy, start
from insults import CHANGES, DOCUMENT_INSULTS, INSULTS
from refreshing import cancelled_after

LIMITS = ["memory", "cache"]
ROOM_BYTES = 256 << 20
LIMIT_S = 3
FREED_WITHIN_S = 10
IDLE_CORES = 0.5


def family(pid):
    yield pid
    with contextlib.suppress(OSError):
        for children in Path(f"/proc/{pid}/task").glob("*/children"):
            for child in children.read_text().split():
                yield from family(child)


def summed(node, file, read):
    """Over the node's process and its children."""
    total = 0
    for pid in family(node["pid"]):
        with contextlib.suppress(OSError, IndexError):
            total += read(Path(f"/proc/{pid}/{file}").read_text())
    return total


def held_bytes(node):
    return summed(node, "status", lambda text: int(text.split("RssAnon:")[1].split()[0]) << 10)


def cpu_s(nodes):
    ticks = sum(summed(node, "stat", lambda text: sum(map(int, text.rsplit(")")[-1].split()[11:15]))) for node in nodes)
    return ticks / os.sysconf("SC_CLK_TCK")


def limit_bytes(node):
    settings = tomllib.loads(Path(node["argv"][-1]).read_text())
    memory, cache = (int(settings.get(name, "0").removesuffix("MiB")) << 20 for name in LIMITS)
    quick_planners = memory // 4 if node["role"] == "coordinator" else 0
    return memory + cache + quick_planners + ROOM_BYTES


@contextlib.contextmanager
def watched(host, what):
    """Notes each role's peak of memory, and any node that ended, which is then started again."""
    nodes, done, peaks = host.all("worker") + host.all("coordinator"), threading.Event(), {}

    def watch():
        while not done.wait(0.05):
            for node in nodes:
                peaks[node["role"]] = max(peaks.get(node["role"], 0), held_bytes(node))

    with ThreadPoolExecutor(1) as pool:
        pool.submit(watch)
        try:
            yield
        finally:
            done.set()
    for role, peak in peaks.items():
        host.record.begin("size", what=f"a {role}", during=what, bytes=peak, limit_bytes=limit_bytes(host.all(role)[0]))
    for node in nodes:
        if ends_within(node, 0):
            host.record.begin("mishap", what=f"{node['name']} ended during {what}")
            start(node)


def insult(host, url, sql, by_cancel):
    event = host.record.begin("insult", sql=sql[:200], limit_s=LIMIT_S + FREED_WITHIN_S)
    try:
        with contextlib.closing(connect(url)) as db:
            db.execute(f"SET statement_timeout = '{60 if by_cancel else LIMIT_S}s'")
            db.execute("SET berth.query_cache = off")  # or identical statements would run only once
            if sql in CHANGES:
                db.execute("BEGIN")
            with cancelled_after(db, LIMIT_S) if by_cancel else contextlib.nullcontext():
                db.execute(sql)
        host.record.end(event)
    except psycopg.Error as error:
        host.record.failed(event, error)


def hoard(url):
    """Cursors, prepared statements and replies that are never read."""
    with contextlib.ExitStack() as held:
        for n in range(120):
            with contextlib.suppress(psycopg.Error):
                db = held.enter_context(contextlib.closing(connect(url)))
                db.execute("SET statement_timeout = '2s'")
                if n % 3 == 0:
                    db.execute("BEGIN; DECLARE c CURSOR FOR SELECT id, body FROM logs WHERE id < 250000; FETCH 1 IN c")
                elif n % 3 == 1:
                    for name in [b"a", b"b"]:
                        db.pgconn.prepare(name, f"SELECT {n} /* {'x' * 12_000_000} */".encode())
                else:
                    db.pgconn.send_query(f"SELECT repeat('x', 15000000 + {n})".encode())
        time.sleep(5)


def flood(host, node):
    """Connections that never log in, with a byte or most of a large body each."""
    body = b"DELETE /console/api/login HTTP/1.1\r\nHost: x\r\nContent-Length: 16000000\r\n\r\n" + bytes(15_000_000)
    with contextlib.ExitStack() as held:
        for address in [node["http"], node["url"]]:
            for n in range(4200):
                with contextlib.suppress(OSError):
                    line = held.enter_context(socket.create_connection((node["host"], urlsplit(address).port), 1))
                    line.settimeout(0.05)
                    line.sendall(body if n % 30 == 0 else body[:1])
        for _ in range(10):
            if not is_healthy(node):
                host.record.begin("mishap", what=f"a flood kept out the health check of {node['name']}")
            time.sleep(0.5)


def wait_until_idle(host):
    for _ in range(100):
        before = cpu_s(host.nodes)
        time.sleep(0.3)
        if abs(cpu_s(host.nodes) - before) < 0.3 * IDLE_CORES:
            return


def create(host):
    with connect(host.urls[0]) as db:
        db.execute("CREATE TABLE logs AS SELECT i AS id, md5(i::text) AS body FROM generate_series(1, 400000) g(i)")
    return host.all("coordinator")[0]


def create_notes(host):
    with connect(host.urls[0]) as db:
        db.execute("CREATE TABLE notes WITH (primary_key = 'id') AS SELECT * FROM logs")


def five_at_once(host, url, insults):
    for sql in host.draw.sample(insults, len(insults)):
        with watched(host, sql[:200]), ThreadPoolExecutor(5) as pool:
            for n in range(5):
                pool.submit(insult, host, url, sql, by_cancel=n == 0)


def hostile(host, _clients, _rounds):
    """Each insult five times at once. The other clients must not fail."""
    coordinator = create(host)
    url = coordinator["reader_url"]
    five_at_once(host, url, INSULTS)
    with watched(host, "hoarding"):
        hoard(url)
    with watched(host, "a flood"):
        flood(host, coordinator)
    host.hold("kill", host.pick("worker"))


def hostile_writer(host, _clients, _rounds):
    """The same with JSON and regular expressions, and then with changes to rows."""
    coordinator = create(host)
    create_notes(host)
    five_at_once(host, coordinator["reader_url"], DOCUMENT_INSULTS)
    five_at_once(host, coordinator["url"], CHANGES)
    host.hold("kill", host.pick("worker"))


def hostile_alone(host, clients, _rounds):
    """On a cluster that does nothing else, so that it shows when the processors are free."""
    coordinator = create(host)
    create_notes(host)
    clients.halt()
    for sql in INSULTS + DOCUMENT_INSULTS + CHANGES:
        url = coordinator["url" if sql in CHANGES else "reader_url"]
        with watched(host, sql[:200]):
            insult(host, url, sql, by_cancel=host.draw.random() < 0.5)
            with host.timed(f"freeing the processors of {sql[:200]}", FREED_WITHIN_S, routine=True):
                wait_until_idle(host)
