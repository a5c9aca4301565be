"""One role's connections to Berth, as a BI server pools them.

It uses libpq directly, so that a statement that waits costs nothing: see journal/monday-driver.md."""

import asyncio
import base64
import hashlib
import hmac
import itertools
import pickle
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from typing import Any, TypeVar

import psycopg
import pyarrow as pa
from psycopg import conninfo, pq
from psycopg.adapt import AdaptersMap, Transformer
from psycopg.pq.abc import PGresult
from psycopg.types.string import TextLoader

from monday.dialects import Statement
from monday.oracle import Rows

Result = TypeVar("Result")
RECONNECT_S, RECONNECT_MAX_S = 0.02, 0.5
COPY_BYTES = 128 << 10
SCRAM_ROUNDS = 4096
# With no other loader, every cell stays text.
AS_TEXT = AdaptersMap()
AS_TEXT.register_loader(0, TextLoader)


class Failure(Exception):
    """An engine refused a statement, or failed in it."""


@dataclass(frozen=True)
class Reply:
    """Rows as they were sent. Only those that are checked are worth parsing, which unpickling does."""

    types: list[int]
    texts: Rows

    def __reduce__(self) -> tuple[Any, ...]:
        return _parsed, (self.types, self.texts)


def _parsed(types: list[int], texts: Rows) -> Rows:
    loaders = [Transformer().get_loader(oid, pq.Format.TEXT) for oid in types]
    return [tuple(None if text is None else it.load(text.encode()) for it, text in zip(loaders, row)) for row in texts]


def _base64(data: bytes) -> str:
    return base64.b64encode(data).decode()


class Login:
    """A role with the password of the URL's user, and its name for salt.

    Clients are given its SCRAM keys. To derive them at each login would be two thirds of their work, and none of the server's."""

    def __init__(self, url: str, role: str):
        password, salt = str(conninfo.conninfo_to_dict(url)["password"]).encode(), role.encode()
        salted = hashlib.pbkdf2_hmac("sha256", password, salt, SCRAM_ROUNDS)
        client, server = (hmac.digest(salted, name, "sha256") for name in (b"Client Key", b"Server Key"))
        stored = hashlib.sha256(client).digest()
        self.verifier = f"SCRAM-SHA-256${SCRAM_ROUNDS}:{_base64(salt)}${_base64(stored)}:{_base64(server)}"
        self.settings = {"user": role, "scram_client_key": _base64(client), "scram_server_key": _base64(server)}


class Connection:
    """Once it is lost, each method raises OperationalError."""

    def __init__(self, address: str):
        self.pg = pq.PGconn.connect_start(address.encode())

    async def log_in(self) -> None:
        state: int = pq.PollingStatus.WRITING
        while state != pq.PollingStatus.OK:
            await self._ready(or_writable=state == pq.PollingStatus.WRITING)
            if (state := self.pg.connect_poll()) == pq.PollingStatus.FAILED:
                raise psycopg.OperationalError(self.pg.get_error_message())
        self.pg.nonblocking = 1

    async def _ready(self, or_writable: bool = False) -> None:
        loop, socket, ready = asyncio.get_running_loop(), self.pg.socket, asyncio.Event()
        loop.add_reader(socket, ready.set)
        if or_writable:
            loop.add_writer(socket, ready.set)
        try:
            await ready.wait()
        finally:
            loop.remove_reader(socket)
            if or_writable:
                loop.remove_writer(socket)

    async def _flush(self) -> None:
        while self.pg.flush():
            await self._ready(or_writable=True)
            self.pg.consume_input()

    async def _result(self) -> PGresult:
        """The last of what was sent, which is its error if it had one."""
        await self._flush()
        results: list[PGresult] = []
        while not (results and results[-1].status == pq.ExecStatus.COPY_IN):
            while self.pg.is_busy():
                await self._ready()
                self.pg.consume_input()
            if (result := self.pg.get_result()) is None:
                break
            results.append(result)
        if self.pg.status == pq.ConnStatus.BAD:
            raise psycopg.OperationalError(self.pg.get_error_message())
        if results[-1].status == pq.ExecStatus.FATAL_ERROR:
            code = results[-1].error_field(pq.DiagnosticField.SQLSTATE) or b""
            raise Failure(f"{code.decode()}: {results[-1].get_error_message()}")
        return results[-1]

    async def execute(self, statement: Statement) -> Reply:
        """BI tools send their text whole each time, and prepare nothing."""
        if statement.parameters:
            types, values = zip(*statement.parameters)
            self.pg.send_query_params(statement.text.encode(), [value.encode() for value in values], types)
        else:
            self.pg.send_query(statement.text.encode())
        result = await self._result()
        if result.status != pq.ExecStatus.TUPLES_OK:
            return Reply([], [])
        reader = Transformer(AS_TEXT)
        reader.set_pgresult(result)
        return Reply([*map(result.ftype, range(result.nfields))], reader.load_rows(0, result.ntuples, tuple))

    async def copy(self, command: str, rows: pa.Table) -> None:
        stream = pa.BufferOutputStream()
        with pa.ipc.new_stream(stream, rows.schema) as writer:
            writer.write_table(rows, max_chunksize=65_536)
        data = stream.getvalue()
        await self.execute(Statement(command))
        for start in range(0, len(data), COPY_BYTES):
            self.pg.put_copy_data(data[start : start + COPY_BYTES].to_pybytes())
            await self._flush()
        self.pg.put_copy_end()
        await self._result()


class Client:
    def __init__(self, urls: list[str], role: str | None = None, settings: Sequence[str] = ()):
        """Without a role, as the URLs' user. Each setting is NAME=VALUE."""
        login = Login(urls[0], role).settings if role else {}
        options = " ".join(f"-c {setting}" for setting in settings)
        self.addresses = [conninfo.make_conninfo(url, options=options, **login) for url in urls]
        self.idle: dict[str, list[Connection]] = {address: [] for address in self.addresses}
        self.turns = itertools.count()

    async def run(self, action: Callable[[Connection], Awaitable[Result]]) -> Result:
        """On each coordinator in turn. If that one is lost, the action begins again on the next.

        To give an action up is to close its connection, which needs no answer from the server."""
        turn, pause_s = next(self.turns), RECONNECT_S
        while True:
            address = self.addresses[turn % len(self.addresses)]
            connection = self.idle[address].pop() if self.idle[address] else Connection(address)
            try:
                if connection.pg.status != pq.ConnStatus.OK:
                    await connection.log_in()
                return await action(connection)
            except psycopg.OperationalError:
                pass
            finally:
                if connection.pg.transaction_status == pq.TransactionStatus.IDLE:
                    self.idle[address].append(connection)
                else:
                    connection.pg.finish()
            await asyncio.sleep(pause_s)
            turn, pause_s = turn + 1, min(2 * pause_s, RECONNECT_MAX_S)

    async def ask(self, sql: str) -> Rows:
        reply = await self.run(lambda connection: connection.execute(Statement(sql)))
        return _parsed(reply.types, reply.texts)

    async def answer(self, statement: Statement) -> bytes:
        """Its rows, pickled."""
        return pickle.dumps(await self.run(lambda connection: connection.execute(statement)))

    async def copy(self, loads: Sequence[tuple[str, str, pa.Table]]) -> None:
        """One transaction. Each load has its table, further options of COPY, and its rows."""

        async def send(connection: Connection) -> None:
            await connection.execute(Statement("BEGIN"))
            for table, options, rows in loads:
                await connection.copy(f"COPY {table} FROM STDIN (FORMAT arrow, {options})", rows)
            await connection.execute(Statement("COMMIT"))

        await self.run(send)

    async def aclose(self) -> None:
        for connections in self.idle.values():
            while connections:
                connections.pop().pg.finish()
