"""A rolling upgrade under the harness's load, its rollback, and the upgrade again, which is then finished.

    scripts/faults upgrade --dir /dev/shm/upgrade --from OLD_BERTH

The new build is the one in target/release. No statement may fail, but for the 57P01 of a coordinator that stops.
"""

import argparse
import contextlib
import signal
import sys
import time
from pathlib import Path
from unittest import mock

import check
import cluster as clusters
import run
from cluster import wait_until
from history import now
from nemesis import RECOVERY_MAX_S, attempt

ZONES = 3


def steps(cluster):
    """The order of docs/upgrades.md, in which every coordinator's build always has a whole zone."""
    zones = [cluster.workers[zone::ZONES] for zone in range(ZONES)]
    return [zones[0], cluster.coordinators[:1], zones[1], cluster.coordinators[1:], zones[2]]


def replace(cluster, node, binary):
    node.stop()
    node.argv[0] = str(binary)
    node.start()
    # Until they have heard from it, other coordinators do not count on a worker.
    build = clusters.build_of(binary)
    seen = f"SELECT 1 FROM system.workers WHERE name = '{node.name}' AND build = '{build}' AND state <> 'down'"
    for index in range(len(cluster.coordinators)) if node.role == "worker" else []:
        wait_until(lambda: attempt(cluster.sql, seen, coordinator=index), f"c{index} to see it", RECOVERY_MAX_S)


def roll(cluster, recorder, nodes_by_step, binary, pause_s):
    for nodes in nodes_by_step:
        for node in nodes:
            began = now()
            print(f"{node.name} to {clusters.build_of(binary)}", flush=True)
            replace(cluster, node, binary)
            recorder.write("fault", began=began, leader=False, role=node.role, kind="restart", node=node.name)
            recorder.write("round", began=began, faults=[(node.role, "restart")])
        time.sleep(pause_s)


def record(folder, options, old, pause_s=5):
    new = clusters.BERTH

    @contextlib.contextmanager
    def old_cluster(*arguments):
        with contextlib.ExitStack() as stack:
            with mock.patch.object(clusters, "BERTH", old):
                cluster = stack.enter_context(run.started(*arguments))
            yield cluster

    def upgrade(cluster, recorder, _):
        roll(cluster, recorder, steps(cluster), new, pause_s)
        roll(cluster, recorder, reversed(steps(cluster)), old, pause_s)
        roll(cluster, recorder, steps(cluster), new, pause_s)
        cluster.sql("FINISH UPGRADE")
        recorder.write("upgraded")
        time.sleep(pause_s)

    run.record(folder, options, old_cluster, upgrade)


def breaches(record):
    expected = {"impatient": (None, "57P01", "57014")}
    failed = [each for each in record.requests if each.get("error") not in expected.get(each["style"], (None, "57P01"))]
    lines = [f"{each['id']} on {each['coordinator']}: {each['error']}: {each['message']}" for each in failed]
    return check.breaches(record) | ({"no failed statement": lines} if lines else {})


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--dir", type=Path, required=True, help="a new folder, for the cluster and the record")
    parser.add_argument("--from", dest="old", type=Path, required=True, help="the earlier build's binary")
    parser.add_argument("--workers", type=int, default=9)
    parser.add_argument("--seed", type=int, default=run.Options.seed)
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    folder = arguments.dir.resolve()
    record(folder, run.Options(seed=arguments.seed, workers=arguments.workers, abandon=""), arguments.old.resolve())
    recorded = check.Record.read(folder)
    print(*check.summary(recorded), sep="\n")
    found = breaches(recorded)
    for promise, lines in found.items():
        print(f"BROKEN: {promise}, {len(lines)} times", *lines[:5], sep="\n  ")
    sys.exit(1 if found else print("Every promise held."))


if __name__ == "__main__":
    main()
