"""The faults of a run, one after another, and then the restart of all workers."""

import asyncio
import contextlib
import math
import random
import shutil
from collections.abc import AsyncIterator

from monday.berth import LocalBerth
from monday.driver import Driver, Sample
from monday.traffic import PEAK, PEAK_EVERY_S

# Of half an hour. A shorter run has faults that are as much shorter.
FULL_RUN_S, CUT_S, DEAD_S = 1800, 60, 30


async def harm(driver: Driver, berth: LocalBerth) -> None:
    """If a node does not come back in the run's time, its fault is recorded as endless, and no other follows."""
    setup = driver.setup
    try:
        async with asyncio.timeout(setup.last_s - driver.now_s()):
            if "faults" in setup.parts:
                await _inflict(driver, berth, setup.duration_s)
            if "restart" in setup.parts:
                await _restart_workers(driver, berth, setup.restart_s)
    except (TimeoutError, ChildProcessError) as error:
        driver.note("fault", error, "berth up")


async def _inflict(driver: Driver, berth: LocalBerth, duration_s: float) -> None:
    draw, part = random.Random(f"faults {driver.mart.seed}"), min(duration_s / FULL_RUN_S, 1)
    zones: dict[str, str] = dict(await berth.client(None).ask("SELECT name, zone FROM system.workers"))

    # It begins just after the first peak has.
    workers, zone = berth.nodes("worker"), draw.choice(sorted(zones.values()))
    cut = draw.sample([node for node in workers if zones[node["name"]] == zone], max(round(len(workers) / 15), 1))
    async with _fault(
        driver, (PEAK[0] + 0.01) * min(PEAK_EVERY_S, duration_s), "cut off " + ", ".join(it["name"] for it in cut)
    ):
        with berth.cut_off(cut):
            await asyncio.sleep(CUT_S * part)

    coordinator = draw.choice(berth.nodes("coordinator"))
    async with _fault(driver, 0.6 * duration_s, f"killed {coordinator['name']}"):
        await berth.kill(coordinator)
        await asyncio.sleep(DEAD_S * part)
        await berth.start_the_dead()

    worker = draw.choice(berth.nodes("worker"))
    async with _fault(driver, 0.75 * duration_s, f"destroyed and refilled {worker['name']}"):
        await berth.kill(worker)
        await asyncio.to_thread(shutil.rmtree, worker["data_dir"])
        await asyncio.sleep(DEAD_S * part)
        await berth.start_the_dead()


async def _restart_workers(driver: Driver, berth: LocalBerth, at_s: float) -> None:
    async with _fault(driver, at_s, "restarted all workers"):
        await asyncio.gather(*map(berth.kill, berth.nodes("worker")))
        await asyncio.to_thread(berth.evict_files)
        await berth.start_the_dead()


@contextlib.asynccontextmanager
async def _fault(driver: Driver, at_s: float, what: str) -> AsyncIterator[None]:
    await driver.until(at_s)
    began_s = driver.now_s()
    driver.record.faults.append(Sample(what, began_s, math.inf))
    yield
    driver.record.faults[-1] = Sample(what, began_s, driver.now_s() - began_s)
