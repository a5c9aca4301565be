"""Typed expressions, predicates, aggregates and windows that mean the same to PostgreSQL and DuckDB."""

from typing import NamedTuple

from random_tables import STRANGERS, VALUES


class Value(NamedTuple):
    sql: str
    kind: str
    # Whether it comes from a bucket key. Those are preferred, since the planner reasons about them.
    is_key: bool = False


NUMBERS = ("int", "decimal", "float")
COMPARISONS = ["=", "<", ">=", "<>", ">", "<="]
FUNCTIONS = {
    "int": ["({} + 1)", "({} % 3)", "({} / 4)", "abs({})", "(-{})", "CAST({} AS BIGINT)", "CAST({} AS INTEGER)"],
    "text": ["upper({})", "({} || 'b')", "substr({}, 1, 1)", "concat({}, '')", "CAST({} AS VARCHAR)"],
    "decimal": ["({} + 0.5)", "({} * 2)", "CAST({} AS DECIMAL(20, 4))", "CAST(round({}, 0) AS DECIMAL(12, 1))"],
    "float": ["({} * 2)", "({} + 1)"],
    "date": ["({} + 1)", "CAST(date_trunc('month', {}) AS DATE)"],
    "timestamp": ["({} + INTERVAL '1 day')", *(f"date_trunc('{unit}', {{}})" for unit in ("day", "hour", "week"))],
    "bool": ["(NOT {})"],
}
FRAMES = [
    "2 PRECEDING AND 1 FOLLOWING",
    "3 PRECEDING AND 1 PRECEDING",
    "1 FOLLOWING AND 2 FOLLOWING",
    "CURRENT ROW AND UNBOUNDED FOLLOWING",
]
# Into a kind, from another. Few of these keep a value's bucket.
CONVERSIONS = {
    ("int", "text"): "length({})",
    ("int", "decimal"): "CAST(floor({}) AS BIGINT)",
    ("int", "date"): "CAST(extract(month FROM {}) AS INTEGER)",
    ("int", "timestamp"): "CAST(extract(hour FROM {0}) + extract(dow FROM {0}) AS INTEGER)",
    ("int", "bool"): "CAST({} AS INTEGER)",
    ("float", "decimal"): "CAST({} AS DOUBLE PRECISION)",
    ("text", "int"): "CAST({} AS VARCHAR)",
    ("decimal", "int"): "CAST({} AS DECIMAL(18, 2))",
    ("float", "int"): "CAST({} AS DOUBLE PRECISION)",
    ("date", "timestamp"): "CAST({} AS DATE)",
    ("timestamp", "date"): "CAST({} AS TIMESTAMP)",
}


def constant(tape, kind):
    return Value(tape.pick(VALUES[kind]), kind)


def bound(tape, kind):
    """A constant to compare with."""
    return tape.pick(STRANGERS[kind] if tape.chance(0.12) else VALUES[kind])


def column(tape, scope, kinds=None):
    """A column of one of the kinds, or else a constant."""
    fitting = [value for value in scope if kinds is None or value.kind in kinds]
    if not fitting:
        return constant(tape, kinds[0])
    return tape.pick(fitting, [8 if value.is_key else 2 if value.kind == "int" else 1 for value in fitting])


def expression(parent, scope, kind=None):
    tape = parent.child("expression")
    form = tape.pick(
        ["column", "function", "coalesce", "case", "conversion", "nullif", "greatest", "test"],
        [30, 4, 2, 1, 1.5, 1, 0.5, 1],
    )
    if form == "test" and kind in (None, "bool"):
        return Value(predicate(tape, scope), "bool")
    value = column(tape, scope, kind and [kind])
    kind = value.kind
    if form == "function":
        return Value(tape.pick(FUNCTIONS[kind]).format(f"({value.sql})"), kind, value.is_key)
    if form in ("coalesce", "nullif", "greatest"):
        other = column(tape, scope, [kind]) if tape.chance(0.5) else constant(tape, kind)
        return Value(f"{form}({value.sql}, {other.sql})", kind, value.is_key)
    if form == "case":
        otherwise = f" ELSE {constant(tape, kind).sql}" if tape.chance(0.6) else ""
        return Value(f"CASE WHEN {predicate(tape, scope)} THEN {value.sql}{otherwise} END", kind)
    sources = [source for target, source in CONVERSIONS if target == kind]
    if form == "conversion" and sources:
        source = column(tape, scope, [tape.pick(sources)])
        return Value(CONVERSIONS[kind, source.kind].format(source.sql), kind, source.is_key)
    return value


def predicate(parent, scope, subquery=None, depth=2):
    """`subquery(tape, scope)`, where given, makes a predicate on another query."""
    tape = parent.child("predicate")
    form = tape.pick(["compare", "in", "null", "between", "columns", "logic", "subquery"], [5, 5, 2, 1, 1, 6, 5])
    if form == "subquery" and subquery:
        return subquery(tape, scope)
    if form == "logic" and depth and tape.chance(0.05):
        divisor = column(tape, scope, ["int"]).sql
        return tape.pick(["({0} <> 0 AND 24 / {0} > 2)", "({0} = 0 OR 24 % {0} = 0)"]).format(divisor)
    if form == "logic" and depth:
        # Conditions on one column are what simplifiers merge.
        scope = [column(tape, scope)] if tape.chance(0.4) else scope
        left, right = (predicate(tape, scope, subquery, depth - 1) for _ in range(2))
        return tape.pick(
            ["({} AND {})", "({} OR {})", "({} OR {})", "(NOT ({} AND {}))", "(({} OR {}) IS NOT TRUE)"]
        ).format(left, right)
    value = expression(tape, scope)
    # A number is also compared with constants of the other numeric kinds.
    kind = tape.pick([value.kind, *NUMBERS], [12, 1, 1, 1]) if value.kind in NUMBERS else value.kind
    if form == "in":
        items = [bound(tape, kind) for _ in range(tape.pick([1, 2, 4, 9]))]
        items += ["NULL"] * tape.chance(0.1)
        items += [expression(tape, scope, kind).sql] if tape.chance(0.1) else []
        return f"({value.sql} {tape.pick(['IN', 'NOT IN'], [3, 1])} ({', '.join(items)}))"
    if form == "null":
        return f"({value.sql} {tape.pick(['IS NULL', 'IS NOT NULL'])})"
    if form == "between" and kind == "text":
        pattern = tape.pick(["a%", "%b", "w_", "a longer%", "a%b", "%a%a%", "W%1%", "%x%xa", "a%a"])
        return f"({value.sql} {tape.pick(['LIKE', 'ILIKE', 'NOT LIKE'])} '{pattern}')"
    if form == "between":
        between = tape.pick(["BETWEEN", "NOT BETWEEN"], [4, 1])
        return f"({value.sql} {between} {bound(tape, kind)} AND {bound(tape, kind)})"
    other = column(tape, scope, [kind]).sql if form == "columns" else bound(tape, kind)
    left, right = (other, value.sql) if tape.chance(0.15) else (value.sql, other)
    return f"({left} {tape.pick([*COMPARISONS, 'IS DISTINCT FROM', 'IS NOT DISTINCT FROM'])} {right})"


def matching(parent, left, right):
    """A condition that joins two scopes by equality, most often on their bucket keys."""
    tape = parent.child("matching")
    keys = zip(*([value for value in scope if value.is_key] for scope in (left, right)))
    pairs = [(a, b) for a, b in keys if a.kind == b.kind][:2] if not tape.chance(0.4) else []
    while not pairs or (len(pairs) < 3 and tape.chance(0.15)):
        ours = expression(tape, left)
        kinds = NUMBERS if ours.kind in NUMBERS and tape.chance(0.1) else [ours.kind]
        pairs.append((ours, expression(tape, right, tape.pick(kinds))))
    equals = tape.pick(["=", "IS NOT DISTINCT FROM"], [12, 1])
    return " AND ".join(f"({a.sql} {equals} {b.sql})" for a, b in pairs)


def aggregate(parent, scope, over=None):
    tape = parent.child("aggregate")
    name = tape.pick(
        ["count(*)", "count", "sum", "min", "max", "string_agg", "median"], [3, 4, 5, 2, 2, *[0 if over else 1] * 2]
    )
    if name == "count(*)":
        call, kind = name, "int"
    elif name == "median":
        value = column(tape, scope, ["int", "date", "decimal"])
        call, kind = f"percentile_disc(0.5) WITHIN GROUP (ORDER BY {value.sql})", value.kind
    elif name == "string_agg":
        text = column(tape, scope, ["text"]).sql
        call = tape.pick(["{0}, ',' ORDER BY {0} || ''", "DISTINCT {0} || '', ',' ORDER BY {0} || ''"]).format(text)
        return Value(f"substr(string_agg({call}), 1, 200)", "text")
    else:
        value = expression(tape, scope, tape.pick(NUMBERS, [4, 1, 1]) if name == "sum" else None)
        name = {"min": "bool_and", "max": "bool_or"}.get(name, name) if value.kind == "bool" else name
        distinct = "DISTINCT " if name in ("count", "sum") and not over and tape.chance(0.35) else ""
        call, kind = f"{name}({distinct}{value.sql})", "int" if name == "count" else value.kind
    if not over and tape.chance(0.12):
        call += f" FILTER (WHERE {predicate(tape, scope)})"
    call += f" OVER ({over})" if over else ""
    # The engines widen sums differently, and DuckDB drops digits where two decimals of 38 digits meet.
    wide = {"int": "BIGINT", "decimal": "DECIMAL(30, 10)"}.get(kind) if name == "sum" else None
    return Value(f"CAST({call} AS {wide})" if wide else call, kind)


def ordering(tape, terms):
    directions = ["", " DESC", " NULLS FIRST", " DESC NULLS LAST"]
    return ", ".join(term + tape.pick(directions, [4, 2, 1, 1]) for term in terms)


def window(parent, scope, outputs, by_position):
    """With `by_position`, it may tell peers apart, and then only rows with equal `outputs` are peers."""
    tape = parent.child("window")
    keys = dict.fromkeys(column(tape, scope).sql for _ in range(tape.pick([1, 0, 2], [4, 1, 2])))
    partition = f"PARTITION BY {', '.join(keys)} " if keys else ""
    if by_position and tape.chance(0.5):
        terms = dict.fromkeys([column(tape, scope).sql, *(value.sql for value in outputs)])
        over, value = f"{partition}ORDER BY {ordering(tape, terms)}", column(tape, outputs)
        form = tape.pick(["row_number()", "ntile(3)", "lag({})", "lead({}, 2)", "first_value({})", "frame"])
        if form == "frame":
            return aggregate(tape, outputs, f"{over} ROWS BETWEEN {tape.pick(FRAMES)}")
        if "{}" in form:
            return Value(f"{form.format(value.sql)} OVER ({over})", value.kind)
        return Value(f"{form} OVER ({over})", "int")
    key = column(tape, scope)
    over = f"{partition}ORDER BY {ordering(tape, [key.sql])}"
    if key.kind == "int" and tape.chance(0.3):
        unit, end = (tape.pick(["RANGE", "GROUPS"]), tape.pick(["CURRENT ROW", "1 FOLLOWING", "UNBOUNDED FOLLOWING"]))
        return aggregate(tape, scope, f"{over} {unit} BETWEEN 2 PRECEDING AND {end}")
    form = tape.pick(["rank()", "dense_rank()", "running", "whole"], [2, 1, 2, 3])
    if form in ("running", "whole"):
        return aggregate(tape, scope, over if form == "running" else partition or " ")
    return Value(f"{form} OVER ({over})", "int")
