"""Clients that keep sending while a benchmark goes through its phases, and a line of figures for each phase."""

import contextlib
import os
import random
import re
import signal
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psycopg

import programs
from programs import Cluster, Node

# It sends one request, and asserts that the answer is right.
Request = Callable[[psycopg.Connection], None]


def kill(nodes: list[Node]) -> None:
    """Returns once they have ended."""
    pids = [node.pid for node in nodes if node.pid]
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    while any(map(memory_mib, pids)):
        time.sleep(0.1)


def memory_mib(pid: int | None) -> int:
    """Without the binary's pages, which all nodes share. It is zero for a process that has ended."""
    with contextlib.suppress(OSError):
        return sum(map(int, re.findall(r"RssAnon:\s+(\d+)", Path(f"/proc/{pid}/status").read_text()))) >> 10
    return 0


class Phases(contextlib.AbstractContextManager["Phases"]):
    """A wrong answer ends the run. An error is counted, and a request's time counts from when it was due."""

    def __init__(self, cluster: Cluster, kinds: list[str]):
        self.cluster, self.errors = cluster, Counter[str]()
        # For each kind: when a request was due, how long it took, and whether it failed.
        self._samples: dict[str, list[tuple[float, float, bool]]] = {kind: [] for kind in kinds}
        self._phases: list[tuple[float, float, dict[str, object]]] = []
        self._pool, self._over, self._clients = ThreadPoolExecutor(1000), threading.Event(), list[Future[None]]()

    def __exit__(self, *_: object) -> None:
        self.stop_clients()

    def add_client(self, kind: str, rate: float, request: Request) -> None:
        node = self.cluster.coordinators[len(self._clients) % len(self.cluster.coordinators)]
        self._clients.append(self._pool.submit(self._send, node, kind, rate, request))

    def stop_clients(self) -> None:
        self._over.set()
        for client in self._clients:
            client.result()

    def start_the_dead(self) -> None:
        """Returns once they have caught up."""
        self.cluster = programs.up(self.cluster.dir, "--timeout", "30m")

    @contextlib.contextmanager
    def phase(self, name: str) -> Iterator[None]:
        before_s = {node.pid: node.cpu_s() for node in self.cluster.coordinators + self.cluster.workers}
        began = time.monotonic()
        yield
        ended = time.monotonic()
        figures: dict[str, object] = {"phase": name, "s": ended - began}
        for role, nodes in ("coordinators", self.cluster.coordinators), ("workers", self.cluster.workers):
            spent_s = sum(max(0, node.cpu_s() - before_s.get(node.pid, 0)) for node in nodes)
            figures[f"{role}' cores"] = spent_s / (ended - began)
            figures[f"{role}' most MiB"] = max(memory_mib(node.pid) for node in nodes)
        self._phases.append((began, ended, figures))
        print(*(f"{it:.2f}" if isinstance(it, float) else it for it in self.rows()[-1].values()), sep=" | ", flush=True)
        for client in filter(Future.done, self._clients):
            client.result()

    def rows(self) -> list[dict[str, object]]:
        for began, ended, figures in self._phases:
            for kind, samples in self._samples.items():
                due = np.array([it[1:] for it in samples if began <= it[0] < ended]).reshape(-1, 2)
                took_ms = 1000 * np.percentile(due[:, 0], [50, 95, 100]) if len(due) else []
                figures[f"{kind}: failed"] = f"{due[:, 1].sum():.0f} of {len(due)}" if len(due) else ""
                figures[f"{kind}: p50, p95, most ms"] = ", ".join(f"{it:.0f}" for it in took_ms)
        return [figures for _, _, figures in self._phases]

    def _send(self, node: Node, kind: str, rate: float, request: Request) -> None:
        with node.connect() as db:
            due = time.monotonic() - 0.5 / rate
            while not self._over.wait(max(0, (due := due + random.uniform(0.5, 1.5) / rate) - time.monotonic())):
                has_failed = False
                try:
                    request(db)
                except psycopg.Error as error:
                    if db.closed:
                        raise
                    has_failed = True
                    self.errors[f"{kind}: {error.sqlstate} {re.sub(r'[0-9]+', 'N', str(error))[:120]}"] += 1
                self._samples[kind].append((due, time.monotonic() - due, has_failed))
