"""Monday's pages at multiples of the cluster's capacity, beside the feed: how many are still answered within 3 s.

The capacity is what a few clients get who each open their next page when the last has ended. It is measured in a run of
its own, unless --rate gives it. Each overload lasts for --duration, and 20 s at half the capacity follow it.
It fails if an answer is wrong or stale."""

import argparse
import asyncio
import functools
import itertools
import math
import random
import sys
from collections.abc import Iterator
from dataclasses import replace

from monday import command, score, timed
from monday.driver import Driver, Record, Sample
from monday.oracle import Oracle
from monday.setup import SETUPS, Setup
from monday.traffic import Traffic, Visit

GOAL_S, CALM, CALM_S, RECOVERY_S = 3, 0.5, 20, 10
CLIENTS_A_WORKER = 3
# More than clients that wait could open in a second, for each worker.
PAGES_A_WORKER_MAX = 60
# Its first second, its last, and its multiple of the capacity.
Phase = tuple[float, float, float]


async def _waiting_clients(driver: Driver, visits: list[Visit]) -> None:
    left = iter(visits)

    async def client() -> None:
        while driver.now_s() < driver.setup.duration_s:
            await driver.page(next(left), driver.now_s())

    await asyncio.gather(*(client() for _ in range(CLIENTS_A_WORKER * driver.setup.workers)))


def _run(options: argparse.Namespace, setup: Setup, oracle: Oracle, pages: list[timed.Work]) -> Driver:
    oracle.extend(math.ceil(setup.warm_up_s + setup.end_s) + 1)
    with command.engine_of(options, setup, oracle) as engine:
        return command.run_on(engine, timed.run(engine, oracle, setup, pages))


def _capacity(options: argparse.Namespace, setup: Setup, oracle: Oracle) -> float:
    traffic, count = Traffic(oracle.mart, setup.mix), PAGES_A_WORKER_MAX * setup.workers
    warm = round(SETUPS["quick"].rate * setup.warm_up_s)
    visits = [traffic.visit(number < warm) for number in range(math.ceil(count * (setup.warm_up_s + setup.duration_s)))]
    driver = _run(options, setup, oracle, [functools.partial(_waiting_clients, visits=visits)])
    pages = score.between(driver.record.pages, 0, setup.duration_s)
    return (len(pages) - score.failures(pages)) / setup.duration_s


def _arrivals(seed: int, phases: list[Phase], capacity: float) -> Iterator[float]:
    draw = random.Random(f"overload {seed}")
    for at_s, end_s, times in phases:
        while (at_s := at_s + draw.expovariate(times * capacity)) < end_s:
            yield at_s


def figures(record: Record, phase: Phase, capacity: float) -> dict[str, float]:
    (start_s, end_s, _), pages = phase, record.pages
    tiles = score.between(record.tiles, start_s, end_s)
    offered, after = score.between(pages, start_s, end_s), score.between(pages, end_s + RECOVERY_S, end_s + CALM_S)
    in_time = [page for page in offered if page.took_s <= GOAL_S]
    # A page's tiles are all due at its own time.
    timely = {page.due_s for page in in_time}

    def trends(some: list[Sample]) -> float:
        return sum(page.name == "trend" for page in some) / max(len(some), 1)

    return {
        "in_time_of_capacity": round(len(in_time) / (end_s - start_s) / capacity, 2),
        # It does not depend on what other work has left of the host.
        "useful_of_answered_tiles": round(
            sum(tile.due_s in timely for tile in tiles) / max(len(tiles) - score.failures(tiles), 1), 2
        ),
        "trends_of_their_share": round(trends(in_time) / (trends(offered) or 1), 2),
        "failed_of_offered": round(score.failures(offered) / max(len(offered), 1), 2),
        "p95_s_after": round(score.percentile(after, 0.95), 2),
    }


def main() -> None:
    parser = command.parser(__doc__)
    parser.add_argument("--times", default="0.8,1.5,2,4", help="the multiples")
    parser.set_defaults(duration_s=30, parts=["feed"], check=30)
    options = command.arguments(parser)
    setup, multiples = command.setup_of(options), [*map(float, options.times.split(","))]
    command.prepare(options)
    with command.mart_of(options, setup) as oracle:
        capacity = options.rate or _capacity(options, setup, oracle)
        print(f"The capacity is {capacity:.1f} pages a second", flush=True)
        step_s = setup.duration_s + CALM_S
        overloads = [(at, at + setup.duration_s, times) for at, times in zip(itertools.count(0, step_s), multiples)]
        calms = [(-setup.warm_up_s, 0.0, CALM), *((end_s, end_s + CALM_S, CALM) for _, end_s, _ in overloads)]
        traffic, arrivals = Traffic(oracle.mart, setup.mix), _arrivals(options.seed, calms + overloads, capacity)
        visits = [(due_s, traffic.visit(is_warm_up=due_s < 0)) for due_s in sorted(arrivals)]
        setup = replace(setup, rate=capacity * max(multiples) / 2, duration_s=step_s * len(multiples))
        driver = _run(options, setup, oracle, timed.at_their_times(visits, setup))
        checked = command.checked_answers(options, oracle, driver)
    for phase in overloads:
        print(f"times={phase[2]:g}", *map("{0[0]}={0[1]}".format, figures(driver.record, phase, capacity).items()))
    last = {"capacity": round(capacity, 1), "commits_p95_s": round(score.percentile(driver.record.commits, 0.95), 2)}
    last |= {"checked": checked.checked, "wrong": len(checked.problems)} | score.own_figures(driver.record)
    print(*map("{0[0]}={0[1]}".format, last.items()))
    if checked.problems:
        sys.exit("a wrong or stale answer voids the run")
