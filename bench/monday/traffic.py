"""Which pages are opened, and when."""

import itertools
import math
import random
from collections.abc import Iterator
from dataclasses import dataclass, replace

from monday import dashboards, windows
from monday.dashboards import STRATA, Dashboard, Page, weighted
from monday.mart import Mart
from monday.tiles import TileQuery

DASHBOARDS = 2000
REUSE = {"repeat": 0.5, "moved": 0.3, "filtered": 0.15, "unseen": 0.05}
FEW_REPEATS = {
    reuse: 0.2 if reuse == "repeat" else share * 0.8 / (1 - REUSE["repeat"]) for reuse, share in REUSE.items()
}
# The shares in the warm-up, and after it.
MIXES = {"usual": (REUSE, REUSE), "few-repeats": (FEW_REPEATS, FEW_REPEATS), "unseen": (REUSE, {"unseen": 1.0})}
PEAK_EVERY_S = 600
# The part of each ten minutes, or of a shorter run, in which arrivals double.
PEAK = (0.45, 0.55)


@dataclass(frozen=True)
class Visit:
    reuse: str
    page: Page
    queries: list[TileQuery]

    @property
    def page_class(self) -> str:
        return "unseen" if self.reuse == "unseen" else self.page.dashboard.page_class


class Traffic:
    def __init__(self, mart: Mart, mix: str = "usual"):
        self.warm_up_shares, self.shares = MIXES[mix]
        self.mart, self.draw = mart, random.Random(f"pages {mart.seed}")
        self.zipf = list(itertools.accumulate(1 / rank for rank in range(1, DASHBOARDS + 1)))
        self.dashboards: list[Dashboard] = []
        # Each rank goes to the stratum that is furthest below its share, so the shares hold for every seed.
        given = dict.fromkeys(STRATA, 0.0)
        for number, total in enumerate(self.zipf):
            stratum = max(STRATA, key=lambda name: STRATA[name] * total - given[name])
            given[stratum] += 1 / (number + 1)
            self.dashboards.append(dashboards.dashboard(mart.seed, number, stratum))
        self.unseen = itertools.count(DASHBOARDS)
        self.opened: dict[Dashboard, list[Page]] = {}

    def visit(self, is_warm_up: bool) -> Visit:
        reuse, page = weighted(self.draw, self.warm_up_shares if is_warm_up else self.shares), None
        while page is None:
            [board] = self.draw.choices(self.dashboards, cum_weights=self.zipf)
            board = board if is_warm_up else self._nearest_opened(board)
            if reuse == "unseen":
                page = self._first(dashboards.dashboard(self.mart.seed, next(self.unseen), weighted(self.draw, STRATA)))
            elif board in self.opened:
                page = self._again(reuse, self.opened[board])
            else:
                reuse, page = "unseen", self._first(board)
        if reuse != "repeat":
            self.opened.setdefault(page.dashboard, []).append(page)
        return Visit(reuse, page, [TileQuery(self.mart.schema, page, tile) for tile in page.dashboard.tiles])

    def _nearest_opened(self, board: Dashboard) -> Dashboard:
        """One of the same stratum and nearly the same rank stands in for one that the warm-up did not reach."""
        if board in self.opened:
            return board
        alike = (other for other in self.opened if (other.scope, other.is_trend) == (board.scope, board.is_trend))
        return min(alike, key=lambda other: abs(math.log((other.number + 1) / (board.number + 1))), default=board)

    def _first(self, board: Dashboard) -> Page:
        saved = random.Random(f"filters {self.mart.seed} {board.number}")
        return Page(board, board.window, dashboards.filters(saved, board, self.mart))

    def _again(self, reuse: str, earlier: list[Page]) -> Page | None:
        """Nothing, if the dashboard has run out of new windows or values."""
        # By Zipf's law again: most often as it was saved.
        page = earlier[int((len(earlier) + 1) ** self.draw.random()) - 1]
        if reuse == "repeat":
            return page
        for _ in range(20):
            if reuse == "moved":
                moved = replace(page, window=windows.moved(self.draw, page.dashboard.is_trend))
                if moved not in earlier:
                    return moved
            else:
                filters = dashboards.filters(self.draw, page.dashboard, self.mart)
                if all(filters != other.filters for other in earlier):
                    return replace(page, filters=filters)
        return None


def arrivals(seed: int, rate: float, start_s: float, end_s: float, duration_s: float) -> Iterator[float]:
    """The seconds at which pages are due. The measured time is from 0 to `duration_s`."""
    draw, cycle_s, at_s = random.Random(f"arrivals {seed}"), min(PEAK_EVERY_S, duration_s), start_s
    while (at_s := at_s + draw.expovariate(2 * rate)) < end_s:
        is_peak = at_s < duration_s and PEAK[0] <= at_s / cycle_s % 1 < PEAK[1]
        if draw.random() < 0.5 or is_peak:
            yield at_s
