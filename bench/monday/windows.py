"""A page's window of time."""

import calendar
import datetime
import random
from dataclasses import dataclass

# Units and lengths, the commoner ones more than once.
RECENT = [
    ("day", 7),
    ("day", 14),
    ("day", 30),
    ("day", 30),
    ("day", 90),
    ("week", 4),
    ("week", 8),
    ("week", 13),
    ("month", 2),
    ("month", 3),
    ("month", 6),
    ("month", 12),
]


@dataclass(frozen=True)
class Window:
    """Whole units, of which the last is `back` before today's."""

    unit: str
    length: int
    back: int = 0
    # Whether it was picked from a calendar, and so is written as dates by every tool.
    is_fixed: bool = False

    @property
    def start(self) -> int:
        return self.end - self.length

    @property
    def end(self) -> int:
        return 1 - self.back

    def date(self, offset: int, today: datetime.date) -> datetime.date:
        """The first day of the unit that is `offset` after today's."""
        if self.unit == "month":
            year, month = divmod(today.year * 12 + today.month - 1 + offset, 12)
            return datetime.date(year, month + 1, 1)
        return today + datetime.timedelta(offset if self.unit == "day" else 7 * offset - today.weekday())

    def rolled(self, offset: int, now: datetime.datetime) -> datetime.datetime:
        """So many units after `now`, as SQL adds an interval."""
        if self.unit == "month":
            first = self.date(offset, now)
            return now.replace(first.year, first.month, min(now.day, calendar.monthrange(first.year, first.month)[1]))
        return now + datetime.timedelta(offset if self.unit == "day" else 7 * offset)


def first(draw: random.Random, is_trend: bool) -> Window:
    return Window("month", draw.choice([24, 36, 48, 60])) if is_trend else Window(*draw.choice(RECENT))


def moved(draw: random.Random, is_trend: bool) -> Window:
    if draw.random() < 0.5:
        back = draw.randrange(60)
        return Window("day", draw.randint(730, 1826 - back) if is_trend else draw.randint(3, 120), back, is_fixed=True)
    back = draw.randrange(4)
    return Window("month", draw.randint(24, 60 - back), back) if is_trend else Window(*draw.choice(RECENT), back)
