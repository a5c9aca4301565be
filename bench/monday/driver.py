"""Sends the traffic, and records what came back and when. Second 0 is the end of the warm-up."""

import asyncio
import ctypes
import datetime
import itertools
import math
import random
import time
from collections.abc import Awaitable
from dataclasses import dataclass, field
from multiprocessing import sharedctypes

import pyarrow as pa

from monday import background, host, timeline
from monday.berth import Berth
from monday.check import Answer, Query, utc
from monday.client import Client, Failure
from monday.dialects import Statement
from monday.engines import Engine
from monday.mart import Mart
from monday.oracle import Oracle, Rows
from monday.setup import PAGE_PATIENCE_S, PATIENCE_S, Setup
from monday.traffic import Visit

COMMIT_RETRY_S, JOB_RETRY_S = 0.2, 5
TAIL_EVERY_S, TICK_S = 2, 0.02
# Errors whose messages begin alike for this long are counted together.
ERROR_PREFIX = 25
# Of a commit: each table, further options of COPY, and the rows.
Loads = list[tuple[str, str, pa.Table]]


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


@dataclass(frozen=True)
class Strain:
    """Of one of the driver's processes, in the measured time."""

    part: str
    cores: float
    # How long what was ready, such as a reply, had to wait for the process.
    p99_lag_s: float
    most_lag_s: float
    # The share of the time in which it had work and no core.
    starved_share: float


class Progress(ctypes.Structure):
    """The feed's last batches, in memory that all of the driver's processes share."""

    _fields_ = [("begun", ctypes.c_int64), ("confirmed", ctypes.c_int64)]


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
    strains: list[Strain] = field(default_factory=list)
    timelines: list[timeline.Timeline] = field(default_factory=list)
    stolen_share: float = 0
    errors: dict[str, Errors] = field(default_factory=dict)


def today() -> datetime.date:
    return datetime.datetime.now(datetime.UTC).date()


class Driver:
    """One process's part of a run."""

    def __init__(self, engine: Engine, mart: Mart, setup: Setup, fed: Progress | None = None):
        self.engine, self.mart, self.setup, self.record = engine, mart, setup, Record()
        self.fed = fed or sharedctypes.RawValue(Progress, setup.version, setup.version)
        self.answers: list[Answer] = []
        self.start_s, self.zero, self.give_up_s = 0.0, time.monotonic(), math.inf

    def begin(self, at: float) -> None:
        """A run in real time, whose warm-up starts then by the monotonic clock, which is the same in all processes."""
        self.start_s, self.zero, self.give_up_s = -self.setup.warm_up_s, at + self.setup.warm_up_s, self.setup.give_up_s

    def take(self, record: Record, answers: list[Answer]) -> None:
        """Those of another process."""
        self.answers += answers
        for name, samples in vars(record).items():
            if isinstance(samples, list):
                getattr(self.record, name).extend(samples)
        for prefix, errors in record.errors.items():
            counts = self.record.errors.setdefault(prefix, Errors(errors.first_message, errors.first_sql)).by_kind
            counts |= {kind: counts.get(kind, 0) + count for kind, count in errors.by_kind.items()}

    @property
    def berth(self) -> Berth:
        assert isinstance(self.engine, Berth)
        return self.engine

    def now_s(self) -> float:
        return time.monotonic() - self.zero

    async def until(self, at_s: float) -> None:
        if (left_s := at_s - self.now_s()) > 0:
            await asyncio.sleep(left_s)

    def note(self, kind: str, error: Exception, sql: str) -> None:
        message = str(error) or "given up"
        errors = self.record.errors.setdefault(message[:ERROR_PREFIX], Errors(message, sql))
        errors.by_kind[kind] = errors.by_kind.get(kind, 0) + 1

    async def _answered(self, query: Query, second: int, sql: str, rows: Awaitable[bytes], last_s: float) -> float:
        """When it was, or infinity. `second` is that in which its text was written."""
        confirmed = self.fed.confirmed
        try:
            async with asyncio.timeout(last_s - self.now_s()):
                got = await rows
        except (Failure, TimeoutError) as error:
            self.note(query.kind, error, sql)
            return math.inf
        self.answers.append(
            Answer(query, range(confirmed, self.fed.begun + 1), range(second, int(time.time()) + 1), got)
        )
        return self.now_s()

    async def ask(self, query: Query, due_s: float, through: Client | None = None) -> Sample:
        """As a page's tile, unless it goes through another role's client."""
        second, last_s = int(time.time()), min(due_s + (PATIENCE_S if through else PAGE_PATIENCE_S), self.give_up_s)
        statement = query.statement(self.engine.dialect, utc(second))
        rows = (through or self.engine).answer(statement)
        return Sample(query.kind, due_s, await self._answered(query, second, statement.text, rows, last_s) - due_s)

    async def page(self, visit: Visit, due_s: float) -> None:
        self.record.delays.append(Sample("delay", due_s, self.now_s() - due_s))
        tiles = await asyncio.gather(*(self.ask(query, due_s) for query in visit.queries))
        self.record.tiles += tiles
        self.record.pages.append(Sample(visit.page_class, due_s, max(tile.took_s for tile in tiles)))

    async def pages(self, visits: list[tuple[float, Visit]]) -> None:
        async with asyncio.TaskGroup() as tasks:
            for due_s, visit in visits:
                await self.until(due_s)
                tasks.create_task(self.page(visit, due_s))

    def loads(self, oracle: Oracle, batch: int) -> Loads:
        options = f"OPERATION 'op', LABEL 'batch {batch}'"
        return [(f"{self.mart.schema}.{it.name}", options, oracle.changes(it, batch)) for it in self.mart.fed_tables()]

    async def commit(self, loads: Loads) -> None:
        """The next batch. It is repeated under its label until it is confirmed, so it is committed once."""
        self.fed.begun = batch = self.fed.confirmed + 1
        while self.fed.confirmed < batch:
            try:
                await self.berth.client("feed").copy(loads)
                self.fed.confirmed = batch
            except Failure as error:
                self.note("commit", error, f"batch {batch}")
                await asyncio.sleep(COMMIT_RETRY_S)

    async def feed(self, oracle: Oracle) -> None:
        """A commit is timed from its own second, so a feed that falls behind shows. The next one is read meanwhile."""
        seconds, first = range(math.ceil(self.start_s), math.ceil(self.setup.end_s)), self.fed.confirmed + 1
        loads = self.loads(oracle, first)
        try:
            async with asyncio.timeout(self.give_up_s - self.now_s()):
                for batch, due_s in enumerate(seconds, first):
                    following = asyncio.create_task(asyncio.to_thread(self.loads, oracle, batch + 1))
                    await self.until(due_s)
                    await self.commit(loads)
                    self.record.commits.append(Sample("commit", due_s, self.now_s() - due_s))
                    loads = await following
        except TimeoutError:
            self.record.commits += [Sample("commit", due_s, math.inf) for due_s in seconds[len(self.record.commits) :]]

    async def probes(self) -> None:
        draw = random.Random(self.mart.seed)
        while (due_s := self.now_s() + draw.uniform(0, 2)) < self.setup.end_s:
            await self.until(due_s)
            await self.ask(background.probe(self.mart), due_s)

    async def job(self, job: background.Job, due_s: float) -> None:
        last_s = due_s + PATIENCE_S if due_s < self.setup.duration_s else min(due_s + PATIENCE_S, self.give_up_s)

        async def written() -> bytes:
            await self.berth.client("jobs").ask(job.statement)
            return await self.berth.client("jobs").answer(Statement(job.written))

        # A scheduler tries again, as long as there is time.
        while math.isinf(
            at_s := await self._answered(job.expected, int(time.time()), job.statement, written(), last_s)
        ):
            if self.now_s() + JOB_RETRY_S >= last_s:
                break
            await asyncio.sleep(JOB_RETRY_S)
        self.record.jobs.append(Sample(job.name, due_s, at_s - due_s))

    async def jobs(self) -> None:
        """They are due at even steps through the five minutes, so that a short run has its share of them."""
        async with asyncio.TaskGroup() as tasks:
            for run in itertools.count():
                listed = background.jobs(self.mart, run)
                for number, job in enumerate(listed):
                    due_s = self.start_s + (run + number / len(listed)) * background.JOBS_EVERY_S
                    if due_s >= self.setup.end_s:
                        return
                    await self.until(due_s)
                    tasks.create_task(self.job(job, due_s))

    async def analysts(self) -> None:
        await asyncio.gather(*map(self._analyst, range(background.ANALYSTS)))

    async def _analyst(self, number: int) -> None:
        draw, turns = random.Random(f"analyst {self.mart.seed} {number}"), itertools.count(number)
        due_s = self.start_s + background.THINKING_S * number / background.ANALYSTS
        while due_s < self.setup.end_s:
            await self.until(due_s)
            query = background.ad_hoc(self.mart, draw, next(turns))
            self.record.ad_hoc.append(await self.ask(query, due_s, self.berth.client(f"analyst{number}")))
            due_s = self.now_s() + background.THINKING_S * draw.uniform(0.5, 1.5)

    async def watch_tails(self) -> None:
        async def ask(sql: str) -> Rows:
            return await asyncio.wait_for(self.berth.client(None).ask(sql), self.give_up_s - self.now_s())

        names = tuple(f"{self.mart.schema}.{table.name}" for table in self.mart.fed_tables())
        sql = f"SELECT sum(tail_bytes) FROM system.storage WHERE table_name IN {names}"
        of_summaries = ", ".join(f"coalesce(sum({column}), 0)" for column in Summaries.__annotations__)
        has_summaries = await ask(
            "SELECT 1 FROM information_schema.tables WHERE table_schema = 'system' AND table_name = 'summaries'"
        )
        await self.until(0)
        while (at_s := self.now_s()) < self.setup.duration_s:
            try:
                [(tail_bytes,)] = await ask(sql)
                self.record.tails.append((at_s, int(tail_bytes)))
                if has_summaries:
                    [row] = await ask(f"SELECT {of_summaries} FROM system.summaries")
                    self.record.summaries.append(Summaries(*map(int, row)))
            except (Failure, TimeoutError) as error:
                self.note("system", error, sql)
            await self.until(at_s + TAIL_EVERY_S)
        if self.record.summaries:
            self.record.other_bytes = await asyncio.to_thread(self.berth.stored_bytes) - self.record.summaries[-1].bytes

    async def follow_tiles(self) -> None:
        await self.until(0)
        self.record.timelines = await asyncio.to_thread(
            timeline.sample,
            self.berth.cluster.coordinators[0],
            f"{self.mart.schema}_pages",
            lambda: self.now_s() > self.setup.duration_s,
        )

    async def meter(self) -> None:
        await self.until(0)
        before, theft = self.engine.cpu_s(), host.Theft()
        await self.until(self.setup.duration_s)
        self.record.cpu_s = {role: seconds - before[role] for role, seconds in self.engine.cpu_s().items()}
        self.record.stolen_share = theft.share()

    async def watch_itself(self, part: str) -> None:
        # A peer has this process's other threads.
        cpu_s = time.process_time if isinstance(self.engine, Berth) else time.thread_time
        await self.until(0)
        before_s, starved_s, lags = cpu_s(), host.starved_s(), []
        # Every tick counts, so that a long stop weighs as much as it lasted.
        for tick in range(1, math.ceil(self.setup.duration_s / TICK_S) + 1):
            await self.until(tick * TICK_S)
            lags.append(self.now_s() - tick * TICK_S)
        lags.sort()
        cores, starved = (cpu_s() - before_s) / self.now_s(), (host.starved_s() - starved_s) / self.now_s()
        self.record.strains.append(Strain(part, cores, lags[math.ceil(0.99 * len(lags)) - 1], lags[-1], starved))
