"""The two programs that benchmarks run, and a cluster as `berth up` describes it in cluster.json."""

import contextlib
import json
import os
import subprocess
import sys
import time
import urllib.request
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

import psycopg

ROOT = Path(__file__).resolve().parent.parent
BERTH = Path(os.environ.get("BERTH_BINARY", ROOT / "target/release/berth")).resolve()
# The client is always this checkout's, so that two builds of the server get the same traffic.
BERTH_BENCH = ROOT / "target/release/berth-bench"
WORK = Path(os.environ.get("BERTH_BENCH_DIR", ROOT / "target/bench")).resolve()

_HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def build(with_server: bool) -> None:
    packages = ["-p", "berth-bench"] + ["-p", "berth"] * (with_server and "BERTH_BINARY" not in os.environ)
    subprocess.run(["cargo", "build", "--release", *packages], cwd=ROOT, check=True)


def berth(*arguments: object, binary: Path = BERTH) -> str:
    return _output_of(binary, arguments)


def berth_bench(*arguments: object) -> str:
    return _output_of(BERTH_BENCH, arguments)


def _output_of(program: Path, arguments: tuple) -> str:
    """Progress and errors go to the terminal as they come. A failure ends the benchmark."""
    done = subprocess.run([program, *map(str, arguments)], stdout=subprocess.PIPE, text=True)
    if done.returncode:
        print(done.stdout, end="", flush=True)
        sys.exit(f"{program.name} {arguments[0]} failed")
    return done.stdout


def own_cpu_s(pid: int) -> float:
    """What a process and its ended children have used. One that has ended itself counts in its parent's ticks."""
    with contextlib.suppress(OSError):
        ended_ticks = Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()[13:15]
        # Linux numbers a process's CPU clock by its id. That clock is finer than ticks.
        return time.clock_gettime(~pid << 3 | 2) + sum(map(int, ended_ticks)) / os.sysconf("SC_CLK_TCK")
    return 0


def family(pid: int) -> list[int]:
    """The process and its descendants. A coordinator's planners are its children."""
    found = [pid]
    with contextlib.suppress(OSError):
        for listing in Path(f"/proc/{pid}/task").glob("*/children"):
            with contextlib.suppress(OSError):
                found += [it for child in listing.read_text().split() for it in family(int(child))]
    return found


def cpu_s(pids: Iterable[int]) -> float:
    """What these processes and their descendants have used, living or ended."""
    return sum(own_cpu_s(member) for pid in pids for member in family(pid))


@dataclass
class Node:
    role: str
    http: str
    url: str | None = None
    pid: int | None = None
    data_dir: str | None = None

    def metrics(self) -> dict[str, float]:
        """Every sample, by its name and labels as Prometheus prints them."""
        with _HTTP.open(f"{self.http}/metrics", timeout=10) as reply:
            lines = [line for line in reply.read().decode().splitlines() if line and not line.startswith("#")]
        return {name: float(value) for name, value in (line.rsplit(" ", 1) for line in lines)}

    def metric(self, name: str) -> float:
        """The sum over its labels."""
        values = [value for key, value in self.metrics().items() if key.partition("{")[0] == name]
        assert values, f"{self.http} has no metric {name}"
        return sum(values)

    def cpu_s(self) -> float:
        assert self.pid, f"{self.http} is on another host"
        return cpu_s([self.pid])

    def connect(self) -> psycopg.Connection:
        """With the query cache off, since a benchmark repeats its queries to time them."""
        connection = psycopg.connect(self.url, autocommit=True, connect_timeout=10)
        try:
            connection.execute("SET berth.query_cache = off")
        except psycopg.Error as error:
            # An earlier build has no such cache.
            if "no such setting" not in str(error):
                raise
        return connection


@dataclass
class Cluster:
    dir: Path
    coordinators: list[Node]
    workers: list[Node]

    def connect(self) -> psycopg.Connection:
        return self.coordinators[0].connect()

    def cpu_s(self) -> float:
        """All that its processes on this host have used."""
        return cpu_s(node.pid for node in self.coordinators + self.workers if node.pid)

    def sql(self, statement: str) -> list[tuple] | None:
        with self.connect() as connection:
            cursor = connection.execute(statement)
            return cursor.fetchall() if cursor.description else None


def up(folder: Path, *flags: object, binary: Path = BERTH) -> Cluster:
    berth("up", "--dir", folder, *flags, binary=binary)
    entries = json.loads((folder / "cluster.json").read_text())["nodes"]
    nodes = [Node(**{field: entry.get(field) for field in Node.__annotations__}) for entry in entries]
    return Cluster(folder, *([node for node in nodes if node.role == role] for role in ("coordinator", "worker")))


def down(folder: Path, binary: Path = BERTH) -> None:
    if (folder / "cluster.json").exists():
        berth("down", "--dir", folder, binary=binary)


@contextlib.contextmanager
def running(folder: Path, *flags: object, binary: Path = BERTH):
    try:
        yield up(folder, *flags, binary=binary)
    finally:
        down(folder, binary)
