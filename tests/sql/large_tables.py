"""Tables with many rows and many distinct values, on which operators work in parts, give up early or spill."""

import dataclasses
import itertools

import random_tables
from random_tables import COLUMNS, Table

# Of a number that is less than the count of distinct values.
FORMULAS = {
    "int": ["{}", "{}", "{} * 3 - 500", "{} * 9973"],
    "text": ["'w' || CAST({} AS VARCHAR)", "repeat('x', CAST({0} % 60 AS INTEGER)) || CAST({0} AS VARCHAR)"],
    "date": ["DATE '2026-01-01' + CAST({} AS INTEGER)"],
    "decimal": ["{} * 0.5"],
    "float": ["CAST({} AS DOUBLE PRECISION) / 4"],
    "bool": ["{} % 3 = 0"],
    "timestamp": [
        "CAST(DATE '2026-01-01' + CAST({} % 80000 AS INTEGER) AS TIMESTAMP)",
        "TIMESTAMP '2026-01-01' + INTERVAL '7 minutes' * {}",
    ],
}
PRIME = 1_000_003


class LargeTable(Table):
    """Its commits are queries."""

    # What the generator of queries is told: keys are so varied that it joins like a small table.
    rows = 120

    def inserts(self):
        return [f"INSERT INTO {self.name} {query}" for query in self.commits]


def tables(rng, prefix):
    formulas = {kind: rng.choice(choices) for kind, choices in FORMULAS.items()}
    return [_enlarged(rng, table, formulas) for table in random_tables.tables(rng, prefix)]


def _enlarged(rng, table, formulas):
    count = rng.choice([300, 20_000, 70_000, 200_000] if table.key else [300, 20_000])
    values = ", ".join(_column(rng, name, table.types[name], count, formulas) for name in COLUMNS)
    cuts = [0, *sorted(rng.sample(range(1, count), rng.randint(0, 3))), count]
    numbers = [f"generate_series(CAST({a} AS BIGINT), {b - 1})" for a, b in itertools.pairwise(cuts)]
    commits = [f"SELECT {values} FROM {series} AS s (n)" for series in numbers]
    return LargeTable(**dataclasses.asdict(table) | {"commits": commits, "not_null": frozenset()})


def _column(rng, name, sql_type, count, formulas):
    if name == "id":
        return "n"
    distinct = rng.choice([count // 8, count // 2, count])
    formula = formulas[COLUMNS[name]]
    if sql_type == "SMALLINT":
        distinct, formula = min(distinct, 30_000), "{}"
    number = rng.choice(
        [f"((n::BIGINT * {rng.randrange(1000, PRIME)} % {PRIME}) % {distinct})", f"(n::BIGINT * {distinct} / {count})"]
    )
    # The last two come only in late batches.
    null = rng.choice(["false", "false", "n % 11 = 3", "n % 2 = 0", f"n = {count - 2}", f"n > {count * 3 // 4}"])
    return f"CASE WHEN {null} THEN NULL ELSE {formula.format(number)} END"
