"""A run in real time: pages as they fall due, and everything beside them.

The pages, the feed, the jobs and the analysts have processes of their own, so that none waits for another's work.
This one makes the faults, and watches."""

import asyncio
import contextlib
import functools
import gc
import multiprocessing
import time
from collections.abc import Awaitable, Callable
from multiprocessing.connection import Connection
from typing import Any

from monday import faults, traffic
from monday.berth import Berth, LocalBerth
from monday.driver import Driver, Progress
from monday.engines import Engine
from monday.mart import Mart
from monday.oracle import Oracle
from monday.setup import Setup

EVICT_EVERY_S = 10
# For a process to begin, or to hand its record over.
HANDOVER_S = 120
Work = Callable[[Driver], Awaitable[None]]


def at_their_times(visits: list[tuple[float, traffic.Visit]], setup: Setup) -> list[Work]:
    count = setup.page_processes
    return [functools.partial(Driver.pages, visits=visits[first::count]) for first in range(count)]


def _usual_pages(mart: Mart, setup: Setup) -> list[Work]:
    pages = traffic.Traffic(mart, setup.mix)
    arrivals = traffic.arrivals(mart.seed, setup.rate, -setup.warm_up_s, setup.end_s, setup.duration_s)
    return at_their_times([(due_s, pages.visit(is_warm_up=due_s < 0)) for due_s in arrivals], setup)


async def run(engine: Engine, oracle: Oracle, setup: Setup, pages: list[Work] | None = None) -> Driver:
    """The oracle must have the whole run's commits. Each of `pages` is one process's."""
    driver, pages = Driver(engine, oracle.mart, setup), pages or _usual_pages(oracle.mart, setup)
    if not isinstance(engine, Berth):
        driver.begin(time.monotonic())
        await asyncio.gather(*(work(driver) for work in pages), driver.meter(), driver.watch_itself("pages"))
        return driver

    beside: dict[str, Work] = {
        "feed": functools.partial(Driver.feed, oracle=oracle),
        "jobs": Driver.jobs,
        "analysts": Driver.analysts,
    }
    parts = [(name, work) for name, work in beside.items() if name in setup.parts]
    parts += [("timeline", Driver.follow_tiles)] * setup.timeline
    parts += [("pages", work) for work in pages]
    with contextlib.ExitStack() as stack:
        pipes = [_start(stack, name, work, driver) for name, work in parts]
        for pipe in pipes:
            _receive(pipe, HANDOVER_S)
        began = time.monotonic()
        for pipe in pipes:
            pipe.send(began)
        driver.begin(began)
        await asyncio.gather(*_own_work(driver, engine, setup))
        for pipe in pipes:
            driver.take(*_receive(pipe, max(setup.last_s - driver.now_s(), 0) + HANDOVER_S))
    return driver


def _own_work(driver: Driver, berth: Berth, setup: Setup) -> list[Awaitable[None]]:
    work: list[Awaitable[None]] = [driver.meter(), driver.watch_itself("control")]
    if "feed" in setup.parts:
        work += [driver.probes(), driver.watch_tails()]
    if isinstance(berth, LocalBerth):
        work.append(faults.harm(driver, berth))
        if setup.memory_part:
            work.append(_keep_files_on_disk(driver, berth, setup.end_s))
    return work


def _start(stack: contextlib.ExitStack, name: str, work: Work, driver: Driver) -> Connection:
    spawn, berth = multiprocessing.get_context("spawn"), driver.berth
    ours, theirs = spawn.Pipe()
    clients = Berth(berth.cluster, berth.schema, berth.settings)
    process = spawn.Process(target=_serve, args=(theirs, name, work, clients, driver.mart, driver.setup, driver.fed))
    with theirs:
        process.start()
    stack.callback(process.join)
    stack.callback(process.kill)
    return ours


def _receive(pipe: Connection, within_s: float) -> Any:
    if not pipe.poll(within_s):
        raise TimeoutError("one of the driver's processes does not answer")
    return pipe.recv()


def _serve(pipe: Connection, name: str, work: Work, berth: Berth, mart: Mart, setup: Setup, fed: Progress) -> None:
    async def closing() -> None:
        async with contextlib.aclosing(berth):
            await asyncio.gather(work(driver), driver.watch_itself(name))

    driver = Driver(berth, mart, setup, fed)
    # Or each full collection would stop for the whole run's pages.
    gc.freeze()
    pipe.send(None)
    driver.begin(pipe.recv())
    asyncio.run(closing())
    pipe.send((driver.record, driver.answers))


async def _keep_files_on_disk(driver: Driver, berth: LocalBerth, end_s: float) -> None:
    """One host's kernel would cache them all, where the workers' own machines would have no room."""
    while driver.now_s() < end_s:
        await asyncio.gather(asyncio.to_thread(berth.evict_files), asyncio.sleep(EVICT_EVERY_S))
