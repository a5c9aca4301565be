"""How each BI tool writes one SELECT over the model: its joins, derived tables, names and dates."""

import datetime
import re
from collections.abc import Sequence
from dataclasses import dataclass

from monday.dashboards import Page
from monday.dialects import Dialect, Statement
from monday.model import JOINS, LINES, Subject

FIELD = re.compile(r"@(\w+)\.(\w+)")
DERIVED_TABLES = {"tableau": "Custom SQL Query", "power_bi": "rows", "metabase": "source", "superset": "virtual_table"}
KEY_NAMES = {"tableau": "none:{}:nk", "looker": "view.{}"}
MEASURE_NAMES = {"tableau": "usr:{}:ok", "looker": "view.{}"}
ROW_LIMITS = {"looker": 5000, "power_bi": 1000001, "superset": 10000}
# A value that is to be bound, with PostgreSQL's number for its type.
BOUND = re.compile(r"«(\d+) (.*?)»")
BIGINT, TEXT, TIMESTAMP = 20, 25, 1114


def bind(text: str) -> Statement:
    """Equal values are one parameter, so that an expression in GROUP BY is the same as in the list."""
    numbers: dict[tuple[int, str], int] = {}
    text = BOUND.sub(lambda value: f"${numbers.setdefault((int(value[1]), value[2]), len(numbers) + 1)}", text)
    return Statement(text, tuple(numbers))


@dataclass(frozen=True)
class Writer:
    page: Page
    subject: Subject
    schema: str
    dialect: Dialect
    # In UTC, and in whole seconds.
    now: datetime.datetime
    # Whether the text is for `bind`.
    is_bound: bool = False

    @property
    def tool(self) -> str:
        return self.page.dashboard.tool

    def key(self, number: int) -> str:
        return '"' + KEY_NAMES.get(self.tool, "{}").format(f"c{number}") + '"'

    def measure(self, number: int) -> str:
        return '"' + MEASURE_NAMES.get(self.tool, "{}").format(f"a{number}") + '"'

    def limit(self, rows: int | None = None) -> str:
        rows = rows or ROW_LIMITS.get(self.tool)
        if not rows:
            return ""
        return (
            f" FETCH NEXT {rows} ROWS ONLY" if self.tool == "looker" and self.dialect.is_postgres else f" LIMIT {rows}"
        )

    def moment(self, offset: int) -> str:
        """The start of the window's unit that is `offset` after today's."""
        window = self.page.window
        unit, date = window.unit, window.date(offset, self.now.date())
        if self.is_bound:
            return f"«{TIMESTAMP} {date} 00:00:00»"
        if self.page.dashboard.habit == "rolling" and not window.is_fixed:
            if self.dialect.is_postgres:
                return f"(NOW() + INTERVAL '{offset - 1} {unit}')" if offset != 1 else "NOW()"
            # Rows have whole seconds, so `>=` and `<` treat all instants within a second as they do its end.
            return f"TIMESTAMP '{window.rolled(offset - 1, self.now) + datetime.timedelta(seconds=1)}'"
        if self.dialect.is_postgres:
            match self.tool, window.is_fixed:
                case "superset", _ if self.subject is LINES:
                    return f"TO_DATE('{date}', 'YYYY-MM-DD')"
                case "superset", _:
                    return f"TO_TIMESTAMP('{date} 00:00:00.000000', 'YYYY-MM-DD HH24:MI:SS.US')"
                case "looker", False:
                    return f"((SELECT (DATE_TRUNC('{unit}', CURRENT_DATE) + ({offset} || ' {unit}')::INTERVAL)))"
                case "tableau", False:
                    return f"""(DATE_TRUNC('{unit.upper()}', CAST(CURRENT_DATE AS TIMESTAMP))
                        + {offset} * INTERVAL '1 {unit.upper()}')"""
                case "metabase", False:
                    moved = f"(NOW() + INTERVAL '{offset} {unit}')"
                    return f"CAST({moved} AS date)" if unit == "day" else f"DATE_TRUNC('{unit}', {moved})"
        elif self.subject is LINES:
            return f"DATE '{date}'"
        return f"TIMESTAMP '{date} 00:00:00'"

    def during(self, start: int, end: int) -> str:
        return f"{self.subject.time} >= {self.moment(start)} AND {self.subject.time} < {self.moment(end)}"

    def period(self, grain: str) -> str:
        time = self.subject.time
        truncated = f"DATE_TRUNC('{grain}', {time})"
        match self.tool, grain:
            case "tableau", _:
                return f"DATE_TRUNC('{grain.upper()}', CAST({time} AS TIMESTAMP))"
            case "looker", "month" | "quarter":
                return self.dialect.month_label.format(time=truncated)
            case "looker", "day":
                return f"DATE({time})"
            case "power_bi", "month" | "quarter":
                return f"EXTRACT(YEAR FROM {time}) * 100 + EXTRACT({grain.upper()} FROM {time})"
            case "metabase" | "power_bi", _:
                return f"CAST({time if grain == 'day' else truncated} AS date)"
        return truncated

    def filters(self) -> list[str]:
        def written(value: int | str) -> str:
            return f"«{BIGINT if isinstance(value, int) else TEXT} {value}»" if self.is_bound else repr(value)

        return [
            f"{field} = {written(values[0])}" if len(values) == 1 else f"{field} IN ({', '.join(map(written, values))})"
            for field, values in self.page.filters
        ]

    def select(
        self, keys: Sequence[str], measures: Sequence[str], where: Sequence[str] | None = None, is_grouped: bool = True
    ) -> str:
        """Its outputs are named by `key` and `measure`. Without `where`, it has the page's window and filters."""
        if where is None:
            where = [self.during(self.page.window.start, self.page.window.end), *self.filters()]
        if self.tool == "looker":
            measures = [f"COALESCE({measure}, 0)" if measure.startswith("SUM(") else measure for measure in measures]
        outputs = [f"{key} AS {self.key(number)}" for number, key in enumerate(keys)]
        outputs += [f"{measure} AS {self.measure(number)}" for number, measure in enumerate(measures)]
        rest = " WHERE " + " AND ".join(f"({condition})" for condition in where) if where else ""
        if keys and is_grouped:
            by_position = self.tool in ("tableau", "looker")
            rest += " GROUP BY " + ", ".join(str(number) if by_position else key for number, key in enumerate(keys, 1))
        elif is_grouped and self.tool == "tableau":
            rest += " HAVING (COUNT(1) > 0)"
        source, field = self._source(FIELD.findall(" ".join(outputs) + rest))
        return f"SELECT {FIELD.sub(field, ', '.join(outputs))} FROM {source}{FIELD.sub(field, rest)}"

    def table(self, alias: str) -> str:
        name = self.subject.table if alias == "fact" else JOINS[alias][0].format(sheet=self.page.dashboard.sheet)
        return f'"{self.schema}"."{name}"'

    def _source(self, fields: list[tuple[str, str]]) -> tuple[str, str]:
        """What follows FROM, and how a field is named above it."""
        dashboard, plain = self.page.dashboard, r'"\1"."\2"'
        is_derived = self.tool == "power_bi" or dashboard.has_dataset
        if dashboard.has_dataset:
            # A saved dataset joins every dimension, whichever of them a tile reads.
            fields = fields + FIELD.findall(" ".join(self.subject.labels))
        used = {alias for alias, _ in fields}
        joins = {
            alias: on for alias, (_, on) in JOINS.items() if alias in used or (alias == "account" and "sheet" in used)
        }

        def relation(alias: str) -> str:
            if self.tool != "power_bi":
                return f'{self.table(alias)} AS "{alias}"'
            columns = sorted({column for of, column in fields + FIELD.findall(" ".join(joins.values())) if of == alias})
            outputs = ", ".join(f'"$Table"."{column}" AS "{column}"' for column in columns)
            return f'(SELECT {outputs} FROM {self.table(alias)} AS "$Table") AS "{alias}"'

        source = relation("fact")
        source += "".join(
            f" {dashboard.join} JOIN {relation(alias)} ON ({FIELD.sub(plain, on)})" for alias, on in joins.items()
        )
        if not is_derived:
            return source, plain
        outputs = ", ".join(f'"{alias}"."{column}" AS "{alias}__{column}"' for alias, column in sorted(set(fields)))
        name = DERIVED_TABLES[self.tool]
        return f'(SELECT {outputs} FROM {source}) AS "{name}"', rf'"{name}"."\1__\2"'
