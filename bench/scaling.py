"""What many workers cost: the same skewed tables and shuffling queries on clusters of several sizes, on this host.

The tables and weighted queries are in scaling/. Every answer is checked. CPU time is that of all nodes, the idle ones too."""

import argparse
import contextlib
import random
import re
import shutil
import time
from pathlib import Path

import numpy as np
from psycopg import pq as libpq
from psycopg.adapt import Transformer

import clones
import lab
import programs
import setups
import shapes
from comparison import difference, in_order
from programs import BERTH, WORK, Cluster

SCHEMA = Path(__file__).with_suffix("")
COUNTERS = {"instances": "berth_instances_total", "streams": "berth_streams_total"}
INSTANCE_CPU = "berth_instance_cpu_seconds_total"


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    path = lambda text: Path(text).resolve()
    parser.add_argument("binaries", nargs="*", type=path, default=[BERTH], help="builds of the server, the old first")
    parser.add_argument("--workers", default="4,600", help="the sizes, with commas")
    parser.add_argument("--buckets", type=int, default=8192)
    parser.add_argument("--scale", type=float, default=1.0, help="1 is about 6 million rows")
    parser.add_argument("--clients", type=int, default=150)
    parser.add_argument("--warm-up", type=float, default=15, help="seconds")
    parser.add_argument("--duration", type=float, default=30, help="seconds")
    parser.add_argument("--rounds", type=int, default=1)
    parser.add_argument("--only", default="", help="run only the queries whose name matches this pattern")
    parser.add_argument("--each", action="store_true", help="run each query by itself, instead of the mix")
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="berth.NAME, in each session")
    parser.add_argument("--keep", action="store_true", help="keep the clusters' files: the next run loads nothing")
    return parser.parse_args()


class Mix:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.db = options, shapes.generate(options.scale, "", SCHEMA)
        queries = [query for query in shapes.statements("query", "", SCHEMA) if re.search(options.only, query[0])]
        self.weights = {name: int(weight) for name, weight, _ in queries}
        self.texts = {name: [shapes.with_parameters(sql, it) for it in range(shapes.DRAWS)] for name, _, sql in queries}
        self.answers = {sql: in_order(self.db.execute(sql).fetchall()) for own in self.texts.values() for sql in own}

    def load(self, folder: Path, workers: int, binary: Path) -> None:
        with programs.running(folder, "--workers", workers, binary=binary) as cluster:
            shapes.load(cluster, self.db, self.options.buckets, "", SCHEMA)
            setups.settle(cluster)

    def check(self, sql: str, result: libpq.abc.PGresult) -> None:
        rows = Transformer()
        rows.set_pgresult(result)
        wrong = difference(self.answers[sql], in_order(rows.load_rows(0, result.ntuples, tuple)))
        assert not wrong, f"{wrong}\n{sql}"

    def send(self, clients: lab.Clients, names: list[str], for_s: float) -> np.ndarray:
        """Deals shuffled decks, so that even a short run has the queries in their proportions."""
        dice, deck = random.Random(1), [name for name in names for _ in range(self.weights[name])]
        dealt = (name for _ in range(100_000 // len(deck)) for name in dice.sample(deck, len(deck)))
        return clients.send([(None, dice.choice(self.texts[name])) for name in dealt], for_s, self.check)

    def measure(self, cluster: Cluster, clients: lab.Clients, names: list[str]) -> dict[str, float]:
        def spent() -> np.ndarray:
            instance_s, *counts = lab.per_worker(cluster, INSTANCE_CPU, *COUNTERS.values()).sum(axis=1)
            return np.array([1000 * instance_s, *counts])

        def cpu_ms() -> np.ndarray:
            return np.array(
                [1000 * cluster.cpu_s(), 1000 * programs.cpu_s(node.pid for node in cluster.coordinators if node.pid)]
            )

        self.send(clients, names, self.options.warm_up)
        before, before_ms, began = spent(), cpu_ms(), time.monotonic()
        seconds = self.send(clients, names, self.options.duration)
        figures = {"a second": len(seconds) / (time.monotonic() - began), "p95, s": np.quantile(seconds, 0.95)}
        costs = np.concatenate([cpu_ms() - before_ms, spent() - before]) / len(seconds)
        return figures | dict(zip(["CPU ms", "on the coordinator", "in instances", *COUNTERS], costs))


def main() -> None:
    options, rows = arguments(), []
    mix = Mix(options)
    cases = {name: [name] for name in mix.texts} if options.each else {"mix": list(mix.texts)}
    with contextlib.ExitStack() as stack:
        for workers in options.rounds * [int(count) for count in options.workers.split(",")]:
            folder = WORK / f"scaling-{options.scale:g}-{options.buckets}-{workers}"
            if not options.keep:
                stack.callback(shutil.rmtree, folder, ignore_errors=True)
            clones.once(folder, lambda it: mix.load(it, workers, options.binaries[0]))
            for build, binary in enumerate(options.binaries, 1):
                with programs.running(folder, binary=binary) as cluster:
                    clients = lab.Clients(cluster, options.clients)
                    clients.use(dict(setting.split("=") for setting in options.set))
                    for case, names in cases.items():
                        figures = mix.measure(cluster, clients, names)
                        rows.append({"query": case, "workers": workers, "build": build, **figures})
    lab.report(WORK, "scaling", sorted(rows, key=lambda row: (row["query"], row["workers"], row["build"])))
