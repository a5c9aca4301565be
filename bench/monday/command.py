"""Whole dashboards of BI tools' SQL, timed to their last tile, beside a feed, jobs, analysts and faults.

It fails if an answer is wrong or stale. bench/monday/README.md has the workload and what passes."""

import argparse
import asyncio
import contextlib
import json
import math
import os
import resource
import signal
import sys
import tempfile
import time
from collections.abc import Awaitable, Iterator
from dataclasses import asdict, replace
from pathlib import Path
from typing import Any, TypeVar

import clones
import lab
import programs
from monday import berth, host, score, singly, timed, timeline
from monday.check import Checked, check
from monday.dialects import POSTGRES
from monday.driver import Driver, today
from monday.engines import PEERS, Engine
from monday.load import load, version_of
from monday.mart import Mart
from monday.oracle import Oracle
from monday.setup import PARTS, SETUPS, Setup
from monday.traffic import MIXES, Traffic

# A worker's default settings, as parts of its machine's memory.
MEMORY_DEFAULTS = {"memory": 0.45, "cache": 0.3}
# The search ends when a rate that passes is this near one that does not, or when even the least fails.
SEARCH_RATIO, LEAST_RATE = 1.15, 0.1
# The processes for pages that share one of the driver's cores. The feed, the jobs and the analysts have another.
PROCESSES_A_CORE = 3
Report = dict[str, Any]
Result = TypeVar("Result")


def parser(description: str | None) -> argparse.ArgumentParser:
    def names(text: str) -> list[str]:
        return text.split(",")

    parser = argparse.ArgumentParser(description=description, allow_abbrev=False)
    add = parser.add_argument
    add("setup", nargs="?", choices=SETUPS, default="quick")
    add("--engine", choices=["berth", *PEERS], default="berth", help="a peer gets the pages alone")
    add(
        "--url", type=names, help="the coordinators of a running cluster. A run goes on with the mart of an earlier one"
    )
    add("--seed", type=int, default=1)
    add("--rows", type=lambda text: int(float(text)), help="of facts, such as 3e6")
    add("--feed-rows", type=int, help="a second")
    add("--workers", type=int, help="or a peer's cores")
    add("--rate", type=float, help="pages a second")
    add("--warm-up", dest="warm_up_s", type=float, metavar="SECONDS")
    add("--duration", dest="duration_s", type=float, metavar="SECONDS")
    add("--with", dest="parts", type=names, help=f"only these beside the pages: {','.join(PARTS)}, or nothing")
    add("--mix", choices=MIXES, help="few-repeats: a fifth of the pages repeat. unseen, with --singly: all are new")
    add("--timeline", action="store_true", help="say where the time of a sample of tiles went")
    add("--search", action="store_true", help="for the highest rate at which the pages pass")
    add(
        "--singly",
        action="store_true",
        help="one tile at a time, for the CPU of each kind; with the feed alone by default",
    )
    add("--pages", type=int, default=300, help="for --singly, and for twice the years")
    add("--only", type=names, default=[], help="with --singly: kinds of tile, tools, classes of page or habits")
    add("--no-reuse", action="store_true", help="no stored results, cached partials or summaries")
    add("--set", action="append", default=[], metavar="NAME=VALUE", help="in every session")
    add(
        "--no-pin",
        action="store_true",
        help="for a shared host: a worker has one thread for queries, but may use over a core",
    )
    add("--driver-cores", type=int, help="its own; by default one, and one more for each 24 pages a second")
    add("--check", type=float, default=120, metavar="SECONDS", help="the time for checking answers; inf checks all")
    add("--cores", type=int, default=len(os.sched_getaffinity(0)), help="for making the rows and checking answers")
    add("--keep", action="store_true", help="keep the loaded data: further runs today load nothing")
    add("--data", type=lambda text: Path(text).resolve(), metavar="DIR", help="keep it here, for every build to share")
    add("--up", action="store_true", help="keep the cluster up until this is interrupted; it may have --with feed")
    add("--dump", action="store_true", help="only print the tiles that --singly would time, one to a line")
    add("--json", type=Path, help="write the report here, with every sample")
    add("--no-build", action="store_true", help="use the binary that is in target/release")
    return parser


def arguments(parser: argparse.ArgumentParser) -> argparse.Namespace:
    options = parser.parse_args()
    if unknown := set(options.parts or []) - {*PARTS, "nothing"}:
        parser.error(f"--with does not know {', '.join(unknown)}")
    options.singly |= options.setup == "dense"
    if options.mix == "unseen" and not (options.singly or options.dump):
        parser.error("--mix unseen needs --singly")
    if options.setup in ("marts", "fleet") and not options.url:
        parser.error(f"{options.setup} needs --url")
    if options.engine in PEERS and (options.up or options.url):
        parser.error("--up and --url are for Berth")
    if options.search and (options.url or options.singly):
        parser.error("--search goes with neither --url nor --singly")
    return options


def setup_of(options: argparse.Namespace) -> Setup:
    given = {
        name: value for name, value in vars(options).items() if name in Setup.__annotations__ and value is not None
    }
    wanted = options.parts or (["feed"] if options.singly else PARTS[:4] if options.search else PARTS)
    possible = () if options.engine in PEERS else PARTS[:3] if options.url else PARTS
    given["parts"] = tuple(part for part in possible if part in wanted)
    return replace(SETUPS[options.setup], **given)


def _folder(mart: Mart, under: Path) -> Path:
    return under / "-".join(map(str, ["monday", *asdict(mart).values()]))


@contextlib.contextmanager
def mart_of(options: argparse.Namespace, setup: Setup, years: int = 5) -> Iterator[Oracle]:
    """Its folder is this run's alone, and is deleted at the end."""
    mart = Mart(options.seed, setup.rows, setup.feed_rows, today(), years)

    def make(folder: Path) -> None:
        usual, first = SETUPS[options.setup], Oracle(mart, folder, options.cores)
        with contextlib.closing(first.db):
            first.extend(math.ceil(usual.warm_up_s + usual.end_s) + 1)

    kept = options.data or (programs.WORK if options.keep else None)
    programs.WORK.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="monday-run-", dir=programs.WORK) as scratch:
        oracle = Oracle(mart, Path(scratch), options.cores, kept and clones.once(_folder(mart, kept) / "oracle", make))
        try:
            yield oracle
        finally:
            oracle.db.close()


@contextlib.contextmanager
def engine_of(options: argparse.Namespace, setup: Setup, oracle: Oracle) -> Iterator[Engine]:
    """At the set-up's version."""
    settings = options.set + ["berth.query_cache=off", "berth.view_rewrite=off"] * options.no_reuse
    loads = _folder(oracle.mart, programs.WORK if options.keep else options.data or oracle.folder)
    for_workers = setup.workers * setup.worker_cores
    for_driver = options.driver_cores or 1 + math.ceil(setup.page_processes / PROCESSES_A_CORE) * (not options.singly)
    cores = None if options.no_pin else host.divide(host.ALLOWED, for_workers, for_driver)
    if options.engine in PEERS:
        with PEERS[options.engine](oracle, loads / options.engine, for_workers) as peer:
            with host.running_on(cores.workers if cores else host.ALLOWED):
                yield peer
    elif options.url:
        yield berth.Berth(lab.found_at(options.url, oracle.folder), oracle.mart.schema, settings)
    else:
        flags = [f"--workers={setup.workers}", f"--coordinators={setup.coordinators}"]
        flags.append(
            "--pin-workers" if cores and setup.worker_cores == 1 else f"--worker-set=threads={setup.worker_cores}"
        )
        kept = berth.loaded(oracle, loads, flags, is_shared=not options.keep)
        machine_bytes = (setup.memory_part or 0) * int((kept / "bytes").read_text()) / setup.workers
        limits = [f"--worker-set={name}={part * machine_bytes:.0f}B" for name, part in MEMORY_DEFAULTS.items()]
        with berth.running(kept, oracle.folder, limits if machine_bytes else []) as cluster:
            print(f"{programs.BERTH}; {cores or 'not pinned'}", file=sys.stderr)
            with host.running_on(cores.driver if cores else host.ALLOWED):
                yield berth.LocalBerth(cluster, oracle.mart.schema, settings, cores)


def _loaded_version(urls: list[str], setup: Setup, oracle: Oracle) -> int:
    if (version := asyncio.run(version_of(urls, oracle.mart))) is None:
        began = time.monotonic()
        asyncio.run(load(urls, oracle, setup.buckets, streams=len(urls)))
        print(f"loaded and sealed in {time.monotonic() - began:.0f} s", file=sys.stderr)
    return version or 0


def run_on(engine: Engine, work: Awaitable[Result]) -> Result:
    async def closing() -> Result:
        async with contextlib.aclosing(engine) if isinstance(engine, berth.Berth) else contextlib.nullcontext():
            return await work

    return asyncio.run(closing())


def _extend(oracle: Oracle, seconds: float) -> None:
    """While this process still has all the cores."""
    oracle.extend(math.ceil(seconds) + 1)


def checked_answers(options: argparse.Namespace, oracle: Oracle, driver: Driver) -> Checked:
    print(*driver.record.errors.values(), sep="\n")
    checked = check(oracle, driver.answers, options.check)
    print(*checked.problems[:10], sep="\n", flush=True)
    return checked


def _figures(oracle: Oracle, page_ms: float, stored_bytes: int, checked: Checked) -> Report:
    millions = oracle.mart.rows * oracle.mart.years / 5e6
    return {
        "cpu_ms_a_page": round(page_ms, 1),
        "cpu_ms_a_page_a_million_rows": round(page_ms / millions, 2),
        "stored_bytes_a_million_rows": round(stored_bytes / millions),
        "answers": checked.answers,
        "checked": checked.checked,
        "undecided": checked.undecided,
        "too_large": checked.too_large,
        "wrong": len(checked.problems),
    }


def run_singly(options: argparse.Namespace, setup: Setup, oracle: Oracle) -> Report:
    _extend(oracle, setup.version + 1.5 * options.pages / setup.rate)
    with engine_of(options, setup, oracle) as engine:
        stored_bytes = engine.stored_bytes()
        driver, costs = run_on(engine, singly.run(engine, oracle, setup, options.pages, options.only))
    print(f"\nOne tile at a time, over {oracle.mart.years} years:\n{singly.describe(costs)}")
    checked, commits_ms = checked_answers(options, oracle, driver), costs.others.get("commit", [])
    figures: Report = {"failed_tiles": sum(not tile.is_answered for tile in costs.tiles)}
    if commits_ms:
        figures["cpu_ms_a_commit"] = round(sum(commits_ms) / len(commits_ms), 1)
    figures |= _figures(oracle, costs.page_ms, stored_bytes, checked) | costs.own_figures
    return {
        "figures": figures,
        "problems": checked.problems,
        "errors": asdict(driver.record)["errors"],
        "costs": asdict(costs),
    }


def run_timed(options: argparse.Namespace, setup: Setup, oracle: Oracle) -> Report:
    _extend(oracle, setup.version + setup.warm_up_s + setup.end_s)
    with engine_of(options, setup, oracle) as engine:
        stored_bytes = engine.stored_bytes()
        driver = run_on(engine, timed.run(engine, oracle, setup))
        growth = engine.stored_bytes() / stored_bytes
    record, by_years = driver.record, []
    print(score.describe(record, setup), flush=True)
    if record.timelines:
        print(timeline.describe(record.timelines), flush=True)
    checked = checked_answers(options, oracle, driver)
    if "years" in setup.parts:
        fed = replace(setup, parts=("feed",))
        with mart_of(options, setup, years=10) as longer:
            by_years = [run_singly(options, fed, each) for each in (oracle, longer)]
        for run in by_years:
            checked = Checked(
                checked.answers + run["figures"]["answers"],
                checked.checked + run["figures"]["checked"],
                checked.problems + run["problems"],
                checked.undecided + run["figures"]["undecided"],
                checked.too_large + run["figures"]["too_large"],
            )
    of_pages = score.page_verdicts(record, setup)
    verdicts = [
        *of_pages,
        score.answers(checked),
        *score.other_verdicts(record, setup),
        score.years([run["figures"]["cpu_ms_a_page"] for run in by_years]),
    ]
    print(*verdicts, sep="\n", flush=True)
    pages = score.between(record.pages, 0, setup.duration_s)
    # In pages, by the tiles that were answered in the time of which the CPU was counted.
    tiles = sum(0 <= tile.due_s + tile.took_s < setup.duration_s for tile in record.tiles)
    answered = tiles * len(record.pages) / max(len(record.tiles), 1)
    figures = {
        "pinned": int(not options.no_pin),
        "rate": setup.rate,
        "lines_failed": sum(verdict.passes is False for verdict in verdicts),
        "lines_not_run": sum(verdict.passes is None for verdict in verdicts),
        "pages_pass": int(all(verdict.passes is not False for verdict in of_pages)),
        "pages": len(pages),
        "failed_pages": score.failures(pages),
        "p95_s": round(score.percentile(pages, 0.95), 3),
        "disk_growth": round(growth, 2),
    }
    figures |= _figures(oracle, 1000 * sum(record.cpu_s.values()) / max(answered, 1), stored_bytes, checked)
    figures |= score.own_figures(record)
    return {
        "figures": figures,
        "problems": checked.problems,
        "verdicts": [*map(asdict, verdicts)],
        "record": asdict(record),
    }


def search(options: argparse.Namespace, setup: Setup, oracle: Oracle) -> Report:
    """Each rate gets a whole run, from version 0."""
    passed, failed, rate, runs = 0.0, math.inf, setup.rate, []
    while failed > passed * SEARCH_RATIO and rate >= LEAST_RATE:
        runs.append(run_timed(options, replace(setup, rate=rate), oracle))
        print(_last_line(runs[-1]), flush=True)
        passed, failed = (rate, failed) if runs[-1]["figures"]["pages_pass"] else (passed, rate)
        rate = round(rate * 2 if math.isinf(failed) else math.sqrt(passed * failed) or rate / 2, 2)
    problems = [problem for run in runs for problem in run["problems"]]
    worst = {name: max(run["figures"][name] for run in runs) for name in host.FIGURES}
    return {"figures": {"highest_rate": passed, "wrong": len(problems)} | worst, "problems": problems, "runs": runs}


def stay_up(options: argparse.Namespace, setup: Setup, oracle: Oracle) -> None:
    with engine_of(options, setup, oracle) as engine, contextlib.suppress(KeyboardInterrupt):
        assert isinstance(engine, berth.Berth)
        print(*berth.urls_of(engine.cluster), flush=True)
        print(f"The nodes are listed in {engine.cluster.dir}/cluster.json", file=sys.stderr)
        if "feed" in (options.parts or []):
            _extend(oracle, setup.version + setup.duration_s)
            run_on(engine, Driver(engine, oracle.mart, replace(setup, parts=("feed",))).feed(oracle))
            print("The feed has ended", file=sys.stderr)
        signal.pause()


def dump(options: argparse.Namespace, setup: Setup) -> None:
    mart = Mart(options.seed, setup.rows, setup.feed_rows, today())
    for number, visit, queries in singly.visits(Traffic(mart, setup.mix), options.pages, options.only):
        for query in queries * (number >= 0):
            labels = f"page {number} {query.kind} {' '.join(singly.labels_of(visit))}"
            print(f"/* {labels} */", *map(str.strip, f"{query.sql(POSTGRES, mart.today)};".splitlines()))


def _last_line(report: Report) -> str:
    return " ".join(f"{name}={value}" for name, value in report["figures"].items())


def prepare(options: argparse.Namespace) -> None:
    # So that the cluster is stopped, and no node stays cut off.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    # Every tile that waits has a connection.
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    if not (options.no_build or options.url or options.engine in PEERS or "BERTH_BINARY" in os.environ):
        programs.build(with_server=True)


def main() -> None:
    options = arguments(parser(__doc__))
    setup = setup_of(options)
    if options.dump:
        return dump(options, setup)
    prepare(options)
    with mart_of(options, setup) as oracle:
        if options.url:
            setup = replace(setup, version=_loaded_version(options.url, setup, oracle))
        if options.up:
            return stay_up(options, setup, oracle)
        report = (run_singly if options.singly else search if options.search else run_timed)(options, setup, oracle)
    report["figures"] = {"reuse": int(not options.no_reuse and options.engine not in PEERS), "mix": setup.mix} | report[
        "figures"
    ]
    print(_last_line(report))
    if options.json:
        options.json.write_text(
            json.dumps(
                {"engine": options.engine, "binary": str(programs.BERTH), "seed": options.seed, "setup": asdict(setup)}
                | report
            )
        )
    if report["problems"]:
        sys.exit("a wrong or stale answer voids the run")
