"""Does to a cluster what a schedule says, undoes it, and waits for the cluster to recover."""

import contextlib
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

import machines
from cluster import berth, wait_until
from history import now

REPLACE_AFTER_S = 10
RECOVERY_MAX_S = 180


def attempt(action, *arguments, **options):
    """None if the node cannot be asked just now."""
    with contextlib.suppress(OSError, psycopg.OperationalError, psycopg.errors.SystemError):
        return action(*arguments, **options)


class Nemesis:
    def __init__(self, cluster, recorder):
        self.cluster, self.recorder = cluster, recorder

    def play(self, faults):
        """One round. Raises AssertionError if the cluster does not recover from it."""
        began = now()
        if any(fault.kind == "add" for fault in faults):
            # First, since `up` would also start whatever the others have killed.
            self.cluster.up("--workers", len(self.cluster.workers) + 1)
        members = sorted(self.cluster.catalogs, key=lambda node: not self._leads(node))
        by_role = dict(zip(["leader", "follower"], members))
        victims = [by_role.get(fault.node) or self.cluster.node(fault.node) for fault in faults]
        self._taken = {node.name for node in victims}
        try:
            with ThreadPoolExecutor(len(faults)) as pool:
                harmed = list(pool.map(self._inflict, faults, victims))
            self._await_recovery(harmed)
        finally:
            self.recorder.write("round", began=began, faults=[(fault.role, fault.kind) for fault in faults])

    def _leads(self, node):
        return attempt(node.metric, "etcd_server_is_leader")

    def _inflict(self, fault, node):
        time.sleep(fault.after_s)
        aim = {"kill_relay": "role = 'relay'", "kill_skew_split": "skew_splits > 0"}.get(fault.kind)
        aimed = aim and self._busy_with(aim, node)
        node, began = aimed or node, now()
        kind = "kill" if aim else fault.kind
        try:
            getattr(self, kind)(node, fault)
        finally:
            about = {"role": fault.role, "kind": fault.kind if aimed else kind, "node": node.name}
            self.recorder.write("fault", began=began, leader=fault.node == "leader", **about)
        return node

    def _sql(self, statement):
        """Through any coordinator that this round leaves alone."""
        spared = (index for index, node in enumerate(self.cluster.coordinators) if node.name not in self._taken)
        return self.cluster.sql(statement, coordinator=next(spared, 0))

    def _busy_with(self, condition, planned):
        deadline = now() + 3
        while now() < deadline:
            rows = attempt(self._sql, f"SELECT worker FROM system.instances WHERE state = 'running' AND {condition}")
            free = {name for (name,) in rows or []} - (self._taken - {planned.name})
            if names := free & {node.name for node in self.cluster.workers}:
                return self.cluster.node(min(names))
        return None

    def _state(self, node):
        rows = attempt(self._sql, f"SELECT state FROM system.workers WHERE name = '{node.name}'")
        return rows and rows[0][0]

    def _start_the_dead(self, nodes):
        """As a service manager would. One node's recovery may depend on any other."""
        for node in nodes:
            if not node.is_running():
                self.recorder.write("died", node=node.name, role=node.role, log=node.log.read_text()[-600:])
                node.start(wait=False)
                time.sleep(1)

    def _await_recovery(self, harmed):
        def is_back(node):
            self._start_the_dead(self.cluster.nodes)
            return node.is_healthy() and (node.role != "worker" or attempt(node.metric, "berth_replicas_lagging") == 0)

        def sees_all_workers(index):
            states = attempt(self.cluster.sql, "SELECT DISTINCT state FROM system.workers", coordinator=index)
            return states and {state for (state,) in states} <= {"up", "removed"}

        for node in self.cluster.nodes:
            if node in harmed or node.role == "catalog":
                wait_until(lambda: is_back(node), f"{node.name} to recover", RECOVERY_MAX_S)
        for index in range(len(self.cluster.coordinators)):
            wait_until(lambda: sees_all_workers(index), f"c{index} to find all workers up", RECOVERY_MAX_S)

    @contextlib.contextmanager
    def _stopped(self, node, how=signal.SIGKILL):
        node.kill(how)
        try:
            yield
        finally:
            node.start(wait=False)

    @contextlib.contextmanager
    def _paused(self, node):
        node.pause()
        try:
            yield
        finally:
            node.resume()

    def _cut(self, fault, senders, receivers, both_ways=True):
        with machines.cut(senders, receivers, both_ways):
            time.sleep(fault.for_s)

    def _but(self, node, nodes=None):
        return [other for other in nodes or self.cluster.nodes if other is not node]

    # One method for each kind of fault in the schedule.

    def kill(self, node, fault):
        with self._stopped(node):
            time.sleep(fault.for_s)

    def restart(self, node, _):
        with self._stopped(node, signal.SIGTERM):
            pass

    def pause(self, node, fault):
        with self._paused(node):
            time.sleep(fault.for_s)

    def empty_disk(self, node, _):
        with self._stopped(node):
            machines.empty(node.data_dir)

    def old_disk(self, node, fault):
        """Seconds old, or as old as the last time that this happened to the node."""
        copy = self.cluster.dir / "old" / node.name
        if not copy.exists() or fault.seed % 2:
            with self._paused(node):
                time.sleep(0.05)
                machines.copy(node.data_dir, copy)
            time.sleep(fault.for_s)
        with self._stopped(node):
            machines.copy(copy, node.data_dir)

    def _spoil_members(self, members, fault, vouch=None):
        """Their disks go back to one moment, or are emptied and vouched for. Any other member misses the last commits."""
        old, laggards = self.cluster.dir / "old", [it for it in self.cluster.catalogs if it not in members]
        with contextlib.ExitStack() as stopped:
            with contextlib.ExitStack() as paused:
                for member in members:
                    paused.enter_context(self._paused(member))
                time.sleep(0.05)
                for member in members:
                    machines.copy(member.data_dir, old / member.name)
            for member in laggards:
                stopped.enter_context(self._stopped(member))
            time.sleep(fault.for_s + 1)
            for member in members:
                stopped.enter_context(self._stopped(member))
            for member in members:
                machines.empty(member.data_dir) if vouch else machines.copy(old / member.name, member.data_dir)
            for member in {"new": members, "present": members[:1], None: []}[vouch]:
                berth(*member.argv[1:], "--vouch", vouch)

    def two_empty_disks(self, node, fault):
        self._spoil_members(self._but(node, self.cluster.catalogs), fault, "present")

    def two_old_disks(self, node, fault):
        self._spoil_members(self._but(node, self.cluster.catalogs), fault)

    def three_empty_disks(self, _, fault):
        self._spoil_members(self.cluster.catalogs, fault, "new")

    def three_old_disks(self, _, fault):
        self._spoil_members(self.cluster.catalogs, fault)

    def flip_bytes(self, node, fault):
        """Under the running worker, or across a restart, which leaves it no cache to hide the damage."""
        with self._paused(node) if fault.seed % 2 and node.role == "worker" else self._stopped(node):
            time.sleep(0.05)
            machines.flip_bytes(node.data_dir, random.Random(fault.seed), count=20)

    def full_disk(self, node, fault):
        with machines.full_disk(node.data_dir):
            time.sleep(fault.for_s + 1)
        time.sleep(0.5)
        self._start_the_dead([node])

    def isolate(self, node, fault):
        self._cut(fault, [node], self._but(node))

    def mute(self, node, fault):
        self._cut(fault, [node], self._but(node), both_ways=False)

    def deafen(self, node, fault):
        self._cut(fault, self._but(node), [node], both_ways=False)

    def cut_from_workers(self, node, fault):
        self._cut(fault, [node], self._but(node, self.cluster.workers))

    def mute_to_workers(self, node, fault):
        self._cut(fault, [node], self._but(node, self.cluster.workers), both_ways=False)

    def cut_from_a_coordinator(self, node, fault):
        self._cut(fault, [node], [random.Random(fault.seed).choice(self.cluster.coordinators)])

    def cut_from_catalog(self, node, fault):
        self._cut(fault, [node], self._but(node, self.cluster.catalogs))

    def replace(self, node, fault):
        """Stays away until its buckets have gone to others, and then returns with them on its disk."""
        with self._stopped(node):
            time.sleep(REPLACE_AFTER_S + 3 + fault.for_s)

    def add(self, _node, fault):
        time.sleep(fault.for_s + 2)

    def drain(self, node, _):
        def is_removed():
            attempt(self._sql, f"DRAIN WORKER '{node.name}'")
            time.sleep(0.5)
            return self._state(node) == "removed"

        wait_until(is_removed, f"{node.name} to be drained", RECOVERY_MAX_S)
