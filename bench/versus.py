"""The CPU time of history's shapes, one query at a time, on builds of Berth and on its peers in alternating passes.

Every answer is checked. Caches of results and views are off, and the files stay in the kernel's cache. A variant's
figure is its median over the passes, and a shape's the mean of its variants. Ratios are the last build's over the others'.
Rows are those that passed the scans' filters in the build that loaded the data."""

import argparse
import contextlib
import json
import math
import random
import re
import sys
import tempfile
import time
from decimal import Decimal, InvalidOperation
from pathlib import Path
from typing import Any

import numpy as np

import clones
import sides
from charging.workload import Charging
from clickhouse_peer import Rows
from comparison import FLOAT_TOLERANCE
from programs import BERTH, WORK
from sides import History, Side, Workload

WORKLOADS = {"history": History, "charging": Charging}
# These never repeat in the workload, so their text must not either.
FRESH_CLASSES = ("drill", "lookup")
# A thread that is still running has not been charged for its last slice.
CHARGE_S = 0.001


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    path = lambda text: Path(text).resolve()
    parser.add_argument("binaries", nargs="*", type=path, default=[BERTH], help="builds of the server, the old first")
    parser.add_argument("--data", type=path, default=WORK / "history", help="keeps what is loaded; runs only clone it")
    parser.add_argument("--workload", choices=WORKLOADS, default="history")
    parser.add_argument("--scale", type=float, default=0.3)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--only", default="", help="patterns of shapes or classes, with commas")
    parser.add_argument("--sql", action="append", help="time this query instead, and check it against DuckDB")
    parser.add_argument("--variants", type=int, default=30, help="of each shape")
    parser.add_argument("--passes", type=int, default=3)
    parser.add_argument("--peer", action="append", choices=sides.PEERS, default=[])
    parser.add_argument("--cores", type=int, default=12, help="give each engine the threads for so many")
    parser.add_argument("--cached", action="store_true", help="3 GiB of cache a worker, not 5%% of what it stores")
    parser.add_argument("--worker-set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--own-load", type=path, metavar="DIR", help="the last build writes its own files, kept here")
    parser.add_argument("--up", action="store_true", help="only start the last build, and leave it running")
    parser.add_argument("--down", action="store_true", help="stop that cluster, and delete it")
    return parser.parse_args()


def is_same(expected: str | None, got: str | None) -> bool:
    if expected == got or expected is None or got is None:
        return expected == got
    try:
        right, other = Decimal(expected), Decimal(got)
    except InvalidOperation:
        plain = lambda text: {"true": "t", "false": "f"}.get(text.lower(), text.removesuffix(" 00:00:00"))
        return plain(expected) == plain(got)
    # Counts and money are exact.
    is_float = any(number != round(number, 4) for number in (right, other))
    return right == other or is_float and math.isclose(right, other, rel_tol=FLOAT_TOLERANCE)


def is_right(engine: str, expected: Rows, got: Rows) -> bool:
    # Over no rows, ClickHouse's aggregates give their type's zero where the standard has NULL.
    if engine == "ClickHouse" and len(expected) == len(got) == 1 and set(expected[0]) <= {None, "0"}:
        return all(right is None or is_same(right, cell) for right, cell in zip(expected[0], got[0]))
    is_same_row = lambda right, row: len(right) == len(row) and all(map(is_same, right, row))
    return len(expected) == len(got) and all(map(is_same_row, expected, got))


def measure(
    all_sides: list[Side], shapes: list[dict[str, Any]], options: argparse.Namespace
) -> tuple[np.ndarray, set[str]]:
    """CPU ms by side, shape, variant and pass; and the wrong answers."""
    variants = min(options.variants, len(shapes[0]["variants"]))
    cpu_ms, wrong = np.zeros((len(all_sides), len(shapes), variants, options.passes)), set()
    cases = list(np.ndindex(len(shapes), variants))
    # A cache admits what it has seen several times.
    for turn in range(-3 if options.cached else -1, options.passes):
        random.Random(turn).shuffle(cases)
        for number, side in enumerate(all_sides):
            for at, variant in cases:
                sql, expected = shapes[at]["variants"][variant], shapes[at]["answers"][variant]
                text = sql.replace(" ", f" /* {turn} */ ", shapes[at]["class"] in FRESH_CLASSES)
                before_s = side.cpu_s()
                got = side.query(text)
                time.sleep(CHARGE_S)
                cpu_ms[number, at, variant, max(turn, 0)] = 1000 * (side.cpu_s() - before_s)
                if not is_right(side.engine, expected, got):
                    wrong.add(f"WRONG on {side.engine}: {sql}\n  expected {expected!s:.300}\n  got      {got!s:.300}")
    return cpu_ms, wrong


def report(all_sides: list[Side], newest: str, shapes: list[dict[str, Any]], cpu_ms: np.ndarray) -> None:
    names = np.array([side.engine for side in all_sides])
    by_engine = {engine: cpu_ms[names == engine] for engine in names}
    by_shape = {engine: np.median(own, axis=3).mean(axis=2).min(axis=0) for engine, own in by_engine.items()}
    weights = np.array([shape["weight"] for shape in shapes])
    rows = np.array([np.mean(shape["rows"][: cpu_ms.shape[2]]) for shape in shapes])
    others = [engine for engine in by_engine if engine != newest]

    def line(label: str, chosen: list[bool]) -> None:
        ms = {engine: np.average(own, weights=weights * chosen) for engine, own in by_shape.items()}
        read = max(np.average(rows, weights=weights * chosen), 1)
        cells = "".join(f"{own:11.2f}{1e6 * own / read:11.1f}" for own in ms.values())
        ratios = "".join(f"{ms[newest] / ms[engine]:12.3f}" for engine in others)
        print(f"{label:20}{sum(weights * chosen):6}{read:10.0f}{cells}{ratios}")

    heads = "".join(f"{engine:>22}" for engine in by_engine) + "".join(f"{'/' + engine:>12}" for engine in others)
    print(f"{'':36}{heads}\n{'':20}weight      rows{'     CPU ms   ns a row' * len(by_engine)}")
    for shape in shapes:
        line(shape["name"], [it is shape for it in shapes])
    for name in dict.fromkeys(shape["class"] for shape in shapes):
        line(name.upper(), [it["class"] == name for it in shapes])
    line("MIX", [True] * len(shapes))
    for engine, own in by_engine.items():
        passes = np.average(own.mean(axis=2).min(axis=0), axis=0, weights=weights)
        print(f"The mix in each pass, {engine}:", *(f"{ms:.2f}" for ms in passes))
    if "ClickHouse" in by_shape:
        mix = {engine: np.average(own, weights=weights) for engine, own in by_shape.items()}
        ratios = (f"{engine} {ms / mix['ClickHouse']:.3f}" for engine, ms in mix.items() if engine.startswith("Berth"))
        print("The mix's CPU over ClickHouse's:", ", ".join(ratios))


def shapes_of(
    history: Workload, loaded: Path, oldest: Side, scratch: Path, options: argparse.Namespace
) -> list[dict[str, Any]]:
    if options.sql:
        with sides.on_duckdb(history, scratch, options.cores) as [judge]:
            return [
                {"name": f"query {at + 1}", "class": "given", "weight": 1, "variants": [sql]}
                | {"answers": [judge.query(sql)], "rows": [sides.rows_scanned(oldest.query, sql)]}
                for at, sql in enumerate(options.sql)
            ]
    rows, pattern = json.loads((loaded / "loaded.json").read_text())["rows"], options.only.replace(",", "|")
    chosen = [shape for shape in history.shapes if re.search(pattern, f"{shape['name']} {shape['class']}")]
    return [shape | {"rows": rows[shape["name"]]} for shape in chosen] or sys.exit(f"no shape matches {options.only}")


def main() -> None:
    options = arguments()
    binaries, staying = options.binaries, WORK / "versus-up"
    if options.down:
        return sides.stop_berth(staying, binaries[-1])
    WORK.mkdir(parents=True, exist_ok=True)
    history = WORKLOADS[options.workload](options.data, options.scale, options.seed)
    loads = [clones.once(history.folder / "berth", lambda it: history.load_berth(it, binaries[0]))] * len(binaries)
    if options.own_load:
        loads[-1] = clones.once(options.own_load / history.folder.name, lambda it: history.load_berth(it, binaries[-1]))
    if options.up:
        cluster = sides.start_berth(loads[-1], staying, binaries[-1], options)
        [coordinator], workers = cluster.coordinators, ",".join(str(worker.pid) for worker in cluster.workers)
        return print(f"URL={coordinator.url} COORDINATOR={coordinator.pid} WORKERS={workers}")
    with contextlib.ExitStack() as stack:
        scratch, all_sides = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="versus-", dir=WORK))), []
        for number, (binary, loaded) in enumerate(zip(binaries, loads), 1):
            stack.callback(sides.stop_berth, scratch / str(number), binary)
            cluster = sides.start_berth(loaded, scratch / str(number), binary, options)
            all_sides.append(Side(f"Berth {number}", sides.berth_session(cluster), cluster.cpu_s))
        newest, shapes = all_sides[-1].engine, shapes_of(history, loads[0], all_sides[0], scratch, options)
        for peer in options.peer:
            all_sides += stack.enter_context(sides.PEERS[peer](history, scratch, options.cores))
        cpu_ms, wrong = measure(all_sides, shapes, options)
    report(all_sides, newest, shapes, cpu_ms)
    if wrong:
        sys.exit("\n".join([*sorted(wrong)[:10], f"{len(wrong)} wrong answers"]))
