"""Which faults the one host gets, and in what order."""

import contextlib
import os
import random
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import buckets
from clients import connect
from freeing import left_running, probe, stop_reading
from host import ends_within, metric, start

SETTLE_S = 150  # replace-after's minute, and the copying
REPLICATED = ("keepers", "forecasts", "combs", "frames")  # the last two only at times
DRAIN_TIMEOUT_S = {"worker": 20, "coordinator": 60}


def run(host, clients, rounds):
    buckets.create(host.urls[0])
    host.keep_old_disks(host.all("worker") + host.all("catalog"))
    for _ in range(rounds):
        one_at_a_time(host)
        if host.all("catalog"):
            with_etcd(host)
        else:
            with_embedded_catalog(host, clients)
        several_workers(host)
    stop_beside_a_long_query(host)
    with ThreadPoolExecutor() as meanwhile, connect(host.urls[0]) as db:
        late = meanwhile.submit(clients.read_late, db, random.Random(host.draw.random()))
        time.sleep(3)
        wipe_in_turn(host)
        late.result()
    for role in ["worker", "catalog"]:
        if host.all(role):
            host.hold("damage", host.pick(role))
    change_workers(host)
    host.hold("kill", host.nodes)


def storm(host, _clients, rounds):
    """Workers fail in quick turn under the slow readers, and come back with disks that are seconds or minutes old."""
    for _ in range(rounds):
        host.keep_old_disks(host.all("worker"))
        for how in host.draw.sample(["kill", "pause", "cut off", "empty disk", "old disk", "damage"] * 2, 12):
            caught_up(host)
            host.hold(how, host.pick("worker"))
            host.keep_old_disks(host.pick("worker"))
        for how, zone in zip(["kill", "empty disk", "old disk"], host.zones()):
            caught_up(host)
            host.hold(how, zone, zone=True)
        caught_up(host)
        with host.fault("kill", host.all("worker")):
            pass
        time.sleep(20)
        host.hold("kill", host.nodes)


def one_at_a_time(host):
    for role in ["worker", "catalog"]:
        for how in ["kill", "pause", "cut off", "cut one way", "empty disk", "old disk", "SIGTERM", "SIGINT"]:
            if host.all(role):
                host.hold(how, host.pick(role))
    for how in ["cancel", "CANCEL QUERY", "disconnect", "timeout"]:
        probe(host.record, host.draw.choice(host.urls), addresses(host), how)
    for how in ["kill", "pause", "cut off"]:
        lose_coordinator(host, how)
    for node in host.all("coordinator"):
        host.hold("SIGTERM", [node])


def several_workers(host):
    for how, zone in zip(["kill", "pause", "cut off"], host.draw.sample(host.zones(), 3)):
        host.hold(how, zone, zone=True)
    for how in ["kill", "pause", "cut off"]:
        settle(host)
        buckets.lose_one(host, how)
    host.hold("kill", host.pick("worker", 4))
    for how in ["empty disk", "old disk"]:
        tempt(host, "worker", how)
    settle(host)
    buckets.trust_health(host)


def stop_beside_a_long_query(host):
    [coordinator] = host.pick("coordinator")
    with left_running(host.record, coordinator["url"], addresses(host)):
        for node in [*host.pick("worker"), coordinator]:
            with host.noted("SIGTERM", [node]), contextlib.ExitStack() as stopped:
                with host.timed(f"stopping a busy {node['role']}", DRAIN_TIMEOUT_S[node["role"]] + 3):
                    stopped.enter_context(host.killed([node], "SIGTERM"))


def caught_up(host):
    deadline = time.time() + SETTLE_S
    while any(metric(worker, "berth_replicas_lagging") for worker in host.all("worker")):
        if time.time() > deadline:
            return host.record.begin("mishap", what=f"replicas lagged for over {SETTLE_S} s")
        time.sleep(0.1)


def wipe_in_turn(host):
    """Every worker loses its disk, as soon as the documents allow it. A stop is no death, so no query may give up."""
    for node in host.all("worker"):
        caught_up(host)
        with host.fault("SIGTERM, then an empty disk", [node]):
            pass


def with_etcd(host):
    for how in ["kill", "pause", "cut off", "empty disk"]:
        host.hold(how, [max(host.all("catalog"), key=lambda node: metric(node, "etcd_server_is_leader"))])
    host.hold("pause", host.pick("catalog", 2))
    host.hold("cut off", host.pick("coordinator") + host.pick("catalog") + host.pick("worker", 3))
    host.hold("old disk", host.pick("catalog") + host.pick("worker"))
    for how in ["empty disk", "old disk"]:
        tempt(host, "catalog", how)
    for how in ["empty disk", "old disk"] * 2:
        interrupt_a_return(host, how)
    host.hold("old disk in place", host.pick("catalog"))
    # Copies from a member's present run are the hardest to tell from its true disk.
    host.keep_old_disks(host.all("catalog"))
    for node in host.all("catalog"):
        host.hold("old disk in place", [node])
    host.keep_old_disks(host.all("catalog"))
    tempt(host, "catalog", "old disk in place")


def interrupt_a_return(host, how):
    """Kills one etcd member while another is coming back without its disk. The quorum must return with the first."""
    forgetful, other = nodes = host.pick("catalog", 2)
    with host.noted(f"{how}, and a kill meanwhile", nodes):
        with host.killed([forgetful], how):
            time.sleep(1)
        time.sleep(host.draw.uniform(0, 0.8))
        with host.killed([other], "kill"):
            time.sleep(2)


def with_embedded_catalog(host, clients):
    for zone in host.zones():
        with host.fault("kill", zone, zone=True):
            host.hold("kill", host.all("coordinator"))
            time.sleep(3)
    for how in ["old disk", "empty disk"]:
        roll_back_catalog(host, clients, how)


def addresses(host):
    return [node["http"] for node in host.all("worker")]


def lose_coordinator(host, how):
    [node] = host.pick("coordinator")
    with contextlib.ExitStack() as faults:

        def lose():
            began = time.time()
            faults.enter_context(host.fault(how, [node]))
            return began

        db = probe(host.record, node["url"], addresses(host), f"coordinator: {how}", lose)
    if db and how != "kill":  # a coordinator that comes back runs the query again
        db.cancel()


def tempt(host, role, how):
    """Leaves only nodes that lack the newest commits: one that slept through them, and one that lost its disk."""
    asleep, forgetful, *rest = nodes = host.pick(role, len(host.all(role)))
    with host.noted(f"{how} beside a laggard", nodes), contextlib.ExitStack() as later:
        with host.killed([asleep], "kill"):
            time.sleep(4)
            later.enter_context(host.paused(rest))
            with host.killed([forgetful], how):
                time.sleep(0.5)
        time.sleep(10)


def roll_back_catalog(host, clients, how):
    """The old copy lacks one commit. It meets no worker, then the zone that missed it too, then a second, then all.

    Whatever it answered would be stale, and whatever it confirmed would be lost when the true file is put back.
    """
    [node], (unaware, second, third) = host.all("coordinator"), host.draw.sample(host.zones(), 3)
    disk, old, true = node["data_dir"], host.old_disk(node), host.folder / "true-catalog"
    with host.noted(f"catalog: {how}", host.nodes):
        with clients.writers_held(), host.killed(unaware, "kill"):
            with host.paused([node]):
                time.sleep(0.1)
                shutil.copytree(disk, old, ignore=shutil.ignore_patterns("*") if how == "empty disk" else None)
            with connect(node["url"]) as db:
                if not clients.write(db, host.draw, rolls_back=False):
                    host.record.begin("mishap", what="a commit failed with one zone down")
            host.end(node)
            ends_within(node, 10)
        os.rename(disk, true)
        os.rename(old, disk)
        with host.paused(third):
            with host.paused(second):
                with host.paused(unaware):
                    start(node)
                    time.sleep(2)
                time.sleep(7)
            time.sleep(7)
        time.sleep(7)
        if not ends_within(node, 0):  # to end is one way of refusing
            os.kill(node["pid"], signal.SIGKILL)
            ends_within(node, 10)
        shutil.rmtree(disk)
        os.rename(true, disk)
        start(node)


def wait_for(host, what, sql, url=None):
    deadline = time.time() + SETTLE_S
    while not host.ask(sql, url)[0][0]:
        if time.time() > deadline:
            return host.record.begin("mishap", what=f"{what} took over {SETTLE_S} s")
        time.sleep(0.5)


def settle(host):
    sql = "SELECT count(*) = 0 FROM system.replicas WHERE table_name = 'plots' AND state <> 'ok'"
    wait_for(host, "catching up", sql)


def change_workers(host):
    """Adds a worker, drains another, and loses a third for good. The disks of the last two are deleted."""
    replicas_of = "FROM system.replicas WHERE worker = '{name}'".format_map
    with host.noted("add", [{"role": "worker", "host": "new"}]):
        added = host.add_worker()
        wait_for(host, "filling a new worker", f"SELECT count(*) > 0 {replicas_of(added)} AND table_name = 'hives'")
    drained, lost = host.draw.sample([node for node in host.all("worker") if node is not added], 2)
    with host.noted("drain", [drained]):
        host.ask(f"DRAIN WORKER '{drained['name']}'")
        wait_for(host, "draining", f"SELECT state = 'removed' FROM system.workers WHERE name = '{drained['name']}'")
        host.retire(drained)
    with host.noted("lost for good", [lost]), ThreadPoolExecutor() as meanwhile:
        host.retire(lost)
        unread = meanwhile.submit(stop_reading, host, addresses(host))
        wait_for(host, "replacing", f"SELECT count(*) = 0 {replicas_of(lost)} AND table_name NOT IN {REPLICATED}")
        unread.result()
