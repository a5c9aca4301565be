"""One role's connections to Berth, as a BI server pools them."""

import asyncio
import itertools
from collections.abc import Awaitable, Callable, Sequence
from typing import Any, TypeVar

import psycopg
import pyarrow as pa

from monday.oracle import Rows

Connection = psycopg.AsyncConnection[tuple[Any, ...]]
Result = TypeVar("Result")
RECONNECT_S = 0.02


class Failure(Exception):
    """An engine refused a statement, or failed in it."""


class Client:
    def __init__(self, urls: list[str], role: str | None = None, settings: Sequence[str] = ()):
        """A role has the password of the URLs' user. Each setting is NAME=VALUE."""
        self.role, self.options = role, " ".join(f"-c {setting}" for setting in settings)
        self.idle: dict[str, list[Connection]] = {url: [] for url in urls}
        self.turns = itertools.cycle(urls)

    async def run(self, action: Callable[[Connection], Awaitable[Result]]) -> Result:
        """On each coordinator in turn. If that one is lost, the action begins again on the next."""
        while True:
            url, connection = next(self.turns), None
            try:
                connection = self.idle[url].pop() if self.idle[url] else await self._connect(url)
                return await action(connection)
            except psycopg.Error as error:
                if connection and not connection.broken:
                    raise Failure(f"{error.sqlstate}: {error}") from error
            finally:
                if connection and connection.info.transaction_status == psycopg.pq.TransactionStatus.IDLE:
                    self.idle[url].append(connection)
                elif connection:
                    await connection.close()
            await asyncio.sleep(RECONNECT_S)

    async def _connect(self, url: str) -> Connection:
        # BI tools send their text whole, and prepare nothing.
        return await psycopg.AsyncConnection.connect(
            url, user=self.role, options=self.options, autocommit=True, prepare_threshold=None
        )

    async def ask(self, sql: str) -> Rows:
        async def fetch(connection: Connection) -> Rows:
            cursor = await connection.execute(sql)
            return await cursor.fetchall() if cursor.description else []

        return await self.run(fetch)

    async def copy(self, loads: Sequence[tuple[str, str, pa.Table]]) -> None:
        """One transaction. Each load has its table, further options of COPY, and its rows."""

        async def send(connection: Connection) -> None:
            async with connection.transaction():
                for table, options, rows in loads:
                    stream = pa.BufferOutputStream()
                    with pa.ipc.new_stream(stream, rows.schema) as writer:
                        writer.write_table(rows, max_chunksize=65_536)
                    async with connection.cursor().copy(f"COPY {table} FROM STDIN (FORMAT arrow, {options})") as copy:
                        await copy.write(stream.getvalue().to_pybytes())

        await self.run(send)

    async def aclose(self) -> None:
        for connections in self.idle.values():
            while connections:
                await connections.pop().close()
