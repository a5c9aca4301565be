"""Which faults happen to whom, from a seed alone.

Faults come in rounds, and the cluster recovers between them. No schedule destroys more than Berth promises to
survive: in a round, the disks of one zone's workers and of one etcd member. Flipped bytes may lie unnoticed
for many rounds, so they all go to one zone. The role `catalogs` is all of etcd's members, two or three of whose disks
go bad at once.
"""

import random
from dataclasses import dataclass

ZONES = 3
# Only so many workers get a disk of their own, which can be filled.
OWN_DISKS = 12

STOPS = ["kill", "pause", "restart", "isolate", "deafen", "mute"]
LOSSES = ["empty_disk", "old_disk"]
KINDS = {
    "worker": [
        *STOPS,
        *LOSSES,
        *["flip_bytes", "full_disk", "cut_from_workers", "mute_to_workers", "cut_from_a_coordinator"],
        *["kill_relay", "kill_skew_split", "replace", "add", "drain"],
    ],
    "coordinator": [*STOPS, *LOSSES, "full_disk", "cut_from_workers", "cut_from_catalog"],
    "catalog": [*STOPS, *LOSSES, "flip_bytes", "full_disk", "cut_from_catalog"],
    "catalogs": ["two_empty_disks", "two_old_disks", "three_empty_disks", "three_old_disks"],
}
DESTRUCTIVE = {*LOSSES, "flip_bytes"}
# These choose their victim, or change who the members are, so a round has one at most.
SINGULAR = {"kill_relay", "kill_skew_split", "replace", "add", "drain"}


@dataclass
class Fault:
    role: str
    kind: str
    # A name, or "leader" for whichever etcd member leads when the round begins.
    node: str
    after_s: float
    for_s: float
    seed: int


class Schedule:
    def __init__(self, seed, workers, coordinators):
        self._rng = random.Random(f"{seed}/schedule")
        self._workers, self._next_worker, self._coordinators = list(range(workers)), workers, coordinators
        self._rotting_zone, self._decks = self._rng.randrange(ZONES), {}

    def alone(self, role):
        return [self._fault(role, self._deal(role), self._rng.randrange(ZONES), taken=set(), after_s=0)]

    def storm(self, size):
        """Faults that overlap, each on another node. Buckets and the catalog may lose their majority."""
        rng, faults, zone = self._rng, [], self._rng.randrange(ZONES)
        roles = ["coordinator", "catalog", *rng.sample(["coordinator", "catalog", "worker", "worker"], 1)]
        for role in roles + ["worker"] * (size - len(roles)):
            for _ in KINDS[role]:
                kind = self._deal(role)
                if self._fits(role, kind, zone, faults):
                    taken = {fault.node for fault in faults}
                    faults += filter(None, [self._fault(role, kind, zone, taken, rng.uniform(0, 3))])
                    break
        return faults

    def _fits(self, role, kind, zone, faults):
        if kind in SINGULAR:
            return not any(fault.kind in SINGULAR for fault in faults)
        if role == "catalog" and kind in DESTRUCTIVE:
            return not any(fault.role == role and fault.kind in DESTRUCTIVE for fault in faults)
        return role != "worker" or kind != "flip_bytes" or zone == self._rotting_zone

    def _deal(self, role):
        """From a shuffled deck, so that every kind comes once before any comes twice."""
        if not self._decks.get(role):
            self._decks[role] = self._rng.sample(KINDS[role], len(KINDS[role]))
        return self._decks[role].pop()

    def _fault(self, role, kind, zone, taken, after_s):
        names = [name for name in self._candidates(role, kind, zone, taken) if name not in taken]
        if not names:
            return None
        node = self._rng.choice(names)
        if kind == "add":
            self._workers.append(self._next_worker)
            self._next_worker += 1
        elif kind == "drain":
            self._workers.remove(int(node[1:]))
        # Some outlast a lease, and every time-out between nodes.
        for_s = self._rng.choice([0.2, 0.5, 1, 1, 2, 3, 6])
        return Fault(role, kind, node, round(after_s, 2), for_s, self._rng.getrandbits(32))

    def _candidates(self, role, kind, zone, taken):
        if role == "coordinator":
            return [f"c{index}" for index in range(self._coordinators)]
        if role in ("catalog", "catalogs"):
            return ["follower"] if "leader" in taken else ["leader", "leader", "follower"]
        if kind == "add":
            return [f"w{self._next_worker}"]
        zones = [[index for index in self._workers if index % ZONES == each] for each in range(ZONES)]
        if kind == "drain":
            indexes = max(zones, key=len)
        elif kind == "flip_bytes":
            indexes = zones[self._rotting_zone]
        elif kind == "full_disk":
            indexes = [index for index in self._workers if index < OWN_DISKS]
        else:
            indexes = zones[zone] if kind in DESTRUCTIVE or self._rng.random() < 0.8 else self._workers
        return [f"w{index}" for index in indexes]


def rounds(seed, workers, coordinators, pattern, storm_size):
    """Endless rounds. `pattern` names in turn a role, one node of which fails alone, or "storm"."""
    schedule = Schedule(seed, workers, coordinators)
    while True:
        for what in pattern:
            yield [*filter(None, schedule.storm(storm_size) if what == "storm" else schedule.alone(what))]
