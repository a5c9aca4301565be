"""Gives up on a running query in each possible way, and times how long the workers hold on to it."""

import contextlib
import os
import select
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import machines
from cluster import wait_until
from history import now

WAYS = ["cancel", "disconnect", "timeout", "kill", "pause", "cut_off"]
TIMEOUT_S = 6
WATCH_MAX_S = 20

# Joins that would take hours, and never produce a row. Their inputs are held in exchange buffers meanwhile.
ENDLESS = {
    "nested_loop": """
        SELECT a.n FROM haystack a, haystack b, haystack c
        WHERE (a.n * 31 + b.n) % 1000003 + (c.n * 17 + b.n) % 999983 + a.n % (c.n + 1) < 0""",
    "hash": """
        SELECT a.n FROM haystack a JOIN haystack b ON a.parity = b.parity
        JOIN haystack c ON c.parity = b.parity AND (a.n + b.n) % 7 + (a.n + c.n) % 5 + (b.n + c.n) % 3 < 0""",
}


def create(cluster):
    cluster.sql("CREATE TABLE haystack (n BIGINT, parity BIGINT) WITH (buckets = 12)")
    cluster.sql("INSERT INTO haystack SELECT n, n % 2 FROM generate_series(1, 50000) AS numbers(n)")


def holdings(workers):
    """What each worker that has anything still has: its instances and buffers, and the memory reserved."""

    def of(node):
        return node.instances(), node.metric("berth_query_memory_bytes")

    with ThreadPoolExecutor(16) as pool:
        return {node.name: held for node, held in zip(workers, pool.map(of, workers)) if any(held)}


def seconds_until_free(workers, since):
    """Also what is left, if the wait ran out. Asks only those that still held something when last asked."""
    while (left := holdings(workers)) and now() < since + WATCH_MAX_S:
        workers = [node for node in workers if node.name in left]
        time.sleep(0.02)
    return now() - since, left


def _workers_in_the_join(cluster):
    running = "SELECT DISTINCT worker FROM system.instances WHERE state = 'running'"
    names = {name for (name,) in cluster.sql(running)}
    workers = [node for node in cluster.workers if node.name in names]
    seen = holdings(workers)
    time.sleep(0.5)
    return [node for node in workers if seen.get(node.name, [None])[0] and node.instances() == seen[node.name][0]]


def _sqlstate(connection):
    while connection.pgconn.is_busy():
        assert select.select([connection], [], [], 60)[0], "the query never ended"
        connection.pgconn.consume_input()
    return (connection.pgconn.get_result().error_field(ord("C")) or b"").decode()


def trial(cluster, way, join):
    """Returns the fields of an "abandoned" event."""
    coordinator, sqlstate = cluster.coordinators[0], None
    with contextlib.ExitStack() as undo:
        connection = undo.enter_context(contextlib.closing(coordinator.connect()))
        connection.execute(f"SET statement_timeout = '{TIMEOUT_S if way == 'timeout' else 300}s'")
        connection.execute("SET berth.inline_bytes = 0")
        connection.pgconn.send_query(ENDLESS[join].encode())
        if way == "timeout":
            since = now() + TIMEOUT_S
            time.sleep(TIMEOUT_S / 2)
            # Beforehand, since it takes a second to ask 600 workers, which is no part of the time to free them.
            busy = [cluster.node(name) for name in holdings(cluster.workers)]
            time.sleep(max(0, since - now()))
        else:
            busy = wait_until(lambda: _workers_in_the_join(cluster), "the join to run")
            since = now()
        if way == "cancel":
            connection.cancel_safe()
        elif way == "disconnect":
            with socket.socket(fileno=os.dup(connection.fileno())) as raw:
                raw.shutdown(socket.SHUT_RDWR)
        elif way == "kill":
            coordinator.kill()
            undo.callback(coordinator.start)
        elif way == "pause":
            coordinator.pause()
            undo.callback(coordinator.resume)
        elif way == "cut_off":
            undo.enter_context(machines.cut([coordinator], cluster.workers))
        seconds, left = seconds_until_free(busy, since)
        # Workers that only held its inputs. Asking hundreds takes time, which counts only if one still has any.
        if not left and (others := holdings(cluster.workers)):
            seconds, left = seconds_until_free([cluster.node(name) for name in others], since)
        if way in ("cancel", "timeout"):
            sqlstate = _sqlstate(connection)
    return {"way": way, "join": join, "seconds": seconds, "left": left, "sqlstate": sqlstate}
