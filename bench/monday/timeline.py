"""Where a tile's time goes, from the coordinators' own records of a sample of tiles.

    planning | queued | version | stage 1: half done, 90% done, last done | stage 2 ... | result

A stage is one fragment's attempts. Only the chain of stages that the tile waited for is counted, so the parts add up to its time."""

import base64
import json
import math
import random
import ssl
import statistics
import time
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from psycopg import conninfo

from programs import Node

SAMPLE_EVERY_S, TILES_A_SAMPLE = 0.5, 3
# The last attempt is unlike its stage's median if it took this many times as much.
UNLIKE = 3
PHASES = ("planning", "queued", "version and placement", "to half", "half to 90%", "90% to the last", "between, result")
Json = dict[str, Any]


@dataclass(frozen=True)
class Stage:
    """Times are milliseconds from its first attempt's start."""

    outline: str
    attempts: int
    half: float
    most: float
    last: float
    # Summed over the attempts that had ended by `most`. The rest of their time, messages were on their way.
    computing: float
    waiting: float
    travelling: float
    last_worker: str
    last_cause: str


@dataclass(frozen=True)
class Timeline:
    sql: str
    # Milliseconds, by PHASES.
    phases: list[float]
    cpu_ms: float
    stages: list[Stage]

    @property
    def took_ms(self) -> float:
        return sum(self.phases)


def _rank(values: list[float], part: float) -> float:
    return sorted(values)[math.ceil(part * len(values)) - 1]


def _cause(last: Json, done: list[Json]) -> str:
    def usual(name: str) -> float:
        return max(statistics.median(it["usage"][name] for it in done), 1)

    used, took_us = last["usage"], last["ended_us"] - last["started_us"]
    if last["cause"] != "First":
        return "a retry or a hedge"
    if len(done) == 1:
        return "the only one"
    if took_us > 2 * used["wall_us"]:
        return "its messages were slow"
    if used["scanned_rows"] >= UNLIKE * usual("scanned_rows"):
        return "more rows"
    if used["wall_us"] > 2 * used["cpu_us"]:
        return "waited on its worker"
    return "more CPU for as many rows" if used["cpu_us"] >= UNLIKE * usual("cpu_us") else "like the others"


def _stage(outline: str, done: list[Json], began_us: int, workers: list[str]) -> Stage:
    ends = [(it["ended_us"] - began_us) / 1000 for it in done]
    early = [it for it, end in zip(done, ends) if end <= _rank(ends, 0.9)]
    wall = sum(it["usage"]["wall_us"] for it in early) / 1000
    computing = min(sum(it["usage"]["cpu_us"] for it in early) / 1000, wall)
    travelling = sum(it["ended_us"] - it["started_us"] for it in early) / 1000 - wall
    last = max(done, key=lambda it: it["ended_us"])
    times = _rank(ends, 0.5), _rank(ends, 0.9), max(ends), computing, wall - computing, travelling
    return Stage(outline, len(done), *times, workers[last["worker"]], _cause(last, done))


def timeline_of(query: Json, workers: list[str]) -> Timeline:
    done: dict[int, list[Json]] = defaultdict(list)
    began_us: dict[int, int] = {}
    for attempt in query["attempts"]:
        began_us.setdefault(attempt["fragment"], attempt["started_us"])
        if attempt["state"] == "Done":
            done[attempt["fragment"]].append(attempt)
    ended_us = {fragment: max(it["ended_us"] for it in attempts) for fragment, attempts in done.items()}
    stages: list[Stage] = []
    first_us = query["elapsed_us"]
    while earlier := [fragment for fragment, end_us in ended_us.items() if end_us <= first_us]:
        fragment = max(earlier, key=ended_us.__getitem__)
        first_us = began_us[fragment]
        stages.insert(0, _stage(query["fragments"][fragment]["outline"], done[fragment], first_us, workers))
        del ended_us[fragment]
    planning, queued = query["planned_us"] / 1000, query["queued_us"] / 1000
    half, most, last = (sum(getattr(it, name) for it in stages) for name in ("half", "most", "last"))
    phases = [planning, queued, first_us / 1000 - planning - queued, half, most - half, last - most]
    phases.append(query["elapsed_us"] / 1000 - sum(phases))
    return Timeline(query["text"], phases, query["totals"]["cpu_us"] / 1000, stages)


class Console:
    """One coordinator's, as the URL's user. On another machine it needs TLS, and so the URL's `sslrootcert`."""

    def __init__(self, coordinator: Node):
        login = conninfo.conninfo_to_dict(coordinator.url or "")
        authority = login.get("sslrootcert")
        tls = ssl.create_default_context(cafile=str(authority)) if authority else None
        self.opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls)
        )
        self.address = f"{coordinator.http}/console/api/".replace("http:", "https:" if tls else "http:")
        self.login = "Basic " + base64.b64encode(f"{login['user']}:{login['password']}".encode()).decode()
        self.login = "Bearer " + self.ask("login", "POST")["token"]

    def ask(self, path: str, method: str = "GET") -> Any:
        request = urllib.request.Request(self.address + path, headers={"Authorization": self.login}, method=method)
        with self.opener.open(request, timeout=10) as reply:
            return json.load(reply)


def sample(coordinator: Node, role: str, is_over: Callable[[], bool]) -> list[Timeline]:
    """Tiles are drawn from the latest to begin, and followed to their end, so that slow ones have their true share."""
    console, draw, timelines = Console(coordinator), random.Random(0), []
    followed: list[str] = []
    seen: set[str] = set()
    while not is_over():
        time.sleep(SAMPLE_EVERY_S)
        try:
            latest = [it["id"] for it in console.ask(f"queries?containing={role}") if it["id"] not in seen]
            seen.update(latest)
            followed += draw.sample(latest, min(TILES_A_SAMPLE, len(latest)))
            for name in followed.copy():
                shown = console.ask(f"queries/{name}")
                state = shown and shown["query"]["state"]
                if state == "Finished":
                    timelines.append(timeline_of(shown["query"], [it["name"] for it in shown["workers"]]))
                if state not in ("Planning", "Queued", "Running"):
                    followed.remove(name)
        except OSError:
            continue
    return timelines


def describe(timelines: list[Timeline]) -> str:
    """Means over the tiles around the median, and over the slowest hundredth."""
    ordered, count = sorted(timelines, key=lambda it: it.took_ms), len(timelines)
    groups = {"typical": ordered[count * 2 // 5 : count * 3 // 5 + 1], "slowest 1%": ordered[count * 99 // 100 :]}
    groups["all"] = ordered
    rows: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
    for name, tiles in groups.items():
        stages = [stage for tile in tiles for stage in tile.stages]
        for tile in tiles:
            figures = {"in all": tile.took_ms, **dict(zip(PHASES, tile.phases)), "workers' CPU": tile.cpu_ms}
            for figure, value in figures.items():
                rows[f"ms: {figure}"][name] += value / len(tiles)
        rows["stages waited for"][name] = len(stages) / len(tiles)
        rows["their attempts"][name] = sum(it.attempts for it in stages) / len(tiles)
        spent = {use: sum(getattr(it, use) for it in stages) for use in ("computing", "waiting", "travelling")}
        for use, value in spent.items():
            rows[f"% up to the 90%: {use}"][name] = 100 * value / (sum(spent.values()) or 1)
        tail = sum(it.last - it.most for it in stages) or 1
        for stage in stages:
            rows[f"% of the tail: {stage.last_cause}"][name] += 100 * (stage.last - stage.most) / tail
    lines = [f"\n{f'of {count} tiles':<44}" + "".join(f"{name:>12}" for name in groups)]
    lines += [f"{row:<44}" + "".join(f"{values[name]:>12.1f}" for name in groups) for row, values in rows.items()]
    tails: Counter[str] = Counter()
    for stage in (stage for tile in ordered for stage in tile.stages):
        tails[stage.last_worker] += round(1000 * (stage.last - stage.most))
    shares = (f"{worker} {tail_us / (tails.total() or 1):.0%}" for worker, tail_us in tails.most_common(6))
    return "\n".join([*lines, "the tail, by the worker that was last: " + ", ".join(shares)])
