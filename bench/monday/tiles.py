"""The SQL of each kind of tile.

Every ORDER BY tells all rows apart by exact values, so a version has one right answer."""

import datetime
import random
import uuid
from dataclasses import dataclass

from monday.dashboards import Page, Tile
from monday.dialects import Dialect, Statement
from monday.model import BOOKINGS, LEGS, LINES
from monday.tools import Writer, bind


@dataclass(frozen=True)
class TileQuery:
    schema: str
    page: Page
    tile: Tile

    @property
    def kind(self) -> str:
        return self.tile.kind

    def sql(self, dialect: Dialect, now: datetime.date) -> str:
        """With its values as literals. A date stands for its midnight."""
        return self._text(dialect, now, is_bound=False)

    def statement(self, dialect: Dialect, now: datetime.date) -> Statement:
        """As its tool sends it. Only PostgreSQL's drivers are given parameters."""
        habit = self.page.dashboard.habit
        if habit == "bound" and dialect.is_postgres:
            return bind(self._text(dialect, now, is_bound=True))
        comment = f"""-- Query Context '{{"history_slug":"{uuid.uuid4().hex}"}}'\n""" if habit == "commented" else ""
        return Statement(comment + self.sql(dialect, now))

    def _text(self, dialect: Dialect, now: datetime.date, is_bound: bool) -> str:
        second = datetime.datetime(*now.timetuple()[:6])
        writer = Writer(self.page, self.tile.subject, self.schema, dialect, second, is_bound)
        text: str = getattr(_Grammar(writer, random.Random(self.tile.seed)), self.kind)()
        return " ".join(text.split())


class _Grammar:
    """A public method for each kind. What is drawn depends on the tile alone, and not on the page."""

    def __init__(self, writer: Writer, draw: random.Random):
        self.writer, self.draw, self.subject, self.select = writer, draw, writer.subject, writer.select
        self.c0, self.c1, self.a0, self.a1 = writer.key(0), writer.key(1), writer.measure(0), writer.measure(1)

    def _labels(self, count: int) -> list[str]:
        labels = [*self.subject.labels, "COALESCE(@sheet.territory, 'Unassigned')"]
        if self.writer.page.dashboard.scope == "account":
            labels = [label for label in self.subject.labels if not label.startswith("@account")]
        return self.draw.sample(labels, count)

    def _name(self) -> str:
        is_one_account = self.writer.page.dashboard.scope == "account"
        return self.draw.choice(
            [name for name in self.subject.names if not (is_one_account and name == "@account.name")]
        )

    def _period(self) -> str:
        grains = ["month", "month", "quarter"] if self.writer.page.dashboard.is_trend else ["day", "day", "week"]
        return self.writer.period(self.draw.choice(grains))

    def _axis(self) -> list[str]:
        return self.draw.choice([[], [self._period()], self._labels(1)])

    def _measures(self, most: int) -> list[str]:
        """The first is exact."""
        first = self.draw.choice(self.subject.sums)
        others = [measure for measure in self.subject.sums + self.subject.ratios if measure != first]
        return [first, *self.draw.sample(others, self.draw.randrange(most))]

    def _chart(self, keys: list[str], measures: list[str]) -> str:
        """Tableau and Power BI sort for themselves."""
        is_sorted = keys and self.writer.tool not in ("tableau", "power_bi")
        order = " ORDER BY " + ", ".join(map(self.writer.key, range(len(keys)))) if is_sorted else ""
        return self.select(keys, measures) + order + self.writer.limit()

    def _top(self, keys: list[str], measures: list[str], rows: int) -> str:
        ties = ", ".join(map(self.writer.key, range(len(keys))))
        return f"{self.select(keys, measures)} ORDER BY {self.a0} DESC, {ties}{self.writer.limit(rows)}"

    def total(self) -> str:
        return self._chart([], self._measures(3))

    def series(self) -> str:
        return self._chart([self._period(), *self._labels(self.draw.randrange(2))], self._measures(3))

    def breakdown(self) -> str:
        if self.draw.random() < 0.6:
            return self._chart(self._labels(self.draw.randint(1, 2)), self._measures(4))
        keys = [self._name(), *self._labels(self.draw.randrange(2))]
        return self._top(keys, self._measures(4), self.draw.choice([10, 25, 100, 500]))

    def buckets(self) -> str:
        number, usual = self.draw.choice(list(self.subject.numbers.items()))
        ends = sorted(
            {int(usual * part) for part in self.draw.sample([0.2, 0.5, 1, 1.5, 2, 3, 4], self.draw.randint(3, 5))}
        )
        cases = " ".join(f"WHEN {number} < {end} THEN '{rank}: under {end}'" for rank, end in enumerate(ends, 1))
        bucket = f"CASE {cases} WHEN {number} >= {ends[-1]} THEN 'More' ELSE 'Undefined' END"
        return self._chart([bucket, *self._axis()], self._measures(2))

    def distinct(self) -> str:
        ids = self.draw.sample(self.subject.ids, self.draw.choice([1, 1, 2]))
        measures = [f"COUNT(DISTINCT {column})" for column in ids] + self._measures(1) * self.draw.randrange(2)
        return self._chart(self._axis(), measures)

    def median(self) -> str:
        value, parts = (
            self.draw.choice(list(self.subject.numbers)),
            self.draw.choice([[0.5], [0.5], [0.5, 0.9], [0.25, 0.5, 0.75]]),
        )
        return self._chart(
            self._axis(), [self.writer.dialect.percentile.format(part=part, value=value) for part in parts]
        )

    def top_others(self) -> str:
        name, measure, count = self._name(), self._measures(1), self.draw.choice([5, 10, 20])
        c0, c1, a0 = self.c0, self.c1, self.a0
        if self.writer.tool in ("tableau", "superset"):
            # The top is a query of its own, which is joined back.
            return f"""SELECT CASE WHEN t1.{a0} IS NULL THEN 'Others'
                ELSE t0.{c0} END AS "member", t0.{c1} AS "period", SUM(t0.{a0}) AS "value"
                       FROM ({self.select([name, self._period()], measure)}) AS t0
                       LEFT JOIN ({self._top([name], measure, count)}) AS t1
                           ON (t0.{c0} IS NOT DISTINCT FROM t1.{c0}) GROUP BY 1, 2"""
        return f"""WITH totals AS ({self.select([name], measure)}),
                   ranked AS (SELECT {c0}, {a0}, ROW_NUMBER() OVER (ORDER BY {a0} DESC, {c0}) AS place FROM totals)
                   SELECT CASE WHEN place <= {count} THEN {c0} ELSE 'Others' END AS "member", SUM({a0}) AS "value"
                   FROM ranked GROUP BY 1 ORDER BY 2 DESC, 1"""

    def versus(self) -> str:
        """This period against the last. A trend compares its two halves."""
        writer, window, c0, c1, a0 = self.writer, self.writer.page.window, self.c0, self.c1, self.a0
        length = window.length // 2 if writer.page.dashboard.is_trend else window.length
        start, middle, end = window.end - 2 * length, window.end - length, window.end
        label, measure = self._labels(1), self._measures(1)

        def between(first: int, last: int, keys: list[str]) -> str:
            return self.select(keys, measure, [writer.during(first, last), *writer.filters()])

        change = f'''cur.{a0} AS "current", prev.{a0} AS "previous", CAST(cur.{a0} AS DOUBLE PRECISION)
            / NULLIF(CAST(prev.{a0} AS DOUBLE PRECISION), 0) AS "ratio"'''
        match self.draw.randrange(3):
            case 0:
                return f"""SELECT {change} FROM ({between(middle, end, [])}) AS cur CROSS
                    JOIN ({between(start, middle, [])}) AS prev"""
            case 1:
                return f"""SELECT cur.{c0}, {change} FROM ({between(middle, end, label)}) AS cur
                           LEFT JOIN ({between(start, middle, label)}) AS prev ON cur.{c0} = prev.{c0} ORDER BY 1"""
        which = f"CASE WHEN {self.subject.time} >= {writer.moment(middle)} THEN 'This' ELSE 'Last' END"
        return f"""SELECT {c0}, SUM(CASE WHEN {c1} = 'This' THEN {a0} END) AS "current",
            SUM(CASE WHEN {c1} = 'Last' THEN {a0} END) AS "previous"
                   FROM ({between(start, end, [*label, which])}) AS periods GROUP BY 1 ORDER BY 1"""

    def window(self) -> str:
        c0, c1, a0 = self.c0, self.c1, self.a0
        along = f"PARTITION BY {c1} ORDER BY {c0}"
        calculations = [
            f"SUM({a0}) OVER ({along} ROWS BETWEEN UNBOUNDED PRECEDING AND CURRENT ROW)",
            f"AVG({a0}) OVER ({along} ROWS BETWEEN {self.draw.choice([2, 6])} PRECEDING AND CURRENT ROW)",
            f"{a0} - LAG({a0}, 1, {a0}) OVER ({along})",
            f"RANK() OVER (PARTITION BY {c0} ORDER BY {a0} DESC)",
            f"CAST({a0} AS DOUBLE PRECISION) / NULLIF(CAST(SUM({a0}) OVER (PARTITION BY {c0}) AS DOUBLE PRECISION), 0)",
        ]
        chosen = ", ".join(
            f"{text} AS w{at}" for at, text in enumerate(self.draw.sample(calculations, self.draw.randint(1, 2)))
        )
        inner = self.select([self._period(), *self._labels(1)], self._measures(1))
        return f"SELECT {c0}, {c1}, {a0}, {chosen} FROM ({inner}) AS t0 ORDER BY 1, 2"

    def filter_list(self) -> str:
        """The values for a filter's menu: those that the page's other filters leave, or all that there are."""
        field = self.draw.choice(list(self.writer.page.dashboard.controls or self.subject.labels))
        if self.draw.random() < 0.5:
            window = self.writer.page.window
            others = [condition for condition in self.writer.filters() if not condition.startswith(field)]
            return (
                self.select([field], [], [self.writer.during(window.start, window.end), *others])
                + " ORDER BY 1 ASC NULLS FIRST"
            )
        alias, column = field[1:].split(".")
        return f'SELECT DISTINCT "{column}" FROM {self.writer.table(alias)} ORDER BY 1{self.writer.limit(1000)}'

    def detail(self) -> str:
        columns = [
            self.subject.time,
            "@fact.booking_id",
            self.subject.row,
            self._name(),
            *self._labels(3),
            *self.subject.numbers,
        ]
        limit = self.writer.limit(self.draw.choice([50, 100, 500]))
        return f"{self.select(columns, [], is_grouped=False)} ORDER BY 1 DESC, 2 DESC, 3{limit}"

    def nested(self) -> str:
        """An aggregate of an aggregate, as for Tableau's levels of detail."""
        inner = self.select(
            [self.draw.choice([self._period(), *self._labels(1)]), self.draw.choice(self.subject.ids)],
            self._measures(1),
        )
        return f"""SELECT {self.c0}, COUNT(*) AS "members", AVG({self.a0}) AS "mean", MAX({self.a0}) AS "most"
            FROM ({inner}) AS t0 GROUP BY 1"""

    def two_facts(self) -> str:
        """The window is on one of the two tables only, since a tool does not know how their dates are related."""
        if self.subject is BOOKINGS:
            return self._chart(self._axis(), [self._child_sum()])
        label = self.draw.choice(["@booking.channel", "@booking.incoterm", "@booking.mode", "@booking.status"])
        return self._chart([label], self._measures(2))

    def _child_sum(self) -> str:
        alias, child = self.draw.choice([("@leg", LEGS), ("@line", LINES)])
        return self.draw.choice([text for text in child.sums if "@fact" in text and "@rate" not in text]).replace(
            "@fact", alias
        )

    def symmetric(self) -> str:
        """A measure of bookings beside one of their legs or lines."""
        booking, other = ("@fact", [self._child_sum()]) if self.subject is BOOKINGS else ("@booking", self._measures(1))
        value = f"{booking}.{self.draw.choice(['revenue', 'cost', 'containers'])}"
        measures = [self.writer.dialect.symmetric_sum(value, f"{booking}.booking_id"), *other]
        return self._chart(self._axis(), measures + [f"COUNT(DISTINCT {booking}.booking_id)"] * self.draw.randrange(2))

    def pivot(self) -> str:
        """Looker ranks a pivot's rows and columns in layers of windows."""
        c0, c1, a0 = self.c0, self.c1, self.a0
        inner = self.select([*self._labels(1), self._period()], self._measures(1))
        return f"""SELECT * FROM (SELECT *, DENSE_RANK() OVER (ORDER BY z___min_rank, {c1}) AS z___pivot_row_rank FROM (
                   SELECT *, MIN(z___rank) OVER (PARTITION BY {c1}) AS z___min_rank FROM (
                   SELECT *, RANK() OVER (ORDER BY {c1} DESC, z__pivot_col_rank) AS z___rank FROM (
                   SELECT {c0}, {c1}, {a0}, DENSE_RANK() OVER (ORDER BY CASE WHEN {c0} IS NULL THEN 1 ELSE 0 END, {c0})
                       AS z__pivot_col_rank
                   FROM ({inner}) ww) bb WHERE z__pivot_col_rank <= 16384) aa) xx) zz
                   WHERE z__pivot_col_rank <= 50 AND z___pivot_row_rank <= 500
                       ORDER BY z___pivot_row_rank, z__pivot_col_rank"""
