"""Runs a cluster of real processes under load and faults, records it all, and checks the record.

scripts/faults run --dir /dev/shm/faults --seed 1 --faults 500 --clients 32
"""

import argparse
import contextlib
import json
import shutil
import signal
import sys
import time
from dataclasses import asdict, dataclass, fields
from pathlib import Path

import abandon
import bank
import books
import check
import clients
import dashboards
import hauling
import lapsing
import machines
import reshaping
import schedule
import views
from cluster import Cluster, wait_until
from history import Recorder, now
from nemesis import RECOVERY_MAX_S, REPLACE_AFTER_S, Nemesis, attempt


@dataclass
class Options:
    seed: int = 1
    workers: int = 12
    coordinators: int = 3
    buckets: int = 192
    scale: float = 0.01
    clients: int = 16
    writers: int = 6
    # Clients that update and delete. With any, buckets are sealed and purged every few seconds.
    tellers: int = 0
    # The faults end when there have been this many, or after so many seconds.
    faults: int = 500
    seconds: float = 3600
    pattern: str = "worker,storm,worker,coordinator,storm,worker,catalog,storm,catalogs"
    storm_size: int = 6
    # So that every bucket that is written to is always being sealed.
    seal_after: str = "2s"
    # 1 for materialized views that answer many of the queries.
    views: int = 0
    # 1 for tables whose layouts keep changing under their writers.
    layouts: int = 0
    # Ways to abandon a query afterwards, on the idle cluster.
    abandon: str = ",".join(abandon.WAYS)


@contextlib.contextmanager
def started(folder, options):
    names = [f"c{index}" for index in range(options.coordinators)] + ["e0", "e1", "e2"]
    names += [f"w{index}" for index in range(schedule.OWN_DISKS)]
    flags = ["--catalog", "etcd", "--coordinator-set", f"replace-after={REPLACE_AFTER_S}s"]
    flags += ["--coordinator-set", "threads=4", "--worker-set", f"threads={2 if options.workers < 100 else 1}"]
    if options.tellers:
        flags += ["--coordinator-set", "seal-after=4s", "--coordinator-set", "purge-after=15s"]
    else:
        flags += ["--coordinator-set", f"seal-after={options.seal_after}"]
    with contextlib.ExitStack() as stack:
        for name in names:
            stack.enter_context(machines.own_disk(folder / "data" / name))
        cluster = Cluster(folder, options.workers, options.coordinators, flags)
        stack.callback(cluster.down)
        yield cluster.up(*cluster.flags)


def _inflict_faults(cluster, recorder, options):
    nemesis, count, deadline = Nemesis(cluster, recorder), 0, now() + options.seconds
    pattern = options.pattern.split(",")
    for faults in schedule.rounds(options.seed, options.workers, options.coordinators, pattern, options.storm_size):
        if count >= options.faults or now() > deadline:
            return
        time.sleep(0.5)
        print(f"{count:4}", ", ".join(f"{fault.kind} {fault.node}" for fault in faults), flush=True)
        nemesis.play(faults)
        count += len(faults)


def _await_service(cluster):
    for index, node in enumerate(cluster.coordinators):
        probe = books.query("all_tables")
        wait_until(lambda: attempt(cluster.sql, probe, coordinator=index) is not None, node.name, RECOVERY_MAX_S)


def _take_census(cluster, recorder, name, options):
    """Every query of the books, through every coordinator. These settle the commits of unknown outcome."""
    _await_service(cluster)
    for node in cluster.coordinators:
        session = clients.Session(recorder, f"{name}-{node.name}", node)
        wait_until(session.connect, f"a connection to {node.name}")
        for query in books.BODIES:
            session.read_books(query, census=True)
        session.close()
        if options.tellers:
            teller = bank.Teller(recorder, f"{name}-{node.name}", node)
            wait_until(teller.connect, f"a connection to {node.name}")
            for table in bank.READS:
                teller.read(table, census=True)
            teller.close()
    lapsing.take_census(cluster, recorder)
    hauling.take_census(cluster, recorder)
    if options.layouts:
        reshaping.take_census(cluster, recorder)


def _count_seals(cluster, recorder):
    """A worker that has restarted counts from there."""
    seals = sum(attempt(worker.metric, "berth_seals_total") or 0 for worker in cluster.workers)
    recorder.write("sealed", seals=int(seals))
    if not seals:
        recorder.write("trouble", promise="harness", what="no worker has installed a seal")


def _exercise(cluster, folder, recorder, options, disturb):
    reference = dashboards.reference(options.scale, options.seed)
    (folder / "dashboards.json").write_text(json.dumps(reference, default=str))
    dashboards.load(cluster, options.scale, options.seed, options.buckets)
    for statement in books.create_statements(options.buckets) + (bank.create_statements() if options.tellers else []):
        cluster.sql(statement)
    abandon.create(cluster)
    if options.views:
        views.create(cluster)

    counts = {clients.read: options.clients, clients.write: options.writers, bank.serve: options.tellers}
    with clients.running(folder, cluster.coordinators, reference, counts, options.seed):
        time.sleep(2)
        layouts = reshaping.running(cluster, recorder) if options.layouts else contextlib.nullcontext()
        with lapsing.running(cluster, recorder), hauling.running(cluster, recorder), layouts:
            disturb(cluster, recorder, options)
    seconds, left = abandon.seconds_until_free(cluster.workers, now())
    recorder.write("idle", seconds=seconds, left=left)
    _take_census(cluster, recorder, "healed", options)
    _count_seals(cluster, recorder)
    hits = (attempt(worker.metric, "berth_partial_hits_total") for worker in cluster.workers)
    recorder.write("cache", hits=int(sum(filter(None, hits))))
    if options.views:
        recorder.write("views", **views.use(cluster))

    for way in filter(None, options.abandon.split(",")):
        for join in abandon.ENDLESS:
            outcome = abandon.trial(cluster, way, join)
            recorder.write("abandoned", **outcome)
            if outcome["left"]:
                return
            _await_service(cluster)

    for node in cluster.nodes:
        node.kill()
    cluster.up()
    _take_census(cluster, recorder, "restarted", options)


def record(folder, options, start=started, disturb=_inflict_faults):
    """Leaves the record in `folder`, and the nodes' logs."""
    folder.mkdir(parents=True)
    recorder = Recorder(folder, "harness")
    recorder.write("began", **asdict(options))
    with start(folder / "cluster", options) as cluster:
        try:
            _exercise(cluster, folder, recorder, options, disturb)
        except AssertionError as error:
            recorder.write("trouble", promise="recovery", what=str(error))
    for line in cluster.panics():
        recorder.write("trouble", promise="no crash", what=line)
    (cluster.dir / "logs").rename(folder / "logs")
    shutil.rmtree(cluster.dir)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--dir", type=Path, required=True, help="a new folder, for the cluster and the record")
    for field in fields(Options):
        flag = "--" + field.name.replace("_", "-")
        parser.add_argument(flag, type=field.type, default=field.default, help="default: %(default)s")
    arguments = vars(parser.parse_args())
    folder = arguments.pop("dir").resolve()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    record(folder, Options(**arguments))
    sys.exit(check.main(folder))


if __name__ == "__main__":
    main()
