"""The runs behind journal/one-host.md, each summed up in a line or two.

  host, small     150 waiting clients; `host` also holds 2,200 idle connections
  stress          `host`, then a sweep of rates, faults at 70% of the highest that held, and heavy clients
  quarter         `small` with a quarter of the stored bytes as the workers' memory and cache
  duckdb, trino   the peers

A step may end in :WARM_UP+DURATION, in seconds.
"""

import argparse
import json
import math
import shutil
import subprocess
import threading
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import answers
from programs import BERTH, BERTH_BENCH, ROOT, WORK

CLUSTER = WORK / "suite-cluster"
TARGETS_MS = {"account": 3000, "network": 3000, "adhoc": 30_000}
FAILED_PART_MAX = 0.001
FAULTS = "5:kill:busiest,22:pause:busiest,39:cut:busiest,56:kill:coordinator"


def say(*words: object) -> None:
    print(*words, flush=True)


def call(*command: object, limit_s: int = 120) -> bool:
    """A failure is reported and does not end the suite."""
    words = ["timeout", "-k", "5", str(limit_s), *map(str, command)]
    with open(WORK / "step.log", "w") as log:
        status = subprocess.run(words, stdout=log, stderr=log, check=False).returncode
    if status:
        say("FAILED", status, *command[1:2], repr((WORK / "step.log").read_text()[-160:]))
    return status == 0


def workers_pss_gb() -> float:
    total_kb = 0
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError, IndexError):
            line = (process / "cmdline").read_text()
            if "\0worker\0" in line and str(CLUSTER) in line:
                total_kb += int((process / "smaps_rollup").read_text().split("Pss:")[1].split()[0])
    return total_kb * 1024 / 1e9


def whole(number: float | None) -> str:
    return "inf" if number is None else f"{number:.0f}"


def latencies(rows: list[dict]) -> str:
    """NAME=p50/p95/p99 in ms."""
    return " ".join(f"{r['name'][:3]}=" + "/".join(whole(r[f"p{p}_ms"]) for p in (50, 95, 99)) for r in rows)


def summarise(name: str, run: dict) -> None:
    cost = run["per_query"]
    background = [row for row in run["background"] if row["name"] != "census"]
    words = [name, f"qps={run['queries_per_s']:.0f}", latencies(run["classes"] + background)]
    words += [f"heavy={row['queries']}-{row['failed']}" for row in background if row["name"] == "heavy"]
    words += [f"failed={sum(row['failed'] for row in run['classes'])}", f"wrong={run['wrong']}"]
    words += [f"cpu={cost['worker_cpu_ms'] or 0:.1f}+{cost['coordinator_cpu_ms'] or 0:.1f}"]
    words += [f"msgs={whole(cost['messages'])}", f"busiest={run['busiest_worker_over_mean'] or 0:.2f}"]
    words += [f"{code}x{each['count']}:{each['example'][:110]!r}" for code, each in run["errors"].items()]
    say(*words, *(violation[:100] for violation in run["violations"][:1]))
    for fault in run["faults"]:
        failed = sum(row["failed"] for row in fault["classes"])
        say(f" {fault['at_s']:.0f}s {fault['what']}", latencies(fault["classes"]), f"failed={failed}")
    if run["faults"]:
        say(" windows", latencies(run["in_faults"]))
        seconds = ([r["p95_ms"] for r in s["classes"] if r["name"] == "network"] for s in run["timeline"])
        say(" network_p95_by_second", ",".join(whole(second[0]) if second else "" for second in seconds))


def report(name: str, *command: object, limit_s: int) -> dict | None:
    path = WORK / f"{name}.json"
    path.unlink(missing_ok=True)
    call(*command, "--json", path, limit_s=limit_s)
    if not path.exists():
        return None
    run = json.loads(path.read_text())[-1]
    summarise(name, run)
    return run


def traffic(name: str, seed: str, times: tuple[int, int], *options: object) -> dict | None:
    command = [BERTH_BENCH, "run", "--cluster", CLUSTER, "--answers", answers.kept(1, int(seed))]
    command += ["--warm-up", times[0], "--duration", times[1], "--timeout", 30]
    return report(name, *command, *options, limit_s=sum(times) + 70)


def waiting(name: str, seed: str, times: tuple[int, int], *options: object) -> dict | None:
    meter = threading.Timer(sum(times) - 3, lambda: say(f"{name} pss_gb={workers_pss_gb():.1f}"))
    meter.start()
    run = traffic(name, seed, times, *options)
    meter.cancel()
    return run


@contextmanager
def cluster(seed: str, workers: int, coordinators: int):
    try:
        call(BERTH, "up", "--dir", CLUSTER, "--workers", workers, "--coordinators", coordinators)
        call(BERTH_BENCH, "create", "--cluster", CLUSTER, "--buckets", 8192)
        began = time.monotonic()
        call(BERTH_BENCH, "load", "--cluster", CLUSTER, "--scale", 1, "--seed", seed)
        say(f"load_s={time.monotonic() - began:.0f}")
        yield
    finally:
        call(BERTH, "down", "--dir", CLUSTER)
        shutil.rmtree(CLUSTER, ignore_errors=True)


def holds(run: dict | None) -> bool:
    if not run:
        return False
    failed, queries = (sum(row[count] for row in run["classes"]) for count in ("failed", "queries"))
    is_quick = all((row["p95_ms"] or math.inf) <= TARGETS_MS[row["name"]] for row in run["classes"])
    return is_quick and failed < FAILED_PART_MAX * queries


def stress(seed: str, saturated: dict) -> None:
    highest = 0
    for share in (0.4, 0.7, 1.0, 1.15, 1.3, 1.5):
        rate = round(share * saturated["queries_per_s"])
        if not holds(traffic(f"rate{rate}", seed, (3, 30), "--rate", rate)):
            break
        highest = rate
    rate = round(0.7 * highest or 0.2 * saturated["queries_per_s"])
    traffic("heavy10", seed, (5, 30), "--heavy", 10)
    traffic(f"faults{rate}", seed, (5, 70), "--rate", rate, "--fault", FAULTS)


def quarter(seed: str, times: tuple[int, int]) -> None:
    stored_mib = sum(path.stat().st_size for path in CLUSTER.rglob("*") if path.is_file()) >> 20
    limit = f"{stored_mib // 4 // 4 // 2}MiB"
    say(f"stored_mib={stored_mib} memory=cache={limit}")
    call(BERTH, "down", "--dir", CLUSTER)
    call(BERTH, "up", "--dir", CLUSTER, "--worker-set", f"memory={limit}", "--worker-set", f"cache={limit}")
    waiting("quarter", seed, times)


def step(name: str, seed: str, times: tuple[int, int]) -> None:
    if name in ("duckdb", "trino"):
        command = [ROOT / "bench/run", name, "--no-build", "--seed", seed, "--warm-up", times[0]]
        report(name, *command, "--duration", times[1], limit_s=sum(times) + 150)
    elif name in ("small", "quarter"):
        with cluster(seed, 4, 1):
            waiting(name, seed, times) if name == "small" else quarter(seed, times)
    else:
        with cluster(seed, 600, 3):
            run = waiting("host", seed, times, "--idle", 2200)
            if run:
                loads = sorted((worker["cpu_s"] for worker in run["workers"]), reverse=True)
                say(" worker_cpu_s_by_decile", ",".join(f"{s:.2f}" for s in loads[::60] + loads[-1:]))
            if run and name == "stress":
                stress(seed, run)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("seed")
    parser.add_argument("steps", nargs="+")
    options = parser.parse_args()
    answers.kept(1, int(options.seed))
    for each in options.steps:
        name, _, times = each.partition(":")
        warm_up_s, duration_s = map(int, (times or "20+60").split("+"))
        step(name, options.seed, (warm_up_s, duration_s))
