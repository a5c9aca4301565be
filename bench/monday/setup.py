"""The set-ups."""

import math
from dataclasses import dataclass

PARTS = ("feed", "jobs", "analysts", "faults", "restart", "years")
# A user gives a page up after this long, and an analyst or a scheduler a statement.
PAGE_PATIENCE_S, PATIENCE_S = 60, 300
# In an overload at its peak, every tile needs a new connection. A process then stays under a quarter of a core.
PAGES_A_PROCESS = 8


@dataclass(frozen=True)
class Setup:
    workers: int
    coordinators: int
    rows: int
    feed_rows: int
    # Pages a second.
    rate: float = 12
    warm_up_s: float = 600
    duration_s: float = 1800
    # The part of what a worker stores that its memory holds, if that is limited.
    memory_part: float | None = None
    parts: tuple[str, ...] = PARTS
    # One of traffic.MIXES.
    mix: str = "usual"
    worker_cores: int = 1
    # Of the co-located tables, unless Berth is to choose.
    buckets: int | None = None
    # The feed's commits that earlier runs have made.
    version: int = 0
    timeline: bool = False

    @property
    def page_processes(self) -> int:
        return math.ceil(self.rate / PAGES_A_PROCESS)

    @property
    def recovery_s(self) -> float:
        """How long after a restart of all workers pages may be slow. They are then watched for half as long again."""
        return min(120, self.duration_s)

    @property
    def restart_s(self) -> float:
        """By then, a page of the measured time has been answered or has missed its target."""
        return self.duration_s + min(10, self.duration_s / 6)

    @property
    def end_s(self) -> float:
        return self.restart_s + 1.5 * self.recovery_s if "restart" in self.parts else self.duration_s

    @property
    def give_up_s(self) -> float:
        """What is still under way by then has missed its line, unless it is a job of the measured time."""
        return self.end_s + PAGE_PATIENCE_S

    @property
    def last_s(self) -> float:
        """No run lasts longer, whatever the cluster does."""
        return max(self.give_up_s, self.duration_s + PATIENCE_S)


SETUPS = {
    "quick": Setup(3, 2, 30_000_000, 1000, warm_up_s=60, duration_s=300),
    "monday": Setup(24, 2, 270_000_000, 8000, memory_part=0.5),
    # One of the four marts. Each has a driver and a seed of its own.
    "marts": Setup(90, 3, 1_000_000_000, 7500, rate=3),
    # The pages and the feed of all four, on one mart.
    "fleet": Setup(600, 3, 1_000_000_000, 30_000, buckets=8192),
    # Only for one tile at a time.
    "dense": Setup(1, 2, 100_000_000, 1000, warm_up_s=60, duration_s=300, worker_cores=4),
}
