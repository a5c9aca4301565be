"""A cluster with the mart in it: its clients, its costs, and what can be done to its nodes."""

import asyncio
import contextlib
import itertools
import json
import multiprocessing
import os
import select
import shutil
import signal
import subprocess
import time
import zlib
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

import clones
import programs
import setups
import stored
from monday.client import Client
from monday.dialects import POSTGRES
from monday.load import load
from monday.oracle import Oracle, Rows

# Sealed rows leave their packs within this long.
RECLAIM_S = 35
# An entry of cluster.json.
Node = dict[str, Any]


class Berth:
    """On any machines."""

    dialect = POSTGRES

    def __init__(self, cluster: programs.Cluster, schema: str, settings: Sequence[str]):
        self.cluster, self.schema, self.settings = cluster, schema, settings
        self.clients: dict[str | None, Client] = {}
        # The last reading of each process, by its role and name, so that one that has ended still counts.
        self.spent_s: dict[tuple[str, object], float] = {}

    def client(self, role: str | None) -> Client:
        """Without a role, the admin's."""
        if role not in self.clients:
            self.clients[role] = Client(urls_of(self.cluster), role and f"{self.schema}_{role}", self.settings)
        return self.clients[role]

    async def aclose(self) -> None:
        for client in self.clients.values():
            await client.aclose()

    async def ask(self, sql: str) -> Rows:
        return await self.client("pages").ask(sql)

    def _read_clocks(self) -> None:
        for node in self.cluster.coordinators + self.cluster.workers:
            with contextlib.suppress(OSError):
                self.spent_s[node.role, node.http] = node.metric("berth_process_cpu_seconds")

    def cpu_s(self) -> dict[str, float]:
        self._read_clocks()
        return {
            role: sum(seconds for (of, _), seconds in self.spent_s.items() if of == role) for role, _ in self.spent_s
        }

    def stored_bytes(self) -> int:
        return round(sum(worker.metric("berth_disk_bytes") for worker in self.cluster.workers))


class LocalBerth(Berth):
    """Started by `berth up` on this host."""

    def nodes(self, role: str | None = None) -> list[Node]:
        nodes = json.loads((self.cluster.dir / "cluster.json").read_text())["nodes"]
        return [node for node in nodes if role in (None, node["role"])]

    def _read_clocks(self) -> None:
        for node in self.nodes():
            if pid := node.get("pid"):
                self.spent_s[node["role"], pid] = max(programs.cpu_s([pid]), self.spent_s.get((node["role"], pid), 0))

    def stored_bytes(self) -> int:
        return setups.stored_bytes(self.cluster)

    def evict_files(self) -> None:
        """Takes the workers' files out of the kernel's cache."""
        # A thread would wait for the busy driver's interpreter lock after each of some 400,000 system calls.
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as process:
            process.submit(_evict_files, self.cluster).result()

    async def kill(self, node: Node) -> None:
        self._read_clocks()
        with open(os.pidfd_open(node["pid"]), "rb", buffering=0) as process:
            signal.pidfd_send_signal(process.fileno(), signal.SIGKILL)
            await asyncio.to_thread(_await_end, process.fileno())

    async def start_the_dead(self) -> None:
        """Returns when every node is healthy, which a worker is once it has refilled its disk."""
        await asyncio.to_thread(programs.up, self.cluster.dir, "--timeout", "30m")

    @contextlib.contextmanager
    def cut_off(self, nodes: list[Node]) -> Iterator[None]:
        table, hosts = f"ip berth_monday_{os.getpid()}", "{" + ", ".join(node["host"] for node in nodes) + "}"
        # Other clones have the same addresses.
        ports, ends = clones.ports_of(self.cluster.dir), itertools.product(["saddr", "daddr"], ["sport", "dport"])
        drops = (f"ip {address} {hosts} th {port} {ports[0]}-{ports[-1]} drop;" for address, port in ends)
        rules = f"type filter hook input priority 0; {' '.join(drops)}"
        subprocess.run(["nft", f"table {table} {{ chain input {{ {rules} }}; }}"], check=True)
        try:
            yield
        finally:
            subprocess.run(["nft", f"delete table {table}"], check=True)


def _evict_files(cluster: programs.Cluster) -> None:
    for file in stored.files_of(cluster):
        with contextlib.suppress(FileNotFoundError):
            stored.evict([file])


def _await_end(process: int) -> None:
    ended = select.poll()
    ended.register(process)
    ended.poll()


def urls_of(cluster: programs.Cluster) -> list[str]:
    return [node.url for node in cluster.coordinators if node.url]


def loaded(oracle: Oracle, folder: Path, flags: list[str], is_shared: bool) -> Path:
    """The folder of a stopped cluster at version 0. Unless it is shared, each binary loads its own."""

    def make(kept: Path) -> None:
        with programs.running(kept / "running", *flags) as cluster:
            asyncio.run(load(urls_of(cluster), oracle))
            setups.settle(cluster)
            deadline = time.monotonic() + min(RECLAIM_S, oracle.mart.rows / 50_000)
            while time.monotonic() < deadline and any(
                it.metric("berth_pack_bytes") > it.metric("berth_disk_bytes") / 50 for it in cluster.workers
            ):
                time.sleep(1)
        (kept / "bytes").write_text(str(setups.stored_bytes(cluster)))
        (kept / "running").rename(kept / "loaded")

    key = flags if is_shared else [programs.BERTH, flags]
    return clones.once(folder / f"berth-{zlib.crc32(repr(key).encode()):08x}", make)


def running(kept: Path, scratch: Path, flags: list[str]) -> contextlib.AbstractContextManager[programs.Cluster]:
    """A clone of it, so that no run finds what an earlier one has committed, cached or summarised."""
    shutil.rmtree(scratch / "running", ignore_errors=True)
    return programs.running(clones.clone_cluster(kept / "loaded", scratch / "running"), *flags)
