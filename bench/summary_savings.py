"""What summaries save of the workers' CPU time on Monday's pages, under its feed.

Each tile runs under EXPLAIN ANALYZE with `berth.query_cache` on and off in turn, so the pairs compare on a busy host."""

import argparse
import asyncio
import contextlib
import json
import math
import re
import sys
from collections import defaultdict
from dataclasses import asdict, dataclass

from monday import command, singly
from monday.berth import Berth
from monday.client import Failure
from monday.driver import Driver
from monday.oracle import Oracle
from monday.setup import Setup
from monday.traffic import Traffic


@dataclass(frozen=True)
class Pair:
    kind: str
    page_class: str
    reuse: str
    outcome: str
    off_ms: float
    on_ms: float
    sql: str
    plan: str


def outcome_of(plan: str) -> str:
    hits, misses = (sum(map(int, re.findall(rf"(\d+) {word}", plan))) for word in ("hits?", "miss"))
    if hits or misses:
        return "hits and misses" if hits and misses else "only hits" if hits else "only misses"
    reason = re.search("no summary, since (.*)", plan)
    return reason[1] if reason else "no summary"


async def explained(berth: Berth, sql: str) -> tuple[float, str]:
    try:
        plan = "\n".join(line for (line,) in await berth.ask(f"EXPLAIN ANALYZE {sql}"))
    except Failure as failure:
        print(failure, sql, file=sys.stderr)
        return math.nan, ""
    return float(re.findall(r"([\d.]+) ms of CPU on workers", plan)[-1]), plan


async def replay(on: Berth, oracle: Oracle, setup: Setup, options: argparse.Namespace, one_in: int) -> list[Pair]:
    oracle.extend(math.ceil(1.5 * options.pages / setup.rate) + 1)
    driver, off = Driver(on, oracle.mart, setup), Berth(on.cluster, on.schema, ["berth.query_cache=off"])
    pairs: list[Pair] = []
    async with contextlib.aclosing(on), contextlib.aclosing(off):
        visits = singly.visits(Traffic(oracle.mart, setup.mix), options.pages, options.only)
        for sent, (number, visit, queries) in enumerate(visits):
            if driver.fed.confirmed <= sent / setup.rate:
                await driver.commit(driver.loads(oracle, driver.fed.confirmed + 1))
            for query in (query for query in queries if query.tile.seed % one_in == 0):
                sql = query.sql(on.dialect, oracle.mart.today)
                if number < 0:
                    await explained(on, sql)
                    continue
                # The second of a pair finds the processor's caches warm.
                runs = {berth: await explained(berth, sql) for berth in ([on, off] if len(pairs) % 2 else [off, on])}
                (on_ms, plan), (off_ms, _) = runs[on], runs[off]
                pairs.append(
                    Pair(query.kind, visit.page_class, visit.reuse, outcome_of(plan), off_ms, on_ms, sql, plan)
                )
    return [pair for pair in pairs if not math.isnan(pair.on_ms + pair.off_ms)]


def describe(pairs: list[Pair]) -> None:
    for heading in ("kind", "page_class", "reuse", "outcome"):
        groups = defaultdict(list)
        for pair in pairs:
            groups[getattr(pair, heading)].append(pair)
        print(f"\n{heading:<36}{'tiles':>7}{'ms: off':>10}{'on':>8}{'saved':>8}")
        for name, own in [*sorted(groups.items()), ("all", pairs)]:
            off_ms, on_ms = sum(pair.off_ms for pair in own), sum(pair.on_ms for pair in own)
            print(f"{name:<36}{len(own):>7}{off_ms:>10.0f}{on_ms:>8.0f}{1 - on_ms / max(off_ms, 0.1):>8.0%}")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Other options are those of `run monday`, such as --pages.", allow_abbrev=False
    )
    parser.add_argument("--one-in", type=int, default=1, help="of the dashboards' tiles, so that a long run is quick")
    own, sys.argv[1:] = parser.parse_known_args()
    options = command.arguments(command.parser(__doc__))
    setup = command.setup_of(options)
    with command.mart_of(options, setup) as oracle, command.engine_of(options, setup, oracle) as engine:
        assert isinstance(engine, Berth)
        pairs = asyncio.run(replay(engine, oracle, setup, options, own.one_in))
    describe(pairs)
    if options.json:
        options.json.write_text(json.dumps([*map(asdict, pairs)]))
