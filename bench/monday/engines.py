"""What the driver needs of a system under test, and the two peers. They run in this process, and take no feed."""

import asyncio
import contextlib
import pickle
import queue
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Protocol

import duckdb
import pyarrow as pa

import clickhouse_peer
import clones
from monday.client import Failure
from monday.dialects import CLICKHOUSE, DUCKDB, Dialect, Statement
from monday.mart import SHEETS, Table
from monday.oracle import Oracle, Rows, connect

# A peer has no admission of its own, so further tiles wait in order.
RUNNING_A_CORE = 2
# The standard's meaning of names, of aggregates over no rows, and of a cast of NULL.
CLICKHOUSE_SETTINGS = "prefer_column_name_to_alias = 1, aggregate_functions_null_for_empty = 1, cast_keep_nullable = 1"


class Engine(Protocol):
    dialect: Dialect

    async def answer(self, statement: Statement) -> bytes:
        """Its rows, pickled."""

    def cpu_s(self) -> dict[str, float]:
        """By the role of the processes."""

    def stored_bytes(self) -> int: ...


class Peer:
    def __init__(self, dialect: Dialect, folder: Path, sessions: list[Callable[[str], Rows]]):
        self.dialect, self.folder, self.pool = dialect, folder, ThreadPoolExecutor(len(sessions))
        self.sessions: queue.SimpleQueue[Callable[[str], Rows]] = queue.SimpleQueue()
        for session in sessions:
            self.sessions.put(session)

    def _ask(self, sql: str) -> Rows:
        session = self.sessions.get()
        try:
            return session(sql)
        except (duckdb.Error, RuntimeError) as error:
            raise Failure(str(error)) from error
        finally:
            self.sessions.put(session)

    async def answer(self, statement: Statement) -> bytes:
        return pickle.dumps(await asyncio.wrap_future(self.pool.submit(self._ask, statement.text)))

    def cpu_s(self) -> dict[str, float]:
        """Without the driver's own thread, which must be the caller."""
        return {"engine": time.process_time() - time.thread_time()}

    def stored_bytes(self) -> int:
        return sum(path.stat().st_size for path in self.folder.rglob("*") if path.is_file())

    def close(self) -> None:
        self.pool.shutdown()


@contextlib.contextmanager
def _exported(oracle: Oracle, table: Table, folder: Path) -> Iterator[Path]:
    with tempfile.TemporaryDirectory(dir=folder) as scratch:
        oracle.answer(f"COPY (FROM {oracle.mart.schema}.{table.name}) TO '{scratch}/rows.parquet'", 0)
        yield Path(scratch, "rows.parquet")


@contextlib.contextmanager
def on_duckdb(oracle: Oracle, folder: Path, cores: int) -> Iterator[Peer]:
    mart = oracle.mart

    def load(folder: Path) -> None:
        with connect(folder / "peer.duckdb", oracle.cores) as db:
            db.execute(f"CREATE SCHEMA {mart.schema}")
            for table in mart.tables():
                with _exported(oracle, table, folder) as rows:
                    db.execute(f"CREATE TABLE {mart.schema}.{table.name} AS FROM '{rows}'")
            for number in range(SHEETS):
                db.execute(
                    f"CREATE VIEW {mart.schema}.sheet_{number} (country, territory) AS VALUES {mart.sheet(number)}"
                )

    def session(cursor: duckdb.DuckDBPyConnection) -> Callable[[str], Rows]:
        return lambda sql: cursor.execute(sql).fetchall()

    with connect(clones.once(folder, load) / "peer.duckdb", cores) as db:
        with contextlib.closing(
            Peer(DUCKDB, folder, [session(db.cursor()) for _ in range(RUNNING_A_CORE * cores)])
        ) as peer:
            yield peer


@contextlib.contextmanager
def on_clickhouse(oracle: Oracle, folder: Path, cores: int) -> Iterator[Peer]:
    mart = oracle.mart

    def load(folder: Path) -> None:
        with contextlib.closing(clickhouse_peer.ClickHouse(folder)) as engine:
            query = engine.session(oracle.cores)
            query(f"CREATE DATABASE {mart.schema}")
            for table in mart.tables():
                layout = (
                    f"PARTITION BY toYYYYMM({table.key.split()[-1]}) " * bool(table.slots) + f"ORDER BY ({table.key})"
                )
                columns = {name: kind.removesuffix(" NOT NULL") for name, (kind, _) in table.columns.items()}
                with _exported(oracle, table, folder) as rows:
                    clickhouse_peer.load(query, f"{mart.schema}.{table.name}", columns, rows, layout)
            for number in range(SHEETS):
                query(f"CREATE TABLE {mart.schema}.sheet_{number} (country String, territory String) ORDER BY country")
                query(f"INSERT INTO {mart.schema}.sheet_{number} VALUES {mart.sheet(number)}")

    def session() -> Callable[[str], Rows]:
        connection = engine.connection(cores)
        connection.query(f"SET {CLICKHOUSE_SETTINGS}")
        return lambda sql: list(zip(*map(_cells, connection.query(sql, "ArrowTable").columns)))

    with contextlib.closing(clickhouse_peer.ClickHouse(clones.once(folder, load))) as engine:
        with contextlib.closing(Peer(CLICKHOUSE, folder, [session() for _ in range(RUNNING_A_CORE * cores)])) as peer:
            yield peer


def _cells(column: pa.ChunkedArray) -> list[object]:
    """ClickHouse sends a time as its seconds, in an unsigned integer of a width that no tile's numbers have."""
    return list((column.cast("int64").cast("timestamp[s]") if column.type == "uint32" else column).to_pylist())


PEERS = {"duckdb": on_duckdb, "clickhouse": on_clickhouse}
