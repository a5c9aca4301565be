"""Who runs on which of this host's cores, and how much of their time a hypervisor took."""

import contextlib
import os
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

# Coordinators with their planners, and etcd, take over one core at 12 pages a second.
LEAST_FOR_COORDINATORS = 2
# Before anything is pinned.
ALLOWED = sorted(os.sched_getaffinity(0))
# They go with every other figure, to show whether the engine was what was measured.
FIGURES = ("driver_late_ms", "driver_cores", "stolen_percent")


@dataclass(frozen=True)
class Cores:
    driver: list[int]
    # And etcd.
    coordinators: list[int]
    workers: list[int]

    def __str__(self) -> str:
        return ", ".join(f"{name} on {cores[0]}-{cores[-1]}" for name, cores in vars(self).items())


def divide(allowed: list[int], for_workers: int, for_driver: int) -> Cores:
    """Workers have the last ones, as `berth up` pins them. The others share what is left, if it is too little."""
    spare = allowed[:-for_workers] or allowed
    if len(spare) < for_driver + LEAST_FOR_COORDINATORS:
        return Cores(spare, spare, allowed[-for_workers:])
    return Cores(spare[:for_driver], spare[for_driver:], allowed[-for_workers:])


def pin(pids: Iterable[int], cores: list[int]) -> None:
    """All their threads. The second pass takes those that began during the first."""
    for pid in 2 * [*pids]:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            for thread in os.listdir(f"/proc/{pid}/task"):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread), cores)


@contextlib.contextmanager
def running_on(cores: list[int]) -> Iterator[None]:
    """This process, and those that it starts meanwhile."""
    pin([os.getpid()], cores)
    try:
        yield
    finally:
        pin([os.getpid()], ALLOWED)


def starved_s() -> float:
    """How long this thread has waited for a core."""
    return int(Path("/proc/thread-self/schedstat").read_text().split()[1]) / 1e9


def figures(late_s: float, cores: float, stolen_share: float) -> dict[str, float]:
    return dict(zip(FIGURES, [round(1000 * late_s, 1), round(cores, 2), round(100 * stolen_share, 1)]))


class Theft:
    def __init__(self) -> None:
        self.before = self._ticks()

    def share(self) -> float:
        """Of the time in which the allowed cores had work, since this was made."""
        stolen, wanted = (now - before for now, before in zip(self._ticks(), self.before))
        return stolen / max(wanted, 1)

    @staticmethod
    def _ticks() -> tuple[int, int]:
        lines = {name: ticks for name, *ticks in map(str.split, Path("/proc/stat").read_text().splitlines())}
        columns = zip(*(map(int, lines[f"cpu{core}"][:8]) for core in ALLOWED))
        user, nice, system, _idle, _disk, interrupts, soft_interrupts, stolen = map(sum, columns)
        return stolen, user + nice + system + interrupts + soft_interrupts + stolen
