"""Schedules whose faults last, or that an operator makes: leaders that are cut off, uneven zones, full disks, upgrades."""

import contextlib
import itertools
import os
import shutil
import subprocess
import time
from pathlib import Path

import psycopg

from clients import connect
from disks import give_devices
from host import wait_until_healthy
from schedule import REPLICATED, SETTLE_S, caught_up, wait_for

ROOM_BYTES = 150 << 20


def noise(count):
    return f"SELECT i, md5(random()::text) || md5(random()::text) AS body FROM generate_series(1, {count}) g(i)"


def blind_leader(host, _clients, _rounds):
    """The first coordinator reaches etcd but no worker, and a worker is lost. Needs a `replace-after` of some 10 s."""
    leader, [lost] = host.all("coordinator")[0], host.pick("worker")
    host.urls = host.urls[1:]
    with host.noted("blind leader, and a lost worker", [leader, lost]):
        with host.cut_off([leader], both_ways=True, others=host.all("worker")):
            host.retire(lost)
            held = f"FROM system.replicas WHERE worker = '{lost['name']}' AND table_name NOT IN {REPLICATED}"
            wait_for(host, "replacing a worker beside a blind leader", f"SELECT count(*) = 0 {held}")
    caught_up(host)
    host.hold("kill", host.pick("worker"))


def paused_commits(host, _clients, rounds):
    """A coordinator's commits are held just short of the catalog, while every worker gets a new disk."""
    for coordinator in host.all("coordinator") * rounds:
        caught_up(host)
        zones = host.zones()
        with host.noted("new disks under a paused coordinator", [coordinator, *host.all("worker")]):
            with contextlib.ExitStack() as pause:
                with host.cut_off([coordinator], both_ways=False, others=host.all("catalog")):
                    time.sleep(0.3)
                    pause.enter_context(host.paused([coordinator]))
                    for zone in zones:
                        with host.killed(zone, "empty disk"):
                            pass
                        for worker in zone:
                            wait_until_healthy(worker)
                        caught_up(host)
        time.sleep(10)


def uneven_zones(host, _clients, rounds):
    """A zone is drained, so that a bucket has two replicas in one. Each other zone loses its disks beside a laggard."""
    drained, *left = host.draw.sample(host.zones(), 3)
    with host.noted("drain", drained, zone=True):
        for worker in drained:
            host.ask(f"DRAIN WORKER '{worker['name']}'")
        for worker in drained:
            wait_for(host, "draining", f"SELECT state = 'removed' FROM system.workers WHERE name = '{worker['name']}'")
            host.retire(worker)
    for laggards, forgetful in list(itertools.permutations(left)) * rounds:
        caught_up(host)
        with host.noted("a zone's disks beside a laggard", host.all("worker")):
            with host.killed(laggards, "kill"):
                time.sleep(4)
                with host.killed(forgetful, "empty disk"):
                    pass
        time.sleep(10)


def fills_up(host):
    """Smaller commits take the last of the room, unless seals make more. A quarter of each goes to a table that stays."""
    was_full = False
    for count in [60_000, 4000, 200]:
        try:
            for _ in range(300):
                host.ask(f"INSERT INTO ballast {noise(count)}; INSERT INTO cargo {noise(count // 3)}")
        except psycopg.errors.DiskFull:
            was_full = True
    return was_full


def takes_a_load(host):
    deadline = time.time() + SETTLE_S
    while time.time() < deadline:
        with contextlib.suppress(psycopg.Error), connect(host.urls[0]) as db:
            db.execute("DROP TABLE IF EXISTS ballast PURGE")
            db.execute(f"CREATE TABLE IF NOT EXISTS afterwards AS {noise(100_000)}")
            return True
        time.sleep(2)
    return False


def full_disks(host, _clients, _rounds):
    """One table fills every worker's disk, between the others' commits. Dropping it must make room."""
    workers = host.all("worker")
    give_devices(host, workers)
    for table in ["ballast", "cargo"]:
        host.ask(f"CREATE TABLE {table} (id BIGINT, body TEXT) WITH (buckets = 24)")
    with host.noted("full disks", workers):
        for worker in workers:
            disk = os.statvfs(worker["data_dir"])
            with open(Path(worker["data_dir"]) / "filler", "wb") as filler:
                os.posix_fallocate(filler.fileno(), 0, disk.f_bfree * disk.f_frsize - ROOM_BYTES)
        if not fills_up(host):
            host.record.begin("mishap", what="the disks never filled")
        time.sleep(15)
        if not takes_a_load(host):
            host.record.begin("mishap", what=f"the disks were still full {SETTLE_S} s after the table was dropped")
        for worker in workers:
            (Path(worker["data_dir"]) / "filler").unlink()
        caught_up(host)


def vouched(host, _clients, rounds):
    """Two etcd members lose their disks beside a laggard, and an operator overrides. The coordinators run on."""
    for _ in range(3 * rounds):
        laggard, *lost = host.pick("catalog", 3)
        with host.noted("vouch", host.nodes):
            with host.killed([laggard], "kill"):
                time.sleep(host.draw.uniform(2, 8))
                with host.killed(lost, "kill"):
                    for member in lost:
                        shutil.rmtree(member["data_dir"])
                    subprocess.run([*lost[0]["argv"], "--vouch", "present"], check=True)
            time.sleep(15)
        time.sleep(5)


def replace(host, node, binary):
    build = subprocess.run([binary, "--version"], capture_output=True, text=True, check=True).stdout.split()[-1]
    with host.fault("SIGTERM", [node]):
        node["argv"][0] = binary
    seen = (
        f"SELECT count(*) FROM system.workers WHERE name = '{node['name']}' AND build = '{build}' AND state <> 'down'"
    )
    for url in host.urls if node["role"] == "worker" else []:
        wait_for(host, f"seeing the new build of {node['name']}", seen, url)


def rolling_upgrade(host, new):
    """In the documented order: there, back, and there again."""
    old, (first, second, third), coordinators = host.nodes[0]["argv"][0], host.zones(), host.all("coordinator")
    order = [*first, *coordinators[:1], *second, *coordinators[1:], *third]
    for nodes, binary in [(order, new), (order[::-1], old), (order, new)]:
        for node in nodes:
            replace(host, node, binary)
    host.ask("FINISH UPGRADE")
    time.sleep(10)
    host.hold("kill", host.nodes)
