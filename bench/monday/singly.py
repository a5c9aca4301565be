"""The same pages with one tile at a time, which shows what each kind costs however busy the host is."""

import asyncio
import math
import random
import time
from collections import defaultdict
from collections.abc import Awaitable, Iterator
from dataclasses import dataclass, field, replace

from monday import background, host
from monday.berth import Berth
from monday.driver import Driver
from monday.engines import Engine
from monday.oracle import Oracle
from monday.setup import PATIENCE_S, Setup
from monday.tiles import TileQuery
from monday.traffic import Traffic, Visit

AD_HOC_QUERIES = 8


@dataclass(frozen=True)
class Cost:
    kind: str
    tool: str
    page_class: str
    reuse: str
    habit: str
    cpu_ms: float
    is_answered: bool
    sql: str


@dataclass
class Costs:
    pages: int
    tiles: list[Cost] = field(default_factory=list)
    # Milliseconds of CPU for each commit, job and ad hoc query.
    others: dict[str, list[float]] = field(default_factory=dict)
    # Since the warm-up. No tile has a time at which it is due, so the driver is late by its pauses between them.
    pauses_s: list[float] = field(default_factory=list)
    driver_cores: float = 0
    stolen_share: float = 0

    @property
    def page_ms(self) -> float:
        return sum(tile.cpu_ms for tile in self.tiles) / max(self.pages, 1)

    @property
    def own_figures(self) -> dict[str, float]:
        p99_s = sorted(self.pauses_s)[math.ceil(0.99 * len(self.pauses_s)) - 1] if self.pauses_s else 0
        return host.figures(p99_s, self.driver_cores, self.stolen_share)


def labels_of(visit: Visit) -> tuple[str, str, str, str]:
    return visit.page.dashboard.tool, visit.page_class, visit.reuse, visit.page.dashboard.habit


def visits(traffic: Traffic, pages: int, only: list[str]) -> Iterator[tuple[int, Visit, list[TileQuery]]]:
    """Each page with its number, which is negative in the warm-up, and its chosen tiles."""
    for number in range(-(pages // 2), pages):
        visit = traffic.visit(is_warm_up=number < 0)
        yield number, visit, [it for it in visit.queries if not only or {it.kind, *labels_of(visit)} & set(only)]


class Meter:
    """Each reading begins where the last ended, so work that an engine puts off is counted too."""

    def __init__(self, engine: Engine):
        self.engine, self.spent_s, self.pause_s = engine, sum(engine.cpu_s().values()), 0.0
        self.ended = time.monotonic()

    async def cpu_ms(self, work: Awaitable[object]) -> float:
        self.pause_s = time.monotonic() - self.ended
        await work
        self.ended, before_s = time.monotonic(), self.spent_s
        self.spent_s = sum(self.engine.cpu_s().values())
        return 1000 * (self.spent_s - before_s)


async def run(engine: Engine, oracle: Oracle, setup: Setup, pages: int, only: list[str]) -> tuple[Driver, Costs]:
    """Half as many pages go first, as a warm-up. There are as many pages to a commit as in real time."""
    driver, costs = Driver(engine, oracle.mart, setup), Costs(pages)
    chosen = list(visits(Traffic(oracle.mart, setup.mix), pages, only))
    is_fed = isinstance(engine, Berth) and "feed" in setup.parts
    commits = math.ceil(len(chosen) / setup.rate) * is_fed
    batches = [driver.loads(oracle, setup.version + batch + 1) for batch in range(commits)]
    meter = Meter(engine)

    async def other(name: str, work: Awaitable[object]) -> None:
        costs.others.setdefault(name, []).append(await meter.cpu_ms(work))

    async def open_pages(first: int, end: int) -> None:
        for sent, (number, visit, queries) in enumerate(chosen[first:end], first):
            if is_fed and (made := driver.fed.confirmed - setup.version) <= sent / setup.rate:
                await other("commit", asyncio.wait_for(driver.commit(batches[made]), PATIENCE_S))
            if number < 0 and queries:
                await meter.cpu_ms(driver.page(replace(visit, queries=queries), driver.now_s()))
            for query in queries * (number >= 0):
                answers = len(driver.answers)
                spent_ms = await meter.cpu_ms(driver.ask(query, driver.now_s()))
                sql = query.sql(engine.dialect, oracle.mart.today)
                costs.tiles.append(Cost(query.kind, *labels_of(visit), spent_ms, len(driver.answers) > answers, sql))
                costs.pauses_s.append(meter.pause_s)

    await open_pages(0, pages // 2)
    theft, began_s, own_s = host.Theft(), driver.now_s(), time.thread_time()
    await open_pages(pages // 2, len(chosen))
    costs.stolen_share, costs.driver_cores = theft.share(), (time.thread_time() - own_s) / (driver.now_s() - began_s)
    if isinstance(engine, Berth):
        for job in background.jobs(oracle.mart, 0) * ("jobs" in setup.parts):
            await other("job", driver.job(job, driver.now_s()))
        for number in range(AD_HOC_QUERIES * ("analysts" in setup.parts)):
            asked = background.ad_hoc(oracle.mart, random.Random(number), number)
            await other("ad hoc", driver.ask(asked, driver.now_s(), engine.client("analyst0")))
    return driver, costs


def describe(costs: Costs) -> str:
    lines, total_ms = [], sum(tile.cpu_ms for tile in costs.tiles)
    for heading in ("kind", "tool", "page_class", "reuse", "habit") * bool(costs.tiles):
        groups = defaultdict(list)
        for tile in costs.tiles:
            groups[getattr(tile, heading)].append(tile)
        lines.append(
            f"\n{heading:<14}{'tiles':>7}{'failed':>8}{'CPU ms: mean':>14}{'median':>9}{'most':>9}{'share':>8}"
        )
        for name, tiles in sorted(groups.items(), key=lambda group: -sum(tile.cpu_ms for tile in group[1])):
            spent, failed = sorted(tile.cpu_ms for tile in tiles), sum(not tile.is_answered for tile in tiles)
            figures = f"{sum(spent) / len(spent):>14.1f}{spent[len(spent) // 2]:>9.1f}{spent[-1]:>9.0f}"
            lines.append(f"{name:<14}{len(tiles):>7}{failed:>8}{figures}{sum(spent) / total_ms:>8.1%}")
    lines += [
        "",
        *(
            f"{name}: {sum(spent) / len(spent):.0f} ms of CPU (mean of {len(spent)})"
            for name, spent in costs.others.items()
        ),
    ]
    return "\n".join(lines)
