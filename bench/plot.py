"""Draws the reports that `berth-bench run --json` wrote. Each file is one series, named by its stem.

load      p95 against queries a second, for a sweep of rates
timeline  p95 of each second, with the faults marked
workers   each worker's CPU over the mean, busiest first
"""

import argparse
import json
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure

TARGET_S = 3
CLASSES = {"freight": {"network": "-", "account": ":"}, "history": {"recent": "-", "drill": "--", "lookup": ":"}}


def p95_s(classes: list[dict], name: str) -> float:
    """Not a number where there was no such query, or where too many failed."""
    p95_ms = next((row["p95_ms"] for row in classes if row["name"] == name), None)
    return float("nan") if p95_ms is None else p95_ms / 1000


def load(axes: Axes, label: str, runs: list[dict], colour: str) -> None:
    rates = [run["queries_per_s"] for run in runs]
    for name, style in CLASSES[runs[-1]["setup"].get("workload", "freight")].items():
        times = [p95_s(run["classes"], name) for run in runs]
        axes.plot(rates, times, style, marker="o", color=colour, label=f"{label}, {name}")
    axes.set(xlabel="queries answered a second", ylabel="p95 (s)", yscale="log")


def timeline(axes: Axes, label: str, runs: list[dict], colour: str) -> None:
    seconds = runs[-1]["timeline"]
    for name, style in CLASSES[runs[-1]["setup"].get("workload", "freight")].items():
        axes.plot([p95_s(s["classes"], name) for s in seconds], style, color=colour, label=f"{label}, {name}")
    edge = axes.get_xaxis_transform()
    failed = [time for time, second in enumerate(seconds) if any(row["failed"] for row in second["classes"])]
    if failed:
        axes.plot(failed, [0.97] * len(failed), "x", color=colour, transform=edge, label=f"{label}, failures")
    for fault in runs[-1]["faults"]:
        axes.axvline(fault["at_s"], color="grey", linewidth=0.8)
        axes.text(fault["at_s"], 1.01, fault["what"], transform=edge, ha="center", fontsize=8)
    axes.set(xlabel="second in which the query was due", ylabel="p95 (s)", yscale="log")


def workers(axes: Axes, label: str, runs: list[dict], colour: str) -> None:
    loads = sorted((worker["cpu_s"] for worker in runs[-1]["workers"]), reverse=True)
    shares = [each * len(loads) / sum(loads) for each in loads]
    axes.stairs(shares, baseline=None, color=colour, label=f"{label}: busiest {shares[0]:.2f}")
    axes.set(xlabel="workers, busiest first", ylabel="CPU over the mean")


PLOTS = {"load": load, "timeline": timeline, "workers": workers}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("kind", choices=PLOTS)
    parser.add_argument("output", help="a PNG file")
    parser.add_argument("reports", nargs="+", type=Path)
    options = parser.parse_args()
    figure = Figure(figsize=(8, 4), layout="constrained")
    axes = figure.subplots()
    for number, path in enumerate(options.reports):
        PLOTS[options.kind](axes, path.stem, json.loads(path.read_text()), f"C{number}")
    if options.kind == "workers":
        axes.set_ylim(bottom=0)
    else:
        axes.axhline(TARGET_S, color="firebrick", linewidth=0.8, label="target")
        axes.yaxis.set_major_formatter("{x:g}")
    axes.spines[["top", "right"]].set_visible(False)
    figure.legend(loc="outside lower center", ncols=3, frameon=False)
    figure.savefig(options.output, dpi=130)
