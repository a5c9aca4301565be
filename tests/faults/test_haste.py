"""An operator in a hurry, who waits for nothing but `/healthz`, and copies disks while they are in use."""

import os
import random
import shutil
import signal
import subprocess
import time

import pytest

from batches import Batches


def kill_without_waiting(node, rng, old):
    os.kill(node.pid, signal.SIGKILL)


def kill_while_it_starts(node, rng, old):
    for _ in range(3):
        node.restart(wait=False)
        time.sleep(rng.uniform(0, 0.5))
    node.kill()


def empty_and_kill_while_it_catches_up(node, rng, old):
    node.kill()
    node.wipe()
    node.start(wait=False)
    kill_while_it_starts(node, rng, old)


def lay_an_old_copy_over(node, rng, old):
    # Files come and go under the copy, which `cp` reports and passes over.
    subprocess.run(["cp", "-a", node.data_dir, old], capture_output=True)
    time.sleep(1)
    node.kill()
    subprocess.run(["cp", "-a", f"{old}/.", node.data_dir], check=True)
    shutil.rmtree(old)


def lose_and_shorten_files(node, rng, old):
    node.kill()
    for path in sorted(path for path in node.data_dir.rglob("*") if path.is_file()):
        if (luck := rng.random()) < 0.3:
            path.unlink()
        elif luck < 0.5:
            os.truncate(path, int(path.stat().st_size * rng.random()))


@pytest.mark.parametrize(
    "harm",
    [
        kill_without_waiting,
        kill_while_it_starts,
        empty_and_kill_while_it_catches_up,
        lay_an_old_copy_over,
        lose_and_shorten_files,
    ],
)
def test_every_node_in_turn(start_cluster, tmp_path, harm):
    cluster, rng = start_cluster(workers=3, coordinators=2), random.Random(1)
    batches = Batches(cluster)
    with batches.running(writers_each=1):
        for node in cluster.nodes:
            harm(node, rng, tmp_path / "old")
            node.start()
        batches.wait_for_commits()
    assert {sqlstate for sqlstate, _ in batches.errors} <= {None, "40003", "58000"}
