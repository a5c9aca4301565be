"""The single-node reference, and what it means for an answer to equal its answer."""

import math
from decimal import Decimal

import duckdb

# Sums of floats depend on the order of their terms.
FLOAT_TOLERANCE = 1e-9


def connect(threads=1):
    """DuckDB, with PostgreSQL's division and place for NULLs."""
    connection = duckdb.connect(config={"threads": threads})
    connection.execute("SET integer_division = true; SET default_null_order = 'nulls_last_on_asc_first_on_desc'")
    return connection


def is_empty(rows):
    """No rows, or only the NULLs and zeros that aggregates give for none."""
    return not any(cell not in (None, 0) for row in rows for cell in row)


def difference(expected, got, ordered):
    """Says how the rows differ, or returns None."""
    if not ordered:
        expected, got = sorted(expected, key=_sort_key), sorted(got, key=_sort_key)
    counts = f"expected {len(expected)} rows, got {len(got)}"
    for number, (wanted, row) in enumerate(zip(expected, got)):
        if not same_row(wanted, row):
            return f"{counts}; row {number} should be {wanted}, and is {row}"
    if len(expected) > len(got):
        return f"{counts}; the first missing is {expected[len(got)]}"
    if len(expected) < len(got):
        return f"{counts}; the first extra is {got[len(expected)]}"
    return None


def same_row(expected, got):
    return len(expected) == len(got) and all(map(_same_cell, expected, got))


def _same_cell(expected, got):
    if expected is None or got is None or not (isinstance(expected, float) or isinstance(got, float)):
        return expected == got
    if math.isinf(expected) or math.isinf(got):
        return expected == got
    if math.isnan(expected):
        return math.isnan(got)
    # DuckDB divides and averages decimals as floats. Our decimal must be right to its last digit.
    last_digit = 10.0 ** got.as_tuple().exponent if isinstance(got, Decimal) else 1e-12
    return math.isclose(expected, got, rel_tol=FLOAT_TOLERANCE, abs_tol=last_digit)


def _sort_key(row):
    def key(cell):
        if isinstance(cell, int | float | Decimal):
            return (1, math.inf, 1) if math.isnan(cell) else (1, round(float(cell), 4), 0)
        return (0, 0) if cell is None else (2, str(cell))

    # Floats cannot tell all integers and decimals apart.
    exact = [cell for cell in row if isinstance(cell, int | Decimal)]
    # Rows that differ only in a tiny float would otherwise stay in the order in which they came.
    return (*map(key, row), exact, [cell for cell in row if isinstance(cell, float) and not math.isnan(cell)])
