"""What the tests of the catalog's lost disks share."""

import contextlib
import random
import re
from pathlib import Path

import psycopg

from cluster import ask, berth, wait_until

SCHEMA = "SELECT count(*) FROM pg_namespace WHERE nspname = 's'"


def answer(cluster, sql, coordinator=0):
    try:
        with cluster.connect(coordinator) as db:
            return ask(db, sql)
    except psycopg.OperationalError:
        return "lost"


def first_rows(cluster, sql, coordinator=0):
    return wait_until(lambda: isinstance(rows := answer(cluster, sql, coordinator), list) and rows, "an answer")


def commit(cluster, schema):
    wait_until(lambda: answer(cluster, f"CREATE SCHEMA IF NOT EXISTS {schema}") is None, "a commit")


def finish_upgrade(cluster, coordinator=0):
    """Runs it again after 40001, as the manual says, and after nothing else."""

    def is_finished():
        outcome = answer(cluster, "FINISH UPGRADE", coordinator)
        assert outcome in (None, "40001"), outcome
        return outcome is None

    wait_until(is_finished, "the upgrade")


def keepers_of(cluster):
    return [cluster.node(name) for (name,) in first_rows(cluster, "SELECT worker FROM system.keepers ORDER BY 1")]


@contextlib.contextmanager
def paused(nodes):
    with contextlib.ExitStack() as stack:
        for node in nodes:
            node.pause()
            stack.callback(node.resume)
        yield


def freeze(node):
    """One thread takes the signal, and the others serve on until that one gets a core."""

    def is_stopped():
        try:
            return all("(stopped)" in it.read_text() for it in Path(f"/proc/{node.pid}/task").glob("*/status"))
        except OSError:
            return False

    node.pause()
    wait_until(is_stopped, "every thread to stop")


def cut_power(nodes):
    """None of them sees another go."""
    with contextlib.suppress(ProcessLookupError), paused([node for node in nodes if node.is_running()]):
        for node in nodes:
            node.kill()


def start(nodes):
    for node in nodes:
        node.start(wait=False)


def snapshot(nodes, folder):
    """Copies their disks at one moment. Returns what puts those back, once the nodes have stopped."""
    with paused(nodes):
        copies = [node.copy_disk(folder / node.name) for node in nodes]
    return lambda: [node.restore_disk(copy) for node, copy in zip(nodes, copies)]


def spoil_kept_log(worker):
    for file in worker.data_dir.glob("kept-log-*"):
        file.write_bytes(b"damaged")


def offer_of(coordinator, sql=SCHEMA):
    """Its error, as a match of the version that it offers to go on from."""
    try:
        with coordinator.connect() as db:
            db.execute(sql)
    except psycopg.Error as error:
        return re.search(r"(?s).*--accept-loss-after (\d+).*", str(error))
    return None


def way_on(coordinator, sql=SCHEMA):
    """That version and those words, once there are any."""
    found = wait_until(lambda: offer_of(coordinator, sql), "the coordinator to say how to go on")
    return int(found[1]), found[0]


def accept_loss(coordinator, version, check=True):
    return berth(*coordinator.argv[1:], "--accept-loss-after", version, check=check)


def give_up_what_is_lost(cluster):
    coordinator = cluster.coordinators[0]
    version, _ = wait_until(lambda: "behind" in (found := way_on(coordinator))[1] and found, "the workers")
    accept_loss(coordinator, version)


def found_tables(cluster, count):
    def listed():
        ((names,),) = first_rows(cluster, "SELECT tables_found FROM system.losses")
        return names and len(names := names.split(", ")) == count and names

    return wait_until(listed, "the tables that the lost changes created")


def enlarge_catalog(cluster, table="wide"):
    """By about a megabyte."""
    columns = (f"c{n} TEXT DEFAULT '{random.Random(n).randbytes(3500).hex()}'" for n in range(128))
    cluster.sql(f"CREATE TABLE {table} ({', '.join(columns)}) WITH (buckets = 1)")


def copies_kept_by(worker):
    """It rises whenever the worker writes its log whole, as it does in a repair."""
    return max(int.from_bytes(file.read_bytes()[8:16], "little") for file in worker.data_dir.glob("kept-log-*"))
