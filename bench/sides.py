"""The engines that `versus` compares, each with a workload loaded."""

import argparse
import contextlib
import json
import re
import shutil
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import duckdb

import clickhouse_peer
import clones
import programs
import setups
from clickhouse_peer import ClickHouse, Rows, Session
from programs import Cluster, berth, berth_bench

WORKERS = 4
AMPLE_CACHE_BYTES = 3 << 30
# Sealed tails leave the disk once no pin can read them.
RECLAIM_S = 30


@dataclass
class Side:
    """An engine may have several, with different settings. The cheapest counts for each shape."""

    engine: str
    query: Session
    cpu_s: Callable[[], float] = time.process_time


class Workload(ABC):
    """The generated rows and queries, and each engine's loaded copy, under one folder."""

    # The wide table, and how ClickHouse keeps it.
    fact: str
    clickhouse_layout: str
    clickhouse_indexes: tuple[str, ...]

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.rows = clones.once(folder / "rows", self.generate)
        workload = json.loads((self.rows / "workload.json").read_text())
        self.shapes: list[dict[str, Any]] = workload["queries"]
        self.tables: dict[str, dict[str, str]] = {
            table["name"]: dict(column.split(" ", 1) for column in re.split(r", (?=[a-z_])", table["columns"]))
            for table in workload["tables"]
        }

    @abstractmethod
    def generate(self, folder: Path) -> None:
        """Writes workload.json, and a folder of Parquet files for each table."""

    @abstractmethod
    def fill(self, cluster: Cluster, binary: Path) -> None:
        """Creates the tables and loads them."""

    def files(self, table: str) -> Path:
        return self.rows / table / "*.parquet"

    def load_berth(self, folder: Path, binary: Path) -> None:
        with programs.running(folder, "--workers", WORKERS, "--worker-set=cache=1GiB", binary=binary) as cluster:
            self.fill(cluster, binary)
            setups.settle(cluster)
            time.sleep(RECLAIM_S)
            setups.settle(cluster)
            # Counted once, so that a build which reads fewer rows is still divided by the same number.
            query = berth_session(cluster)
            scanned = {it["name"]: [rows_scanned(query, sql) for sql in it["variants"]] for it in self.shapes}
            (folder / "loaded.json").write_text(json.dumps({"bytes": setups.stored_bytes(cluster), "rows": scanned}))


class History(Workload):
    fact = "orders"
    clickhouse_layout = "PARTITION BY toYYYYMM(placed_at) ORDER BY (merchant_id, placed_at)"
    clickhouse_indexes = (
        "INDEX by_uuid order_uuid TYPE bloom_filter(0.001) GRANULARITY 1",
        "INDEX by_time placed_at TYPE minmax GRANULARITY 1",
    )

    def __init__(self, folder: Path, scale: float, seed: int) -> None:
        buckets = WORKERS * setups.HISTORY_BUCKETS_A_WORKER
        self.flags = ["--workload", "history", "--scale", scale, "--seed", seed, "--buckets", buckets]
        super().__init__(folder / f"scale-{scale:g}-seed-{seed}")

    def generate(self, folder: Path) -> None:
        berth_bench("generate", *self.flags, "--dir", folder)

    def fill(self, cluster: Cluster, binary: Path) -> None:
        berth_bench("create", "--cluster", cluster.dir, *self.flags, "--partitioned", "--indexed")
        berth_bench("load", "--cluster", cluster.dir, *self.flags, "--streams", 4)
        feed = self.rows / "orders/feed.parquet"
        berth("load", "--url", cluster.coordinators[0].url, "--table", "orders", feed, binary=binary)


def rows_scanned(query: Session, sql: str) -> int:
    return sum(map(int, re.findall(r"rows scanned (\d+)", str(query(f"EXPLAIN ANALYZE {sql}")))))


def berth_session(cluster: Cluster) -> Session:
    connection = cluster.connect()
    connection.execute("SET berth.view_rewrite = off")

    def query(sql: str) -> Rows:
        result = connection.pgconn.exec_(sql.encode())
        if result.error_message:
            raise RuntimeError(f"{result.error_message.decode()}{sql}")
        cells = ((result.get_value(row, at) for at in range(result.nfields)) for row in range(result.ntuples))
        return [[None if cell is None else cell.decode() for cell in row] for row in cells]

    return query


def start_berth(loaded: Path, folder: Path, binary: Path, options: argparse.Namespace) -> Cluster:
    """On a fresh clone. Its threads are those that `berth up` would choose on a host with `options.cores`."""
    stop_berth(folder, binary)
    tight_bytes = setups.TIGHT_CACHE_PART * json.loads((loaded / "loaded.json").read_text())["bytes"] / WORKERS
    cache = f"cache={AMPLE_CACHE_BYTES if options.cached else round(tight_bytes)}B"
    settings = [cache, "memory=2GiB", f"threads={-(-2 * options.cores // WORKERS)}", *options.worker_set]
    flags = [f"--worker-set={setting}" for setting in settings]
    flags += ["--coordinator-set=memory=2GiB", f"--coordinator-set=threads={options.cores}"]
    return programs.up(clones.clone_cluster(loaded, folder), *flags, binary=binary)


def stop_berth(folder: Path, binary: Path) -> None:
    programs.down(folder, binary)
    shutil.rmtree(folder, ignore_errors=True)


def for_clickhouse(sql: str) -> str:
    sql = re.sub(r"percentile_cont(\S+) WITHIN GROUP \(ORDER BY ", r"quantileExactInclusive\1(", sql)
    # It would take an amount of money for a float, and convert the column to match.
    return re.sub(r">= (\d+\.\d\d)\b", r">= toDecimal64('\1', 2)", sql)


def duckdb_session(db: duckdb.DuckDBPyConnection) -> Session:
    return lambda sql: [[None if cell is None else str(cell) for cell in row] for row in db.execute(sql).fetchall()]


@contextlib.contextmanager
def on_clickhouse(history: Workload, scratch: Path, cores: int) -> Iterator[list[Side]]:
    def load(folder: Path) -> None:
        with contextlib.closing(ClickHouse(folder)) as engine:
            for table, columns in history.tables.items():
                wide = (history.clickhouse_layout, history.clickhouse_indexes)
                layout = wide if table == history.fact else (f"ORDER BY {[*columns][0]}", [])
                clickhouse_peer.load(engine.session(cores), table, columns, history.files(table), *layout)

    def side(query: Session) -> Side:
        return Side("ClickHouse", lambda sql: query(for_clickhouse(sql)))

    loaded = clones.once(history.folder / "clickhouse", load)
    with contextlib.closing(ClickHouse.cloned(loaded, scratch / "clickhouse")) as engine:
        yield [side(engine.session(threads)) for threads in (1, cores)]


@contextlib.contextmanager
def on_duckdb(history: Workload, scratch: Path, cores: int) -> Iterator[list[Side]]:
    def load(folder: Path) -> None:
        with duckdb.connect(folder / "history.db", config=config) as db:
            for table in history.tables:
                db.execute(f"CREATE TABLE {table} AS FROM '{history.files(table)}'")
            db.execute("CREATE INDEX by_uuid ON orders (order_uuid)")

    config: dict[str, Any] = {"threads": cores, "memory_limit": "8GiB", "temp_directory": str(scratch / "duckdb")}
    config["default_null_order"] = "nulls_last_on_asc_first_on_desc"
    loaded = clones.once(history.folder / "duckdb", load)
    with duckdb.connect(loaded / "history.db", read_only=True, config=config) as db:
        yield [Side("DuckDB", duckdb_session(db))]


PEERS = {"clickhouse": on_clickhouse, "duckdb": on_duckdb}
