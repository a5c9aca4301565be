"""A cluster with the mart in it: its clients, its costs, and what can be done to its nodes."""

import asyncio
import contextlib
import itertools
import json
import math
import os
import select
import shutil
import signal
import subprocess
import time
import zlib
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import clones
import programs
import setups
import stored
from monday import host
from monday.client import Client
from monday.dialects import POSTGRES, Statement
from monday.load import load
from monday.oracle import Oracle, Rows

# Sealed rows leave their packs within this long.
RECLAIM_S = 35
# To list the nodes' processes takes as long as a quick tile, so it is not done at each reading of their clocks.
LIST_EVERY_S = 1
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

    async def answer(self, statement: Statement) -> bytes:
        return await self.client("pages").answer(statement)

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

    def __init__(self, cluster: programs.Cluster, schema: str, settings: Sequence[str], cores: host.Cores | None):
        super().__init__(cluster, schema, settings)
        self.cores, self.listed_at = cores, -math.inf
        # By each node's role and process.
        self.families: dict[tuple[str, int], list[int]] = {}
        self._pin()

    def _list(self) -> None:
        self.families = {(it["role"], it["pid"]): programs.family(it["pid"]) for it in self.nodes() if it.get("pid")}
        self.listed_at = time.monotonic()

    def _pin(self) -> None:
        """A worker with one core has pinned itself."""
        self._list()
        for (role, pid), family in self.families.items():
            with contextlib.suppress(ProcessLookupError):
                if self.cores and len(os.sched_getaffinity(pid)) > 1:
                    host.pin(family, self.cores.workers if role == "worker" else self.cores.coordinators)

    def nodes(self, role: str | None = None) -> list[Node]:
        nodes = json.loads((self.cluster.dir / "cluster.json").read_text())["nodes"]
        return [node for node in nodes if role in (None, node["role"])]

    def _read_clocks(self) -> None:
        if time.monotonic() > self.listed_at + LIST_EVERY_S:
            self._list()
        for node, family in self.families.items():
            self.spent_s[node] = max(sum(map(programs.own_cpu_s, family)), self.spent_s.get(node, 0))

    def stored_bytes(self) -> int:
        return setups.stored_bytes(self.cluster)

    def evict_files(self) -> None:
        """Takes the workers' files out of the kernel's cache."""
        for file in stored.files_of(self.cluster):
            with contextlib.suppress(FileNotFoundError):
                stored.evict([file])

    async def kill(self, node: Node) -> None:
        self._read_clocks()
        with open(os.pidfd_open(node["pid"]), "rb", buffering=0) as process:
            signal.pidfd_send_signal(process.fileno(), signal.SIGKILL)
            await asyncio.to_thread(_await_end, process.fileno())

    async def start_the_dead(self) -> None:
        """Returns when every node is healthy, which a worker is once it has refilled its disk."""
        # It chooses the workers' cores among its own.
        command = ["taskset", "-c", ",".join(map(str, host.ALLOWED)), str(programs.BERTH), "up", "--timeout", "1d"]
        up = await asyncio.create_subprocess_exec(*command, "--dir", self.cluster.dir, stdout=subprocess.DEVNULL)
        try:
            if await up.wait():
                raise ChildProcessError("berth up failed")
        finally:
            if up.returncode is None:
                up.kill()
                await up.wait()
        self._pin()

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
