"""The same pages with one tile at a time, which shows what each kind costs however busy the host is."""

import math
import random
from collections import defaultdict
from collections.abc import Awaitable, Iterator
from dataclasses import dataclass, field, replace

from monday import background
from monday.berth import Berth
from monday.driver import Driver
from monday.engines import Engine
from monday.oracle import Oracle
from monday.setup import Setup
from monday.tiles import TileQuery
from monday.traffic import Traffic, Visit

AD_HOC_QUERIES = 8


@dataclass(frozen=True)
class Cost:
    kind: str
    tool: str
    page_class: str
    reuse: str
    cpu_ms: float
    is_answered: bool
    sql: str


@dataclass
class Costs:
    pages: int
    tiles: list[Cost] = field(default_factory=list)
    # Milliseconds of CPU for each commit, job and ad hoc query.
    others: dict[str, list[float]] = field(default_factory=dict)

    @property
    def page_ms(self) -> float:
        return sum(tile.cpu_ms for tile in self.tiles) / max(self.pages, 1)


def labels_of(visit: Visit) -> tuple[str, str, str]:
    return visit.page.dashboard.tool, visit.page_class, visit.reuse


def visits(traffic: Traffic, pages: int, only: list[str]) -> Iterator[tuple[int, Visit, list[TileQuery]]]:
    """Each page with its number, which is negative in the warm-up, and its chosen tiles."""
    for number in range(-(pages // 2), pages):
        visit = traffic.visit(is_warm_up=number < 0)
        yield number, visit, [it for it in visit.queries if not only or {it.kind, *labels_of(visit)} & set(only)]


async def run(engine: Engine, oracle: Oracle, setup: Setup, pages: int, only: list[str]) -> tuple[Driver, Costs]:
    """Half as many pages go first, as a warm-up. There are as many pages to a commit as in real time."""
    oracle.extend(math.ceil(1.5 * pages / setup.rate) + 1)
    driver, costs = Driver(engine, oracle, 0), Costs(pages)

    async def cpu_ms(work: Awaitable[object]) -> float:
        before_s = sum(engine.cpu_s().values())
        await work
        return 1000 * (sum(engine.cpu_s().values()) - before_s)

    async def other(name: str, work: Awaitable[object]) -> None:
        costs.others.setdefault(name, []).append(await cpu_ms(work))

    for sent, (number, visit, queries) in enumerate(visits(driver.traffic, pages, only)):
        if isinstance(engine, Berth) and "feed" in setup.parts and driver.confirmed <= sent / setup.rate:
            await other("commit", driver.commit(engine))
        if number < 0 and queries:
            await driver.page(replace(visit, queries=queries), driver.now_s())
        for query in queries * (number >= 0):
            answers = len(driver.answers)
            spent_ms = await cpu_ms(driver.ask(query, driver.now_s()))
            costs.tiles.append(
                Cost(
                    query.kind,
                    *labels_of(visit),
                    spent_ms,
                    len(driver.answers) > answers,
                    query.sql(engine.dialect, oracle.mart.today),
                )
            )
    if isinstance(engine, Berth):
        for job in background.jobs(oracle.mart, 0) * ("jobs" in setup.parts):
            await other("job", driver.job(engine, job, driver.now_s()))
        for number in range(AD_HOC_QUERIES * ("analysts" in setup.parts)):
            asked = background.ad_hoc(oracle.mart, random.Random(number), number)
            await other("ad hoc", driver.ask(asked, driver.now_s(), engine.client("analyst0")))
    return driver, costs


def describe(costs: Costs) -> str:
    lines, total_ms = [], sum(tile.cpu_ms for tile in costs.tiles)
    for heading in ("kind", "tool", "page_class", "reuse") * bool(costs.tiles):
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
