"""Schedules that aim at one promise each: several faults at once, and the size of the catalog."""

import json
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from freeing import left_running
from host import ends_within, metric, start
from schedule import addresses, caught_up

OUTAGES = ["kill", "kill", "pause", "cut off", "cut one way", "SIGTERM"]
LOST_DISKS = ["empty disk", "old disk", "old disk in place", "damage"]
CATALOG_MAX_BYTES = 500e6


def revive(host, members):
    """A member that ends by itself is a breach. It is started again, so that the run can go on."""
    for _ in range(10):
        time.sleep(2)
        if not (ended := [member for member in members if ends_within(member, 0)]):
            return
        for member in ended:
            host.record.begin("mishap", what=f"{member['name']} ended by itself")
            start(member)


def together(host, _clients, rounds):
    """Two to four faults overlap. No more than one worker and one etcd member lose their disks in each bout."""

    def strike(node, how, after_s, for_s):
        time.sleep(after_s)
        with host.harm(how, [node]):
            time.sleep(for_s)

    roles = [role for role in ["worker", "worker", "catalog", "catalog", "coordinator"] if host.all(role)]
    for bout in range(20 * rounds):
        if bout % 5 == 0:
            host.keep_old_disks(host.all("worker") + host.all("catalog"))
        caught_up(host)
        drawn = host.draw.sample(roles, min(len(roles), host.draw.choice([2, 3, 3, 4])))
        strikes = []
        for role in sorted(set(drawn)):
            for n, node in enumerate(host.pick(role, drawn.count(role))):
                how = host.draw.choice(LOST_DISKS if n == 0 and role != "coordinator" else OUTAGES)
                strikes.append((node, how, host.draw.uniform(0, 3), host.draw.uniform(0.2, 6)))
        what = ", ".join(f"{node['name']}: {how}" for node, how, *_ in strikes)
        with host.noted(what, [node for node, *_ in strikes]), ThreadPoolExecutor(len(strikes)) as pool:
            list(pool.map(lambda arguments: strike(*arguments), strikes))
            revive(host, host.all("catalog"))
        time.sleep(2)
    host.hold("kill", host.nodes)


def damaged_member(host, _clients, rounds):
    """All members start together, so none has a quorum to compare with, and one has a damaged database."""
    members = host.all("catalog")
    for _ in range(12 * rounds):
        [damaged] = host.pick("catalog")
        with host.noted("all members start, one damaged", host.nodes):
            with host.killed(members + host.draw.choice([[], host.all("coordinator")]), "kill"):
                host.damage(damaged, one_in_bytes=host.draw.choice([20_000, 100_000, 400_000]))
            time.sleep(6)
            revive(host, members)
        host.hold("kill", [damaged])


def set_quota(host, quota):
    for member in host.all("catalog"):
        with host.killed([member], "kill"):
            path = Path(member["argv"][-1])
            settings = tomllib.loads(path.read_text()) | {"quota": quota}
            path.write_text("".join(f"{name} = {json.dumps(value)}\n" for name, value in settings.items()))
        time.sleep(3)


def catalog(host, _clients, rounds):
    """One query holds its version through minutes of commits. Then etcd has too little room, and then enough."""
    members = host.all("catalog")
    with left_running(host.record, host.urls[0], addresses(host), timeout_s=0):
        for _ in range(24 * rounds):
            time.sleep(10)
            size = max(metric(member, "etcd_mvcc_db_total_size_in_bytes") for member in members)
            host.record.begin("size", what="the catalog", bytes=size, limit_bytes=CATALOG_MAX_BYTES)
    with host.noted("small quota", host.nodes):
        in_use = metric(members[0], "etcd_mvcc_db_total_size_in_use_in_bytes")
        for share in [2, 16]:
            set_quota(host, f"{int(in_use / share) >> 10}KiB")
            time.sleep(20)
            with host.killed(host.pick("coordinator") + host.pick("catalog"), "kill"):
                time.sleep(3)
            time.sleep(10)
        set_quota(host, "8GiB")
        time.sleep(15)
    time.sleep(10)
