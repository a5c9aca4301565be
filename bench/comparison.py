"""Whether two engines gave the same rows."""

import math
import re
from collections import Counter
from decimal import Decimal

# Sums of floats depend on the order of their terms.
FLOAT_TOLERANCE = 1e-9
LAST_ORDER = re.compile(r"(.*\bORDER\s+BY\b.*?)(?:\s+LIMIT\s+\d+)?[\s;]*", re.DOTALL | re.IGNORECASE)


def difference(expected: list, got: list) -> str | None:
    """The first difference between DuckDB's rows and another's, in the order given."""
    for right, row in zip(expected, got):
        if len(right) != len(row) or not all(map(_is_same, right, row)):
            return f"expected {right}, got {row}"
    return None if len(expected) == len(got) else f"expected {len(expected)} rows, got {len(got)}"


def difference_but_for_ties(duckdb, sql: str, expected: list, got: list) -> str | None:
    """Rows that the query's ORDER BY does not tell apart may come in any order, and its LIMIT may keep any of them."""
    problem, ordered = difference(expected, got), LAST_ORDER.fullmatch(sql)
    if not problem or not ordered or len(expected) != len(got):
        return problem
    keys = ordered[1][ordered[1].upper().rindex("ORDER") :]
    if keys.count("(") != keys.count(")"):
        return problem
    groups, tied = _tied_rows(duckdb, ordered[1], len(expected[0])), []
    for row in got:
        tied = tied or next(groups)
        same = next((at for at, right in enumerate(tied) if not difference([right], [row])), None)
        if same is None:
            return f"expected {tied[0]} or one of {len(tied) - 1} that tie with it, got {row}"
        del tied[same]
    return None


def _tied_rows(duckdb, unlimited: str, width: int):
    """With ties broken one way and then the other, the two orders have given the same rows at the end of each group."""
    up, down = (
        duckdb.execute(unlimited + "".join(f", {column + 1} {way}" for column in range(width))).fetchall()
        for way in ("ASC NULLS LAST", "DESC NULLS FIRST")
    )
    group, surplus = [], Counter()
    for one, other in zip(up, down, strict=True):
        group.append(one)
        for key, step in ((_rounded(one), 1), (_rounded(other), -1)):
            surplus[key] += step
            if not surplus[key]:
                del surplus[key]
        if not surplus:
            yield group
            group = []
    assert not group, "DuckDB gave other rows the second time"


def in_order(rows: list) -> list:
    """An order that the rounding of floats does not change."""
    return sorted(rows, key=_rounded)


def _rounded(row) -> tuple:
    def key(cell) -> tuple:
        if isinstance(cell, int | float | Decimal):
            return (1, round(float(cell), 4))
        return (0, 0) if cell is None else (2, str(cell))

    return tuple(map(key, row))


def _is_same(expected, got) -> bool:
    if expected is None or got is None or float not in (type(expected), type(got)):
        return expected == got
    # DuckDB divides decimals as floats, where PostgreSQL rounds to some digits. So its round(71.0 / 40, 2) is 1.77.
    last_digit = 1.001 * 10.0 ** got.as_tuple().exponent if isinstance(got, Decimal) else 1e-12
    return math.isclose(expected, got, rel_tol=FLOAT_TOLERANCE, abs_tol=last_digit)
