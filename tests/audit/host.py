"""Faults for a cluster that `berth up` made, by what `cluster.json` says of its nodes. Needs root, for nftables."""

import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import time
import urllib.request
from pathlib import Path

from freeing import probe


def wait_until_healthy(node):
    deadline = time.time() + 120
    while time.time() < deadline:
        with contextlib.suppress(OSError), urllib.request.urlopen(node["http"] + "/healthz", timeout=2):
            return
        time.sleep(0.2)
    raise TimeoutError(f"{node['name']} did not come back")


class Host:
    def __init__(self, folder, record, seed):
        self.folder, self.record, self.draw = Path(folder), record, random.Random(seed)
        self.nodes = json.loads((self.folder / "cluster.json").read_text())["nodes"]
        self.urls = [node["url"] for node in self.all("coordinator")]
        self.workers = [node["http"] for node in self.all("worker")]

    def all(self, role):
        return [node for node in self.nodes if node["role"] == role]

    def old_disk(self, node):
        return self.folder / f"old-{node['name']}"

    def keep_old_disks(self):
        for node in self.all("worker") + self.all("catalog"):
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
            os.kill(node["pid"], signal.SIGKILL)
        yield
        for node in nodes:
            if how != "kill":
                shutil.rmtree(node["data_dir"])
            if how == "old disk":
                shutil.copytree(self.old_disk(node), node["data_dir"])
            with open(node["log"], "a") as log:
                node["pid"] = subprocess.Popen(node["argv"], stdout=log, stderr=log, start_new_session=True).pid

    @contextlib.contextmanager
    def cut_off(self, nodes, both_ways):
        """From the other nodes only: clients still reach it, and so would see a stale answer."""
        inside = ", ".join(node["host"] for node in nodes)
        outside = ", ".join(node["host"] for node in self.nodes if node not in nodes)
        pairs = [(inside, outside), (outside, inside)] if both_ways else [(inside, outside)]
        rules = "".join(f"ip saddr {{ {source} }} ip daddr {{ {target} }} drop; " for source, target in pairs)
        table = f"table ip audit{os.getpid()}"
        subprocess.run(["nft", f"{table} {{ chain in {{ type filter hook input priority 0; {rules}}}; }}"], check=True)
        try:
            yield
        finally:
            subprocess.run(["nft", f"delete {table}"], check=True)

    @contextlib.contextmanager
    def noted(self, how, nodes):
        event = self.record.begin("fault", how=how, nodes=[[node["role"], node["host"]] for node in nodes])
        yield
        for node in nodes:
            wait_until_healthy(node)
        time.sleep(1)
        self.record.end(event)

    @contextlib.contextmanager
    def fault(self, how, nodes):
        if how == "pause":
            harm = self.paused(nodes)
        elif how.startswith("cut"):
            harm = self.cut_off(nodes, both_ways=how == "cut off")
        else:
            harm = self.killed(nodes, how)
        with self.noted(how, nodes), harm:
            yield

    def lose_coordinator(self, how):
        node = self.draw.choice(self.all("coordinator"))
        with contextlib.ExitStack() as faults:

            def lose():
                began = time.time()
                faults.enter_context(self.fault(how, [node]))
                return began

            probe(self.record, node["url"], self.workers, f"coordinator: {how}", lose)

    def hold(self, how, nodes):
        with self.fault(how, nodes):
            time.sleep(self.draw.uniform(1, 7))

    def tempt(self, role, how):
        """Leaves only nodes that lack the newest commits: one that slept through them, and one that lost its disk."""
        asleep, forgetful, *rest = nodes = self.draw.sample(self.all(role), len(self.all(role)))
        with self.noted(f"{how} beside a laggard", nodes), contextlib.ExitStack() as later:
            with self.killed([asleep], "kill"):
                time.sleep(4)
                later.enter_context(self.paused(rest))
                with self.killed([forgetful], how):
                    time.sleep(0.5)
            time.sleep(10)

    def round(self):
        """Every fault on one node at a time, then on several, and last every node is killed at once."""
        pick = self.draw.sample
        for role in ["worker", "catalog"]:
            for how in ["kill", "pause", "cut off", "cut one way", "empty disk", "old disk"]:
                self.hold(how, pick(self.all(role), 1))
        for how in ["cancel", "CANCEL QUERY", "disconnect", "timeout"]:
            probe(self.record, self.draw.choice(self.urls), self.workers, how)
        for how in ["kill", "pause", "cut off"]:
            self.lose_coordinator(how)
        self.hold("kill", pick(self.all("worker"), 4))
        self.hold("pause", pick(self.all("catalog"), 2))
        self.hold(
            "cut off", pick(self.all("coordinator"), 1) + pick(self.all("catalog"), 1) + pick(self.all("worker"), 3)
        )
        self.hold("old disk", pick(self.all("catalog"), 1) + pick(self.all("worker"), 1))
        for role in ["worker", "catalog"]:
            for how in ["empty disk", "old disk"]:
                self.tempt(role, how)
        self.hold("kill", self.nodes)
