"""Whether two engines gave the same rows."""

import math
from decimal import Decimal

# Sums of floats depend on the order of their terms.
FLOAT_TOLERANCE = 1e-9


def difference(expected: list, got: list) -> str | None:
    """The first difference between DuckDB's rows and another's, in the order given."""
    for right, row in zip(expected, got):
        if len(right) != len(row) or not all(map(_is_same, right, row)):
            return f"expected {right}, got {row}"
    return None if len(expected) == len(got) else f"expected {len(expected)} rows, got {len(got)}"


def in_order(rows: list) -> list:
    """An order that the rounding of floats does not change."""

    def key(cell) -> tuple:
        if isinstance(cell, int | float | Decimal):
            return (1, round(float(cell), 4))
        return (0, 0) if cell is None else (2, str(cell))

    return sorted(rows, key=lambda row: [*map(key, row)])


def _is_same(expected, got) -> bool:
    if expected is None or got is None or float not in (type(expected), type(got)):
        return expected == got
    # DuckDB divides decimals as floats, where PostgreSQL rounds to some digits. So its round(71.0 / 40, 2) is 1.77.
    last_digit = 1.001 * 10.0 ** got.as_tuple().exponent if isinstance(got, Decimal) else 1e-12
    return math.isclose(expected, got, rel_tol=FLOAT_TOLERANCE, abs_tol=last_digit)
