"""Sends the traffic, and records what came back and when. Second 0 is the end of the warm-up."""

import asyncio
import datetime
import itertools
import math
import pickle
import random
import time
from collections.abc import Awaitable
from dataclasses import dataclass, field

from monday import background
from monday.berth import Berth
from monday.check import Answer, Query
from monday.client import Client, Failure
from monday.engines import Engine
from monday.oracle import Oracle, Rows
from monday.traffic import Traffic, Visit

# A user gives a page up after this long, and an analyst or a scheduler a statement.
PAGE_PATIENCE_S, PATIENCE_S = 60, 300
COMMIT_RETRY_S, JOB_RETRY_S = 0.2, 5
TAIL_EVERY_S = 2
# Errors whose messages begin alike for this long are counted together.
ERROR_PREFIX = 25


@dataclass(frozen=True)
class Sample:
    name: str
    due_s: float
    # Infinite if it failed.
    took_s: float


@dataclass(frozen=True)
class Summaries:
    bytes: int
    # Of the queries that may have one, since the workers started: the rows that one stood for, and the others.
    spared_rows: int
    read_rows: int


@dataclass
class Errors:
    first_message: str
    first_sql: str
    by_kind: dict[str, int] = field(default_factory=dict)

    def __str__(self) -> str:
        kinds = ", ".join(self.by_kind) if len(self.by_kind) < 5 else f"{len(self.by_kind)} kinds"
        return f"{sum(self.by_kind.values())} errors, of {kinds}: {self.first_message[:200]}"


@dataclass
class Record:
    pages: list[Sample] = field(default_factory=list)
    tiles: list[Sample] = field(default_factory=list)
    commits: list[Sample] = field(default_factory=list)
    jobs: list[Sample] = field(default_factory=list)
    ad_hoc: list[Sample] = field(default_factory=list)
    # How late the driver itself was in sending each page.
    delays: list[Sample] = field(default_factory=list)
    # Each lasts until its nodes are back.
    faults: list[Sample] = field(default_factory=list)
    # Seconds, and the bytes that were not sealed then.
    tails: list[tuple[float, int]] = field(default_factory=list)
    # At the same times.
    summaries: list[Summaries] = field(default_factory=list)
    # All else that the workers stored at the end.
    other_bytes: int = 0
    cpu_s: dict[str, float] = field(default_factory=dict)
    errors: dict[str, Errors] = field(default_factory=dict)


def today() -> datetime.date:
    return datetime.datetime.now(datetime.UTC).date()


class Driver:
    def __init__(self, engine: Engine, oracle: Oracle, warm_up_s: float):
        self.engine, self.oracle, self.mart, self.traffic = engine, oracle, oracle.mart, Traffic(oracle.mart)
        self.record, self.start_s, self.zero = Record(), -warm_up_s, time.monotonic() + warm_up_s
        self.answers: list[Answer] = []
        self.confirmed = self.begun = 0

    def now_s(self) -> float:
        return time.monotonic() - self.zero

    async def until(self, at_s: float) -> None:
        await asyncio.sleep(at_s - self.now_s())

    def _note(self, kind: str, error: Exception, sql: str) -> None:
        message = str(error) or "given up"
        errors = self.record.errors.setdefault(message[:ERROR_PREFIX], Errors(message, sql))
        errors.by_kind[kind] = errors.by_kind.get(kind, 0) + 1

    async def _answered(self, query: Query, sql: str, rows: Awaitable[Rows], due_s: float, patience_s: float) -> float:
        """The seconds from when it was due."""
        confirmed, day = self.confirmed, today()
        try:
            got = await asyncio.wait_for(rows, due_s + patience_s - self.now_s())
        except (Failure, TimeoutError) as error:
            self._note(query.kind, error, sql)
            return math.inf
        self.answers.append(
            Answer(query, range(confirmed, self.begun + 1), frozenset([day, today()]), pickle.dumps(got))
        )
        return self.now_s() - due_s

    async def ask(self, query: Query, due_s: float, through: Client | None = None) -> Sample:
        """As a page's tile, unless it goes through another role's client."""
        sql, patience_s = query.sql(self.engine.dialect, today()), PATIENCE_S if through else PAGE_PATIENCE_S
        return Sample(
            query.kind, due_s, await self._answered(query, sql, (through or self.engine).ask(sql), due_s, patience_s)
        )

    async def page(self, visit: Visit, due_s: float) -> None:
        self.record.delays.append(Sample("delay", due_s, self.now_s() - due_s))
        tiles = await asyncio.gather(*(self.ask(query, due_s) for query in visit.queries))
        self.record.tiles += tiles
        self.record.pages.append(Sample(visit.page_class, due_s, max(tile.took_s for tile in tiles)))

    async def pages(self, arrivals: list[float]) -> None:
        visits = ((due_s, self.traffic.visit(is_warm_up=due_s < 0)) for due_s in arrivals)
        async with asyncio.TaskGroup() as tasks:
            for due_s, visit in visits:
                await self.until(due_s)
                tasks.create_task(self.page(visit, due_s))

    async def commit(self, berth: Berth) -> None:
        """The next batch. It is repeated under its label until it is confirmed, so it is committed once."""
        batch, tables = self.confirmed + 1, self.mart.fed_tables()
        changes = await asyncio.to_thread(lambda: [self.oracle.changes(table, batch) for table in tables])
        loads = [
            (f"{self.mart.schema}.{table.name}", f"OPERATION 'op', LABEL 'batch {batch}'", rows)
            for table, rows in zip(tables, changes)
        ]
        self.begun = batch
        while self.confirmed < batch:
            try:
                await berth.client("feed").copy(loads)
                self.confirmed = batch
            except Failure as error:
                self._note("commit", error, f"batch {batch}")
                await asyncio.sleep(COMMIT_RETRY_S)

    async def feed(self, berth: Berth, end_s: float) -> None:
        """A commit is timed from its own second, so a feed that falls behind shows."""
        for due_s in range(math.ceil(self.start_s), math.ceil(end_s)):
            await self.until(due_s)
            try:
                await asyncio.wait_for(self.commit(berth), end_s + PAGE_PATIENCE_S - self.now_s())
                self.record.commits.append(Sample("commit", due_s, self.now_s() - due_s))
            except TimeoutError:
                self.record.commits.append(Sample("commit", due_s, math.inf))

    async def probes(self, end_s: float) -> None:
        draw = random.Random(self.mart.seed)
        while (due_s := self.now_s() + draw.uniform(0, 2)) < end_s:
            await self.until(due_s)
            await self.ask(background.probe(self.mart), due_s)

    async def job(self, berth: Berth, job: background.Job, due_s: float) -> None:
        async def written() -> Rows:
            await berth.client("jobs").ask(job.statement)
            return await berth.client("jobs").ask(job.written)

        # A scheduler tries again, as long as there is time.
        while math.isinf(took_s := await self._answered(job.expected, job.statement, written(), due_s, PATIENCE_S)):
            if self.now_s() + JOB_RETRY_S >= due_s + PATIENCE_S:
                break
            await asyncio.sleep(JOB_RETRY_S)
        self.record.jobs.append(Sample(job.name, due_s, took_s))

    async def jobs(self, berth: Berth, end_s: float) -> None:
        """They are due at even steps through the five minutes, so that a short run has its share of them."""
        async with asyncio.TaskGroup() as tasks:
            for run in itertools.count():
                listed = background.jobs(self.mart, run)
                for number, job in enumerate(listed):
                    due_s = self.start_s + (run + number / len(listed)) * background.JOBS_EVERY_S
                    if due_s >= end_s:
                        return
                    await self.until(due_s)
                    tasks.create_task(self.job(berth, job, due_s))

    async def analyst(self, berth: Berth, number: int, end_s: float) -> None:
        draw, turns = random.Random(f"analyst {self.mart.seed} {number}"), itertools.count(number)
        due_s = self.start_s + background.THINKING_S * number / background.ANALYSTS
        while due_s < end_s:
            await self.until(due_s)
            self.record.ad_hoc.append(
                await self.ask(background.ad_hoc(self.mart, draw, next(turns)), due_s, berth.client(f"analyst{number}"))
            )
            due_s = self.now_s() + background.THINKING_S * draw.uniform(0.5, 1.5)

    async def watch_tails(self, berth: Berth, end_s: float) -> None:
        names = tuple(f"{self.mart.schema}.{table.name}" for table in self.mart.fed_tables())
        sql = f"SELECT sum(tail_bytes) FROM system.storage WHERE table_name IN {names}"
        of_summaries = ", ".join(f"coalesce(sum({column}), 0)" for column in Summaries.__annotations__)
        has_summaries = await berth.client(None).ask(
            "SELECT 1 FROM information_schema.tables WHERE table_schema = 'system' AND table_name = 'summaries'"
        )
        await self.until(0)
        while (at_s := self.now_s()) < end_s:
            try:
                [(tail_bytes,)] = await berth.client(None).ask(sql)
                self.record.tails.append((at_s, int(tail_bytes)))
                if has_summaries:
                    [row] = await berth.client(None).ask(f"SELECT {of_summaries} FROM system.summaries")
                    self.record.summaries.append(Summaries(*map(int, row)))
            except Failure as error:
                self._note("system", error, sql)
            await self.until(at_s + TAIL_EVERY_S)
        if self.record.summaries:
            self.record.other_bytes = await asyncio.to_thread(berth.stored_bytes) - self.record.summaries[-1].bytes

    async def meter(self, end_s: float) -> None:
        await self.until(0)
        before = self.engine.cpu_s()
        await self.until(end_s)
        self.record.cpu_s = {role: seconds - before[role] for role, seconds in self.engine.cpu_s().items()}
