"""Aimed faults of disks: snapshots of block devices, disks that hang, fail or fill, and data that no one can read."""

import contextlib
import fcntl
import os
import struct
import subprocess
import time
from pathlib import Path

from host import ends_within, is_healthy, metric, start
from schedule import REPLICATED, caught_up, wait_for

UNHEALTHY_WITHIN_S = 30
EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, struct.pack("I", 2)
INVERTED = bytes(byte ^ 0xFF for byte in range(256))


def run(*command):
    subprocess.run(command, check=True)


def image(host, node, which="disk"):
    return host.folder / f"{node['name']}.{which}"


def give_devices(host, nodes):
    """Moves each node's data to a block device of its own. They are still mounted when the run ends."""
    for node in nodes:
        with host.fault("kill", [node]):
            run("mkfs.ext4", "-q", "-d", node["data_dir"], image(host, node), "2G")
            run("mount", "-o", "loop", image(host, node), node["data_dir"])


@contextlib.contextmanager
def hung(nodes):
    for node in nodes:
        run("fsfreeze", "--freeze", node["data_dir"])
    try:
        yield
    finally:
        for node in nodes:
            run("fsfreeze", "--unfreeze", node["data_dir"])


def break_disk(node):
    """Every later read and write fails, and what was not synced is lost."""
    folder = os.open(node["data_dir"], os.O_RDONLY)
    fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING)
    os.close(folder)


def snapshot(host, node):
    with host.noted("hung disk", [node]), hung([node]):
        run("cp", "--sparse=always", image(host, node), image(host, node, "snapshot"))


def mount_again(host, node, from_snapshot=False):
    while subprocess.run(["umount", node["data_dir"]]).returncode:
        time.sleep(0.2)
    if from_snapshot:
        image(host, node).unlink()
        run("cp", "--sparse=always", image(host, node, "snapshot"), image(host, node))
    run("mount", "-o", "loop", image(host, node), node["data_dir"])


def snapshots(host, _clients, rounds):
    """One etcd member sleeps through commits, and a second is put back to before them while the third is away."""
    give_devices(host, host.all("catalog"))
    ways = [(slept, away) for slept in ["kill", "pause", "cut off"] for away in ["kill", "pause", "cut off"]]
    for slept, away in ways * rounds:
        restored, laggard, knowing = host.pick("catalog", 3)
        others = host.draw.choice([[], host.all("coordinator"), host.all("coordinator") + host.all("worker")])
        snapshot(host, restored)
        with host.noted(f"snapshot; laggard: {slept}; third: {away}", host.nodes), contextlib.ExitStack() as absence:
            with host.harm(slept, [laggard]):
                time.sleep(4)
                absence.enter_context(host.harm(away, [knowing]))
                with host.killed([restored, *others], "kill"):
                    mount_again(host, restored, from_snapshot=True)
            time.sleep(8)
            absence.close()
            # The third is back for a moment, which may be enough to begin catching up and not to finish.
            time.sleep(host.draw.uniform(0, 1.5))
            with host.killed([knowing], "kill"):
                if host.draw.random() < 0.5:
                    with host.killed([restored], "kill"):
                        mount_again(host, restored, from_snapshot=True)
                time.sleep(5)
        time.sleep(4)
    for leads in [max, min]:
        member = leads(host.all("catalog"), key=lambda node: metric(node, "etcd_server_is_leader"))
        with host.noted("hung disk", [member]), hung([member]):
            time.sleep(25)
    with host.fault("kill", host.nodes):
        for member in host.all("catalog"):
            break_disk(member)
            mount_again(host, member)


def expect_alarm(host, worker, how):
    state = f"SELECT state FROM system.workers WHERE name = '{worker['name']}'"
    with host.timed(f"noticing a {how}", UNHEALTHY_WITHIN_S):
        deadline = time.time() + 2 * UNHEALTHY_WITHIN_S
        while time.time() < deadline and (is_healthy(worker) or host.ask(state) != [("down",)]):
            time.sleep(0.3)


def failing(host, _clients, _rounds):
    """Needs a `replace-after` of well under a minute."""
    give_devices(host, host.all("worker"))
    hangs, fails, fills = host.pick("worker", 3)
    with host.noted("hung disk", [hangs]), hung([hangs]):
        expect_alarm(host, hangs, "hung disk")
    caught_up(host)
    with host.noted("full disk", [fills]):
        filler = Path(fills["data_dir"]) / "filler"
        subprocess.run(["fallocate", "-l", "2G", filler])
        subprocess.run(["dd", "if=/dev/zero", f"of={filler}", "bs=4k", "oflag=append", "conv=notrunc"])
        time.sleep(15)
        filler.unlink()
    caught_up(host)
    with host.noted("two hung disks", nodes := [zone[0] for zone in host.zones()[:2]]), hung(nodes):
        time.sleep(40)
    caught_up(host)
    with host.noted("failed disk", [fails]):
        break_disk(fails)
        expect_alarm(host, fails, "failed disk")
        held = f"FROM system.replicas WHERE worker = '{fails['name']}' AND table_name NOT IN {REPLICATED}"
        wait_for(host, "replacing a failed disk", f"SELECT count(*) = 0 {held}")
        with host.killed([fails], "kill"):
            mount_again(host, fails)
    for zone in host.zones():
        caught_up(host)
        for node in zone:
            snapshot(host, node)
        time.sleep(3)
        with host.fault("kill", zone, zone=True):
            for node in zone:
                mount_again(host, node, from_snapshot=True)
    for _ in range(2):
        caught_up(host)
        with host.noted("all disks fail", workers := host.all("worker")):
            for node in workers:
                break_disk(node)
            time.sleep(3)
            with host.killed(workers, "kill"):
                for node in workers:
                    mount_again(host, node)


def garble(node, step):
    """Inverts one in `step` of the bytes of every pack, in place. Gives each file's harmed and sound bytes."""
    files = {}
    for path in Path(node["data_dir"]).rglob("*.pack"):
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
            harmed = bytearray(sound := file.read())
            harmed[::step] = sound[::step].translate(INVERTED)
            file.seek(0)
            file.write(harmed)
            files[path] = harmed, sound
    return files


def mend(files):
    """Only in files that were kept: a worker that deleted its last copy has lost it."""
    for path, (harmed, sound) in files.items():
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
            if file.read(len(harmed)) == harmed:
                file.seek(0)
                file.write(sound)


def unreadable(host, _clients, _rounds):
    """Every replica is garbled, and later mended in two zones, which between them have every commit."""
    workers = host.all("worker")
    for step, restart in [(1, True), (997, False), (4999, True), (1, False)]:
        caught_up(host)
        mended = sum(host.draw.sample(host.zones(), 2), [])
        with host.noted(f"one byte in {step} garbled", workers):
            with host.killed(workers, "kill") if restart else host.paused(workers):
                time.sleep(0.2)
                files = {node["name"]: garble(node, step) for node in workers}
            time.sleep(45)
            for node in mended:
                mend(files[node["name"]])
            for node in workers:
                if ends_within(node, 0):  # to refuse to start is allowed
                    mend(files[node["name"]])
                    start(node)
            time.sleep(5)
            caught_up(host)
        time.sleep(10)
    caught_up(host)
    host.hold("kill", host.nodes)
