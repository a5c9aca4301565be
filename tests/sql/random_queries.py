"""Random queries whose answers SQL fully determines."""

import itertools
from typing import NamedTuple

from large_tables import LargeTable
from random_expressions import (
    COMPARISONS,
    Value,
    aggregate,
    column,
    constant,
    expression,
    matching,
    ordering,
    predicate,
    window,
)
from random_tables import COLUMNS

JOINS = ["JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]
SET_OPERATIONS = ["UNION ALL", "UNION", "INTERSECT", "EXCEPT", "INTERSECT ALL", "EXCEPT ALL"]
# Rough guesses at sizes keep joins and answers small: an equality keeps about one pair in this many.
SELECTIVITY = 8
MOST_JOINED_ROWS = 100_000
MOST_ANSWER_ROWS = 3_000


class Relation(NamedTuple):
    """A FROM item whose columns are qualified, or a query whose columns are c0, c1 and so on."""

    sql: str
    columns: list
    rows: float
    ordered: bool = False


class Query(NamedTuple):
    sql: str
    ordered: bool
    # Whether its constants are sent as parameters.
    prepared: bool


def query(tape, tables):
    tape.rewind()
    return Builder(tables).statement(tape)


def _named(values):
    return [Value(f"c{number}", value.kind, value.is_key) for number, value in enumerate(values)]


def select(values, rest, rows, prefix=""):
    items = ", ".join(f"{value.sql} AS c{number}" for number, value in enumerate(values))
    return Relation(f"SELECT {prefix}{items} {rest}".strip(), _named(values), rows)


def _distinct(values):
    return list({value.sql: value for value in values}.values())


class Builder:
    def __init__(self, tables):
        self.tables = tables
        self.shared = None
        self.aliases = (f"r{number}" for number in itertools.count())

    def statement(self, tape):
        prefix = ""
        if tape.chance(0.12):
            self.shared = self.query(tape.child("with"), 1)
            prefix = f"WITH shared AS ({self.shared.sql}) "
        body = self.query(tape, tape.pick([4, 3, 2, 1], [2, 4, 3, 2]))
        is_large = isinstance(self.tables[0], LargeTable) and body.rows > 40
        if is_large or body.rows > MOST_ANSWER_ROWS or tape.chance(0.05):
            body = self.summary(self.aliased(body))
        return Query(prefix + body.sql, body.ordered, tape.chance(0.2))

    def summary(self, source):
        """Averages are inexact, so they appear only here, where nothing is computed from them."""
        forms = {"int": "avg({})", "decimal": "avg({})", "float": "avg({})", "text": "sum(length({}))"}
        calls = ["count(*)"]
        for value in source.columns:
            calls += [f"count({value.sql})", forms.get(value.kind, "count(DISTINCT {})").format(value.sql)]
        return select([Value(call, "float") for call in calls], f"FROM {source.sql}", 1)

    def query(self, parent, depth):
        tape = parent.child("query")
        forms = [self.projection, self.grouping, self.windows, self.set_operation, self.first_of_each]
        body = tape.pick(forms, [8, 8, 3, 3 if depth else 0, 0.5])(tape, depth)
        if body.ordered:
            return body._replace(ordered=False)
        return self.sorted(tape, body, tape.pick([None, 1, 5, 40, 0], [3, 2, 4, 2, 0.2])) if tape.chance(0.22) else body

    def sorted(self, tape, body, limit):
        """By all its columns, so that ties are between equal rows."""
        names = [value.sql for value in body.columns]
        first = tape.pick(range(len(names)))
        sql = f"{body.sql} ORDER BY {ordering(tape, names[first:] + names[:first])}"
        sql += "" if limit is None else f" LIMIT {limit}"
        sql += " OFFSET 3" if tape.chance(0.2) else ""
        return Relation(sql, body.columns, body.rows if limit is None else min(limit, body.rows), True)

    def filtered(self, tape, depth):
        """A FROM clause, and perhaps a WHERE clause."""
        source = self.source(tape, depth)
        subquery = (
            (lambda tape, scope: self.condition(tape, scope, depth - 1)) if depth and source.rows < 10_000 else None
        )
        terms = [predicate(tape, source.columns, subquery)] if tape.chance(0.5) else []
        if source.rows < 1_000 and tape.chance(0.08) and (other := self.table(tape)).rows < 1_000:
            terms.append(matching(tape, source.columns, other.columns))
            rows = source.rows * other.rows / SELECTIVITY
            source = Relation(f"{source.sql}, {other.sql}", source.columns + other.columns, rows)
        return source._replace(sql=f"FROM {source.sql}" + (f" WHERE {' AND '.join(terms)}" if terms else ""))

    def projection(self, tape, depth, kinds=None):
        source = self.filtered(tape, depth)
        values = [expression(tape, source.columns, kind) for kind in kinds or [None] * tape.pick([1, 2, 3, 4])]
        if not kinds and depth and source.rows < 10_000 and tape.chance(0.15):
            if tape.chance(0.4):
                values.append(Value(self.condition(tape, source.columns, depth - 1), "bool"))
            else:
                values.append(self.scalar(tape, source.columns, depth - 1))
        return select(values, source.sql, source.rows, "DISTINCT " if tape.chance(0.2) else "")

    def grouping(self, tape, depth):
        source = self.filtered(tape, depth)
        keys = [expression(tape, source.columns) for _ in range(tape.pick([0, 1, 2, 3], [2, 5, 3, 1]))]
        # A constant in GROUP BY would be taken for a position.
        keys = _distinct(key for key in keys if any(value.sql in key.sql for value in source.columns))
        values = keys + [aggregate(tape, source.columns) for _ in range(tape.pick([1, 2, 3]))]
        terms, rest = ", ".join(key.sql for key in keys), source.sql
        sets = (
            f"GROUPING SETS (({terms}), ({keys[0].sql}), ({keys[-1].sql}){', ()' * tape.chance(0.5)})" if keys else ""
        )
        if keys:
            clause = tape.pick([terms, f"ROLLUP ({terms})", f"CUBE ({terms})", sets], [14, 2, 1, 2])
            rest += f" GROUP BY {clause}"
            if clause != terms and tape.chance(0.4):
                values.append(Value(f"grouping({keys[-1].sql})", "int"))
        if tape.chance(0.2):
            value = aggregate(tape, source.columns)
            rest += f" HAVING {value.sql} {tape.pick(COMPARISONS)} {constant(tape, value.kind).sql}"
        return select(values, rest, min(source.rows, 20 ** len(keys)))

    def windows(self, tape, depth):
        source = self.filtered(tape, depth)
        outputs = _distinct(column(tape, source.columns) for _ in range(tape.pick([1, 2, 3])))
        # A window that tells equal rows apart must be the only one, or the pairing of the two is open.
        count = tape.pick([1, 2], [3, 1])
        values = [window(tape, source.columns, outputs, count == 1) for _ in range(count)]
        return select(outputs + values, source.sql, source.rows)

    def first_of_each(self, tape, depth):
        source = self.filtered(tape, depth)
        values = _distinct(column(tape, source.columns) for _ in range(3))
        rest = f"{source.sql} ORDER BY {ordering(tape, [value.sql for value in values])}"
        return select(values, rest, source.rows, f"DISTINCT ON ({values[0].sql}) ")._replace(ordered=True)

    def set_operation(self, tape, depth):
        left = self.query(tape, max(depth - 1, 0))
        right = self.projection(tape.child("arm"), max(depth - 1, 0), [value.kind for value in left.columns])
        arms = (right, left) if tape.chance(0.5) else (left, right)
        operation = tape.pick(SET_OPERATIONS, [5, 3, 1, 1, 1, 1])
        return Relation(f"({arms[0].sql}) {operation} ({arms[1].sql})", left.columns, left.rows + right.rows)

    def aliased(self, body, sql=None):
        alias = next(self.aliases)
        columns = [value._replace(sql=f"{alias}.{value.sql}") for value in body.columns]
        return Relation(f"{sql or f'({body.sql})'} AS {alias}", columns, body.rows)

    def table(self, tape):
        table = tape.pick(self.tables, [3, 3, 3, 2, 2, 2, 2])
        names = table.key + [name for name in COLUMNS if name not in table.key]
        columns = [Value(name, COLUMNS[name], name in table.key) for name in names]
        return self.aliased(Relation("", columns, table.rows), table.name)

    def source(self, parent, depth):
        tape = parent.child("source")
        form = tape.pick(
            ["table", "join", "query", "shared", "values", "using"],
            [6, 4 * depth, 3 * min(depth, 2), 5 if self.shared else 0, 0.1, 0.2 * depth],
        )
        if form == "join" and depth:
            return self.join(tape, depth)
        if form == "using" and depth:
            return self.using(tape)
        if form == "query" and depth:
            return self.aliased(self.query(tape, depth - 1))
        if form == "shared" and self.shared:
            return self.aliased(self.shared, "shared")
        if form == "values":
            values = self.aliased(
                Relation(
                    "VALUES (1, 'a'), (3, NULL), (3, 'b'), (NULL, 'z')", [Value("c0", "int"), Value("c1", "text")], 4
                )
            )
            return values._replace(sql=f"{values.sql} (c0, c1)")
        return self.table(tape)

    def join(self, tape, depth):
        left = self.source(tape, depth - 1)
        if left.rows < 1_000 and tape.chance(0.05):
            return self.lateral(tape, left, depth - 1)
        right = self.source(tape, min(depth - 1, 1))
        if left.rows * right.rows / SELECTIVITY > MOST_JOINED_ROWS:
            few = select(right.columns[:4], f"FROM {right.sql}", right.rows)
            right = self.aliased(self.sorted(tape, few, 5))
        both, pairs = left.columns + right.columns, left.rows * right.rows
        inner = right.sql if " JOIN " not in _outside_brackets(right.sql) else f"({right.sql})"
        kind = tape.pick(JOINS, [4, 4, 2, 3])
        if pairs <= MOST_JOINED_ROWS and tape.chance(0.08):
            if tape.chance(0.3):
                return Relation(f"{left.sql} CROSS JOIN {inner}", both, pairs)
            ours = column(tape, left.columns)
            condition = f"({ours.sql} < {column(tape, right.columns, [ours.kind]).sql})"
        else:
            condition, pairs = matching(tape, left.columns, right.columns), pairs / SELECTIVITY
        if tape.chance(0.25):
            condition += f" AND {predicate(tape, both)}"
        return Relation(f"{left.sql} {kind} {inner} ON {condition}", both, max(pairs, left.rows, right.rows))

    def lateral(self, tape, left, depth):
        source = self.inner(tape, left.columns, depth, 0.9)
        if tape.chance(0.5):
            body = select([aggregate(tape, source.columns)], source.sql, 1)
        else:
            body = self.sorted(tape, select([expression(tape, source.columns)], source.sql, 2), 2)
        right = self.aliased(body)
        sql = f"{left.sql} {tape.pick(JOINS[:2])} LATERAL {right.sql} ON true"
        return Relation(sql, left.columns + right.columns, left.rows * right.rows)

    def using(self, tape):
        """In a subquery of its own, where the merged column's name is not ambiguous."""
        left, right = self.table(tape), self.table(tape)
        if left.rows * right.rows > MOST_JOINED_ROWS:
            return left
        name = tape.pick(["k", "s", "d"], [4, 1, 1])
        values = [Value(name, COLUMNS[name], True), column(tape, left.columns), column(tape, right.columns)]
        rest = f"FROM {left.sql} {tape.pick(JOINS)} {right.sql} USING ({name})"
        return self.aliased(select(values, rest, left.rows * right.rows / SELECTIVITY + left.rows + right.rows))

    def inner(self, tape, outer, depth, correlation):
        """The FROM and WHERE clauses of a subquery."""
        source = self.source(tape, min(depth, 1))
        if source.rows > 1_000:
            source = self.aliased(self.sorted(tape, select(source.columns[:4], f"FROM {source.sql}", source.rows), 40))
        terms = []
        if tape.chance(correlation):
            terms.append(matching(tape, outer, source.columns))
            if tape.chance(0.2):
                ours = column(tape, outer)
                terms.append(f"{ours.sql} {tape.pick(COMPARISONS[1:])} {column(tape, source.columns, [ours.kind]).sql}")
        if tape.chance(0.5):
            # A subquery within this one may refer to both queries around it.
            both = source.columns + outer
            nested = (lambda tape, _: self.condition(tape, both, 0)) if depth and source.rows < 200 else None
            terms.append(predicate(tape, source.columns, nested))
        return source._replace(sql=f"FROM {source.sql}" + (f" WHERE {' AND '.join(terms)}" if terms else ""))

    def scalar(self, parent, outer, depth):
        tape = parent.child("scalar")
        source = self.inner(tape, outer, depth, 0.6)
        if tape.chance(0.2):
            value = column(tape, source.columns)
            return Value(f"({self.sorted(tape, select([value], source.sql, 1), 1).sql})", value.kind)
        value = aggregate(tape, source.columns)
        return Value(f"(SELECT {value.sql} {source.sql})", value.kind)

    def condition(self, parent, outer, depth):
        tape = parent.child("condition")
        form = tape.pick(["EXISTS", "NOT EXISTS", "IN", "NOT IN", "scalar", "quantified"], [3, 3, 3, 4, 3, 1])
        if form == "scalar":
            value = self.scalar(tape, outer, depth)
            return f"({column(tape, outer, [value.kind]).sql} {tape.pick(COMPARISONS)} {value.sql})"
        if "EXISTS" in form:
            return f"({form} (SELECT 1 {self.inner(tape, outer, depth, 0.9).sql}))"
        value, source = expression(tape, outer), self.inner(tape, outer, depth, 0.2)
        if form == "quantified":
            form = f"{tape.pick(COMPARISONS)} {tape.pick(['ANY', 'ALL'])}"
        return f"({value.sql} {form} (SELECT {expression(tape, source.columns, value.kind).sql} {source.sql}))"


def _outside_brackets(sql):
    depths = itertools.accumulate((character == "(") - (character == ")") for character in sql)
    return "".join(character for character, depth in zip(sql, depths) if depth == 0)
