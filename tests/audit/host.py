"""Faults for a cluster that `berth up` made, by what `cluster.json` says of its nodes. Needs root, for nftables."""

import contextlib
import json
import os
import random
import select
import shutil
import signal
import subprocess
import time
import urllib.request
import uuid
from pathlib import Path

from clients import connect

DRAIN_S = 65


def is_healthy(node):
    with contextlib.suppress(OSError), urllib.request.urlopen(node["http"] + "/healthz", timeout=2):
        return True
    return False


def wait_until_healthy(node):
    deadline = time.time() + 120
    while time.time() < deadline:
        if is_healthy(node):
            return
        time.sleep(0.2)
    raise TimeoutError(f"{node['name']} did not come back")


def metric(node, name):
    with urllib.request.urlopen(node["http"] + "/metrics", timeout=5) as reply:
        return next(
            float(line.split()[1]) for line in reply.read().decode().splitlines() if line.startswith(name + " ")
        )


def ends_within(node, seconds):
    try:
        with open(os.pidfd_open(node["pid"])) as process:
            return bool(select.select([process], [], [], seconds)[0])
    except ProcessLookupError:
        return True


def overwrite(folder, old):
    """As a snapshot of the device would: a file that is in both keeps its inode, and no time is set back."""
    for path in filter(Path.is_file, list(folder.rglob("*"))):
        if not (old / path.relative_to(folder)).exists():
            path.unlink()
    shutil.copytree(old, folder, copy_function=shutil.copyfile, dirs_exist_ok=True)


def start(node):
    with open(node["log"], "a") as log:
        node["pid"] = subprocess.Popen(node["argv"], stdout=log, stderr=log, start_new_session=True).pid


class Host:
    def __init__(self, folder, record, seed, cuts_links=True):
        self.cuts_links = cuts_links
        self.folder, self.record, self.draw = Path(folder), record, random.Random(seed)
        self.nodes = self.listed("coordinator", "catalog", "worker")
        self.urls = [node["url"] for node in self.all("coordinator")]

    def listed(self, *roles):
        nodes = json.loads((self.folder / "cluster.json").read_text())["nodes"]
        return [node for node in nodes if node["role"] in roles]

    def all(self, role):
        return [node for node in self.nodes if node["role"] == role]

    def pick(self, role, count=1):
        return self.draw.sample(self.all(role), count)

    def ask(self, sql, url=None):
        with connect(url or self.urls[0]) as db:
            cursor = db.execute(sql)
            return cursor.description and cursor.fetchall()

    def zones(self):
        zone_of = dict(self.ask("SELECT name, zone FROM system.workers"))
        zones = sorted(set(zone_of.values()))
        return [[node for node in self.all("worker") if zone_of[node["name"]] == zone] for zone in zones]

    def end(self, node, by=signal.SIGKILL):
        if ends_within(node, 0):
            return self.record.begin("mishap", what=f"{node['name']} ended by itself")
        os.kill(node["pid"], by)

    def old_disk(self, node):
        return self.folder / f"old-{node['name']}"

    def keep_old_disks(self, nodes):
        for node in nodes:
            shutil.rmtree(self.old_disk(node), ignore_errors=True)
            with self.fault("pause", [node]):
                time.sleep(0.1)
                shutil.copytree(node["data_dir"], self.old_disk(node))

    @contextlib.contextmanager
    def paused(self, nodes):
        for node in nodes:
            os.kill(node["pid"], signal.SIGSTOP)
        try:
            yield
        finally:
            for node in nodes:
                os.kill(node["pid"], signal.SIGCONT)

    @contextlib.contextmanager
    def killed(self, nodes, how):
        for node in nodes:
            self.end(node, signal.Signals[how.partition(",")[0] if how.startswith("SIG") else "SIGKILL"])
        for node in nodes:
            if not ends_within(node, DRAIN_S):
                raise TimeoutError(f"{node['name']} did not end")
        yield
        for node in nodes:
            if how.endswith("disk"):
                shutil.rmtree(node["data_dir"])
            if how == "old disk in place":
                overwrite(Path(node["data_dir"]), self.old_disk(node))
            if how == "old disk":
                shutil.copytree(self.old_disk(node), node["data_dir"])
            if how == "damage":
                self.damage(node)
            start(node)

    def damage(self, node, one_in_bytes=50_000):
        """Flips bits in every file of a worker, or in an etcd member's database. With a bad log, etcd may stop."""
        for path in Path(node["data_dir"]).rglob("db" if node["role"] == "catalog" else "*"):
            if path.is_file() and (content := bytearray(path.read_bytes())):
                for _ in range(1 + len(content) // one_in_bytes):
                    content[self.draw.randrange(len(content))] ^= 1 << self.draw.randrange(8)
                path.write_bytes(content)

    @contextlib.contextmanager
    def timed(self, what, limit_s, **fields):
        event = self.record.begin("timed", what=what, limit_s=limit_s, **fields)
        yield
        self.record.end(event)

    @contextlib.contextmanager
    def cut_off(self, nodes, both_ways, others=None):
        """From the other nodes only: clients still reach it, and so would see a stale answer."""
        inside = ", ".join(node["host"] for node in nodes)
        outside = ", ".join(node["host"] for node in others or self.nodes if node not in nodes)
        pairs = [(inside, outside), (outside, inside)] if both_ways else [(inside, outside)]
        rules = "".join(f"ip saddr {{ {source} }} ip daddr {{ {target} }} drop; " for source, target in pairs)
        table = f"table ip audit{uuid.uuid4().hex}"
        subprocess.run(["nft", f"{table} {{ chain in {{ type filter hook input priority 0; {rules}}}; }}"], check=True)
        try:
            yield
        finally:
            subprocess.run(["nft", f"delete {table}"], check=True)

    @contextlib.contextmanager
    def noted(self, how, nodes, **fields):
        event = self.record.begin("fault", how=how, nodes=[[node["role"], node["host"]] for node in nodes], **fields)
        yield
        for node in nodes:
            if node in self.nodes:
                wait_until_healthy(node)
        time.sleep(1)
        self.record.end(event)

    def harm(self, how, nodes):
        if how == "pause":
            return self.paused(nodes)
        if how.startswith("cut") and not self.cuts_links:
            self.record.begin("uncut", what=f"a pause in place of: {how}")
            return self.paused(nodes)
        if how.startswith("cut"):
            return self.cut_off(nodes, both_ways=how == "cut off")
        return self.killed(nodes, how)

    @contextlib.contextmanager
    def fault(self, how, nodes, **fields):
        with self.noted(how, nodes, **fields), self.harm(how, nodes):
            yield

    def hold(self, how, nodes, **fields):
        with self.fault(how, nodes, **fields):
            time.sleep(self.draw.uniform(1, 7))

    def add_worker(self):
        count = str(len(self.listed("worker")) + 1)
        subprocess.run([self.nodes[0]["argv"][0], "up", "--dir", self.folder, "--workers", count], check=True)
        self.nodes.append(self.listed("worker")[-1])
        return self.nodes[-1]

    def upgrade(self, binary):
        """Stops the cluster, and starts another build on its disks."""
        with self.noted("upgrade", self.nodes):
            for program, command in [(self.nodes[0]["argv"][0], "down"), (binary, "up")]:
                subprocess.run([program, command, "--dir", self.folder], check=True)
            for node, restarted in zip(self.nodes, self.listed("coordinator", "catalog", "worker")):
                node.update(restarted)
            assert all(os.path.samefile(f"/proc/{node['pid']}/exe", binary) for node in self.all("worker"))

    def retire(self, node):
        self.end(node)
        shutil.rmtree(node["data_dir"])
        self.nodes.remove(node)
