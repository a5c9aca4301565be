"""A run in real time: pages as they fall due, and everything beside them."""

import asyncio
import math

from monday import background, faults, traffic
from monday.berth import Berth, LocalBerth
from monday.driver import Driver
from monday.engines import Engine
from monday.oracle import Oracle
from monday.setup import Setup

EVICT_EVERY_S = 10


async def run(engine: Engine, oracle: Oracle, setup: Setup) -> Driver:
    oracle.extend(math.ceil(setup.warm_up_s + setup.end_s) + 1)
    arrivals = list(traffic.arrivals(oracle.mart.seed, setup.rate, -setup.warm_up_s, setup.end_s, setup.duration_s))
    driver = Driver(engine, oracle, setup.warm_up_s)
    work = [driver.pages(arrivals), driver.meter(setup.duration_s)]
    if isinstance(engine, Berth):
        if "feed" in setup.parts:
            work += [
                driver.feed(engine, setup.end_s),
                driver.probes(setup.end_s),
                driver.watch_tails(engine, setup.duration_s),
            ]
        if "jobs" in setup.parts:
            work.append(driver.jobs(engine, setup.end_s))
        if "analysts" in setup.parts:
            work += [driver.analyst(engine, number, setup.end_s) for number in range(background.ANALYSTS)]
    if isinstance(engine, LocalBerth):
        work.append(_harm(driver, engine, setup))
        if setup.memory_part:
            work.append(_keep_files_on_disk(driver, engine, setup.end_s))
    await asyncio.gather(*work)
    return driver


async def _harm(driver: Driver, berth: LocalBerth, setup: Setup) -> None:
    if "faults" in setup.parts:
        await faults.inflict(driver, berth, setup.duration_s)
    if "restart" in setup.parts:
        await driver.until(setup.restart_s)
        await faults.restart_workers(driver, berth)


async def _keep_files_on_disk(driver: Driver, berth: LocalBerth, end_s: float) -> None:
    """One host's kernel would cache them all, where the workers' own machines would have no room."""
    while driver.now_s() < end_s:
        await asyncio.gather(asyncio.to_thread(berth.evict_files), asyncio.sleep(EVICT_EVERY_S))
