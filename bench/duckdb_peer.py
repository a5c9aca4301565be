"""Freight on DuckDB, reached as its users reach it: in the client's own process, with a thread for each waiting client.

Nothing is committed. The record of the run is scored by berth-bench, as Berth's is. DuckDB's CPU time is that of the
whole process, so answers are compared only after the run."""

import argparse
import itertools
import json
import random
import resource
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import answers
import freight_in_duckdb
import programs
from comparison import difference


def waiting_client(cursor, queries: list[dict], seed: str, zero: float, duration_s: int) -> list[tuple]:
    """The query's number, its variant, when it was sent and answered, and its rows."""
    draw, asked = random.Random(seed), []
    mix = list(itertools.accumulate(query["weight"] for query in queries))
    zipf = [list(itertools.accumulate(1 / n for n, _ in enumerate(query["variants"], 1))) for query in queries]
    while (due_s := time.monotonic() - zero) < duration_s:
        [number] = draw.choices(range(len(mix)), cum_weights=mix)
        [variant] = draw.choices(range(len(zipf[number])), cum_weights=zipf[number])
        rows = cursor.execute(queries[number]["variants"][variant]).fetchall()
        asked.append((number, variant, due_s, time.monotonic() - zero, rows))
    return asked


def reading_at(moment: float) -> dict[str, float]:
    """This process, under the names of a Berth node's metrics."""
    time.sleep(max(moment - time.monotonic(), 0))
    return {
        "berth_process_cpu_seconds": time.process_time(),
        "berth_process_resident_bytes": int(Path("/proc/self/statm").read_text().split()[1]) * resource.getpagesize(),
        "berth_process_peak_resident_bytes": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024,
    }


def measure(options: argparse.Namespace, data: Path, expected: dict) -> dict:
    """A record, as crates/bench/src/record.rs defines it."""
    queries = freight_in_duckdb.workload(data)["queries"]
    for query in queries:
        query["weight"] *= not options.only or bool({query["name"], query["class"]} & set(options.only))
    with freight_in_duckdb.load(data, data / "freight.duckdb") as database, ThreadPoolExecutor(options.clients) as pool:
        zero = time.monotonic() + options.warm_up
        ask = lambda n: waiting_client(database.cursor(), queries, f"{options.seed} {n}", zero, options.duration)
        clients = pool.map(ask, range(options.clients))
        before, after = reading_at(zero), reading_at(zero + options.duration)
        asked = list(itertools.chain.from_iterable(clients))
    samples, violations = [], []
    for number, variant, due_s, done_s, rows in asked:
        samples.append({"kind": {"Dashboard": number}, "due_s": due_s, "done_s": done_s, "answered": True})
        right = expected[queries[number]["name"]][variant]
        if wrong := difference(right["rows"], freight_in_duckdb.cells(rows)):
            violations.append(f"{wrong} from: {right['sql']}")
    setup = {"scale": options.scale, "seed": options.seed, "workers": 1, "only": options.only, "queries": queries}
    return {
        "setup": setup | {"waiting_clients": options.clients, "duration_s": options.duration},
        "events": {"samples": samples, "wrong": len(violations), "violations": violations[:20]},
        "usage": [{"name": "duckdb", "role": "worker", "before": before, "after": after}],
        "client_cpu_s": 0,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=1.0)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--clients", type=int, default=150)
    parser.add_argument("--warm-up", type=int, default=20, help="seconds")
    parser.add_argument("--duration", type=int, default=60, help="seconds")
    parser.add_argument("--only", type=lambda names: names.split(","), default=[], help="queries or classes")
    parser.add_argument("--json", type=Path, help="write the report here")
    parser.add_argument("--no-build", action="store_true", help="use the berth-bench that is in target/release")
    options = parser.parse_args()
    if not options.no_build:
        programs.build(with_server=False)
    expected = json.loads(answers.kept(options.scale, options.seed).read_text())["queries"]
    with answers.generated(options.scale, options.seed) as data:
        (data / "record.json").write_text(json.dumps([measure(options, data, expected)]))
        report = ["--json", options.json] if options.json else []
        print(programs.berth_bench("score", data / "record.json", *report), end="")
