"""Dashboards, drawn by seed, and pages: a dashboard with a window of time and values for its filters."""

import math
import random
from dataclasses import dataclass

from monday import windows
from monday.mart import SHEETS, Mart
from monday.model import BOOKINGS, LEGS, LINES, Subject

TOOLS = ["tableau", "looker", "power_bi", "metabase", "superset"]
# Every other dashboard of these tools has a window that rolls with now(), binds its values, or has a new comment each time.
HABITS = {"metabase": "rolling", "power_bi": "bound", "looker": "commented"}
# Whose rows a page reads: one account's, those of a list of hundreds, or everybody's.
SCOPES = {"account": 0.25, "portfolio": 0.15, "network": 0.6}
# The shares of pages, by scope and by whether they are trends.
STRATA = {
    f"{scope} {span}": share * part
    for scope, share in SCOPES.items()
    for span, part in [("recent", 6 / 7), ("trend", 1 / 7)]
}
KINDS = {
    "total": 14,
    "series": 14,
    "breakdown": 16,
    "buckets": 7,
    "distinct": 9,
    "median": 6,
    "top_others": 7,
    "versus": 8,
    "window": 6,
    "filter_list": 7,
    "detail": 3,
    "nested": 3,
    "two_facts": 2,
}
LOOKER_KINDS = KINDS | {"symmetric": 12, "pivot": 10}
ACCOUNT = "@fact.account_id"
GOLDEN_RATIO = (5**0.5 - 1) / 2

Filters = tuple[tuple[str, tuple[int | str, ...]], ...]


@dataclass(frozen=True)
class Tile:
    kind: str
    subject: Subject
    # Chooses its dimensions, measures and form.
    seed: int


@dataclass(frozen=True, eq=False)
class Dashboard:
    number: int
    tool: str
    scope: str
    is_trend: bool
    join: str
    has_dataset: bool
    sheet: int
    # The fields that it filters by, besides its scope, with the values that each may take.
    controls: dict[str, list[str]]
    window: windows.Window
    tiles: list[Tile]

    @property
    def page_class(self) -> str:
        return "trend" if self.is_trend else self.scope

    @property
    def habit(self) -> str:
        return HABITS.get(self.tool, "plain") if self.number // len(TOOLS) % 2 == 0 else "plain"


@dataclass(frozen=True)
class Page:
    dashboard: Dashboard
    window: windows.Window
    filters: Filters


def weighted(draw: random.Random, weights: dict[str, float] | dict[str, int]) -> str:
    return draw.choices(list(weights), list(weights.values()))[0]


def dashboard(seed: int, number: int, stratum: str) -> Dashboard:
    draw, (scope, span) = random.Random(f"dashboard {seed} {number}"), stratum.split()
    tool, is_trend = TOOLS[(number + seed) % len(TOOLS)], span == "trend"
    subjects = draw.choices([BOOKINGS, LEGS, LINES], [2, 1, 1], k=draw.choice([1, 1, 2]))
    shared = [field for field in subjects[0].labels if field in subjects[-1].labels]
    shared = [field for field in shared if subjects[0].labels[field] == subjects[-1].labels[field]]
    if scope == "network":
        controls = draw.sample(shared, draw.choice([1, 2, 2, 3]))
    else:
        shared = [field for field in shared if not field.startswith("@account")]
        controls = draw.sample(shared, min(len(shared), draw.choice([0, 0, 1])))
    # Spread evenly over the ranks, so that a page has near 6.7 tiles whichever dashboards are popular.
    count = min(5 + int(-2.2 * math.log(1 - (number + 1) * GOLDEN_RATIO % 1)), 15)
    kinds = LOOKER_KINDS if tool == "looker" else KINDS
    return Dashboard(
        number,
        tool,
        scope,
        is_trend,
        join="INNER" if tool in ("tableau", "power_bi", "superset") and draw.random() < 0.5 else "LEFT",
        has_dataset=tool == "superset" or (tool in ("tableau", "metabase") and draw.random() < 0.25),
        sheet=draw.randrange(SHEETS),
        controls={field: subjects[0].labels[field] for field in controls},
        window=windows.first(draw, is_trend),
        tiles=[Tile(weighted(draw, kinds), draw.choice(subjects), draw.getrandbits(48)) for _ in range(count)],
    )


def filters(draw: random.Random, board: Dashboard, mart: Mart) -> Filters:
    chosen: dict[str, tuple[int | str, ...]] = {}
    if board.scope == "account":
        # By Zipf's law, so the giant is also the account that is looked at most.
        chosen[ACCOUNT] = (int(mart.accounts ** draw.random()) - 1,)
    elif board.scope == "portfolio":
        chosen[ACCOUNT] = tuple(
            sorted({int(mart.accounts * draw.random() ** 2) for _ in range(draw.randint(100, 600))})
        )
    for field, values in board.controls.items():
        # Otherwise it is left at "All".
        if draw.random() < 0.6:
            chosen[field] = tuple(sorted(draw.sample(values, draw.randint(1, (len(values) + 1) // 2))))
    return tuple(chosen.items())
