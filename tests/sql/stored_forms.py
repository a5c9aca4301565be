"""Random filters, keys and aggregates over a table whose columns are stored in every form, against DuckDB.

The table has sealed files of several row groups, a tail, deleted rows, and columns that were added or widened. A column
is constant, has few values, a narrow or a wide range, or extremes, and has no NULL, some, runs of them or nothing else.

    python3 tests/sql/stored_forms.py FOLDER_OF_A_CLUSTER 0-20    # start it with --coordinator-set seal-after=100ms
"""

import random
import sys
import time
from pathlib import Path

import duckdb
import psycopg

import reference

ROWS = 90_000
PRIME = 1_000_003
NUMBERS = ["SMALLINT", "INTEGER", "BIGINT", "DECIMAL(9, 2)", "DECIMAL(18, 4)", "DECIMAL(28, 1)"]
FLOATS = ["REAL", "DOUBLE PRECISION"]
TYPES = [*NUMBERS, *FLOATS, "BOOLEAN", "TEXT", "TEXT", "TEXT", "DATE", "TIMESTAMP"]
EXTREMES = {
    "SMALLINT": ["-32768", "32767"],
    "INTEGER": ["-2147483648", "2147483647"],
    "BIGINT": ["-9223372036854775808", "9223372036854775807"],
    "DECIMAL(9, 2)": ["-9999999.99", "9999999.99"],
    "DECIMAL(18, 4)": ["-99999999999999.9999", "99999999999999.9999"],
    "DECIMAL(28, 1)": ["-" + "9" * 27, "922337203685477580.8"],
    "REAL": ["NaN", "-0", "Infinity"],
    "DOUBLE PRECISION": ["NaN", "-0", "-Infinity"],
    "BOOLEAN": ["true"],
    "TEXT": ["", "é" * 300],
    "DATE": ["0001-01-01", "9999-12-31"],
    "TIMESTAMP": ["0001-01-01", "1969-12-31 23:59:59.999999", "9999-12-31"],
}


class Table:
    """One table, in Berth and in DuckDB."""

    def __init__(self, db, seed):
        self.db, self.duckdb, self.name = db, reference.connect(), f"forms_{seed}"
        self.rng = rng = random.Random(seed)
        self.types = {f"c{at}": kind for at, kind in enumerate(TYPES + rng.sample(TYPES, 8))}
        # Arithmetic on these would overflow.
        self.extreme = {name for name in list(self.types)[len(TYPES) :] if rng.random() < 0.6}
        self.formulas = {name: self._formula(name) for name in self.types}
        step = rng.choice([7, 200, 1500])
        self.types |= {"id": "BIGINT", "happened": "TIMESTAMP"}
        self.formulas |= {"id": "n", "happened": f"TIMESTAMP '2023-12-20' + INTERVAL '{step} seconds' * (n % {ROWS})"}

    def _formula(self, name):
        rng, kind = self.rng, self.types[name]
        distinct = min(rng.choice([1, 2, 5, 5, 40, 255, 257, 3000, 70_000]), 30_000 if kind == "SMALLINT" else PRIME)
        scattered = f"(n * {rng.randrange(1000, PRIME)} % {PRIME} % {distinct})"
        number = rng.choice([scattered, scattered, f"(n % {ROWS} * {distinct} / {ROWS})"])
        value = rng.choice(
            {
                "SMALLINT": ["{}", "{} - 20"],
                "INTEGER": ["{}", "{} - 100", "{} * 9973"],
                "BIGINT": ["{}", "{} + 5000000000", "{} * 999983 - 7000000"],
                "BOOLEAN": ["{} % 3 = 0"],
                "TEXT": ["'w' || CAST({} AS TEXT)", "repeat('x', CAST({0} % 60 AS INTEGER)) || CAST({0} AS TEXT)"],
                "DATE": ["DATE '1969-11-01' + CAST({} AS INTEGER)"],
                "TIMESTAMP": ["TIMESTAMP '1969-12-30' + INTERVAL '7 minutes' * {}"],
            }.get(kind, ["{} * 0.5", "{} * 12.5 - 100"])
        ).format(number)
        null = rng.choice(["false", "false", "false", "n % 11 = 3", "n % 10 > 0", "n / 9000 % 2 = 0", "n = 77"])
        rare = EXTREMES[kind] if name in self.extreme else []
        period = rng.choice([13, 30_011])
        whens = "".join(f" WHEN n % {period} = {at} THEN CAST('{it}' AS {kind})" for at, it in enumerate(rare))
        return f"CASE WHEN {null} THEN NULL{whens} ELSE CAST({value} AS {kind}) END"

    def run(self, statement):
        self.db.execute(statement)
        self.duckdb.execute(statement)

    def insert(self, first, end):
        numbers = f"(SELECT CAST(i AS BIGINT) AS n FROM generate_series({first}, {end - 1}) AS s (i)) AS s"
        names, values = ", ".join(self.formulas), ", ".join(self.formulas.values())
        self.run(f"INSERT INTO {self.name} ({names}) SELECT {values} FROM {numbers}")

    def load(self):
        rng, name = self.rng, self.name
        columns = ", ".join(f"{column} {kind}" for column, kind in self.types.items())
        partitions = rng.choice(["", ", partition_by = 'happened', partition_interval = 'year'"])
        options = f"bucket_by = 'id', buckets = {rng.choice([1, 2, 5])}, sort_by = 'happened'{partitions}"
        self.db.execute(f"CREATE TABLE {name} ({columns}) WITH ({options})")
        self.duckdb.execute(f"CREATE TABLE {name} ({columns})")
        self.run(f"CREATE TABLE {name}_names (k INTEGER, label TEXT, weight DECIMAL(5, 1))")
        label = "CASE WHEN i % 9 > 0 THEN 'a long label, number ' || CAST(i % 7 AS TEXT) END"
        self.run(f"INSERT INTO {name}_names SELECT i, {label}, i * 0.5 FROM generate_series(1, 300) AS s (i)")
        self.insert(0, ROWS * 2 // 3)
        for column, kind in [("c0", "INTEGER"), ("c3", "DECIMAL(20, 2)"), ("c6", "DOUBLE PRECISION")]:
            if rng.random() < 0.4:
                self.run(f"ALTER TABLE {name} ALTER COLUMN {column} TYPE {kind}")
        for column, kind, default in [("added", "INTEGER", "7"), ("noted", "TEXT", "'nothing was noted'")]:
            self.run(f"ALTER TABLE {name} ADD COLUMN {column} {kind} DEFAULT {rng.choice([default, 'NULL'])}")
            self.types[column] = kind
            self.formulas[column] = self._formula(column)
        self.insert(ROWS * 2 // 3, ROWS)

    def change(self, step):
        self.insert(ROWS + 3000 * step, ROWS + 3000 * step + self.rng.choice([3, 200, 3000]))
        self.run(f"DELETE FROM {self.name} WHERE id % {self.rng.choice([17, 1009])} = {step}")
        self.run(f"UPDATE {self.name} SET added = {step} WHERE id % 2003 = {step}")

    def column(self, *kinds, is_tame=False):
        names = [name for name, kind in self.types.items() if not kinds or kind in kinds]
        return self.rng.choice([name for name in names if not (is_tame and name in self.extreme)])

    def constant(self, column):
        """One of the column's own values."""
        rows = f"FROM {self.name} WHERE {column} IS NOT NULL AND id >= {self.rng.randrange(ROWS)} LIMIT 1"
        found = self.duckdb.execute(f"SELECT CAST({column} AS TEXT) {rows}").fetchone()
        return f"CAST({repr(found[0]) if found else 'NULL'} AS {self.types[column]})"

    def condition(self, depth=2):
        rng, column = self.rng, self.column()
        compare = rng.choice(["=", "<>", "<", "<=", ">", ">="])
        simple = [
            lambda: f"{column} {compare} {self.constant(column)}",
            lambda: f"{column} {compare} {self.constant(column)}",
            lambda: f"{column} IS {rng.choice(['', 'NOT '])}NULL",
            lambda: f"{column} {rng.choice(['', 'NOT '])}IN ({', '.join(self.constant(column) for _ in range(4))})",
            lambda: f"happened {rng.choice(['<', '>='])} {self.constant('happened')}",
            lambda: f"{self.column('TEXT')} LIKE '%{rng.randrange(10)}%'",
            lambda: f"upper({self.column('TEXT')}) {compare} 'W2'",
            lambda: f"{self.number(0)} {compare} {self.number(1)}",
            lambda: self.column("BOOLEAN"),
        ]
        nested = [
            lambda: f"({self.condition(depth - 1)} AND {self.condition(depth - 1)})",
            lambda: f"({self.condition(depth - 1)} OR {self.condition(depth - 1)})",
            lambda: f"(NOT {self.condition(depth - 1)})",
        ]
        return rng.choice(simple + nested * bool(depth))()

    def number(self, depth=2):
        rng, column = self.rng, self.column(*NUMBERS[:5], is_tame=True)
        if not depth:
            return column
        whole, money = self.column("INTEGER", "SMALLINT", is_tame=True), self.column(NUMBERS[3], is_tame=True)
        forms = [
            lambda: column,
            lambda: f"coalesce({self.number(depth - 1)}, {rng.choice(['0', '-1', '0.5', column])})",
            lambda: f"({self.number(depth - 1)} {rng.choice('+-')} CAST({column} AS DECIMAL(24, 4)))",
            lambda: f"({money} * (1 - {self.column(NUMBERS[3], is_tame=True)}))",
            lambda: f"({money} * {whole})",
            lambda: f"(CAST({whole} AS BIGINT) * {rng.choice([-3, 1000])} + {column})",
            lambda: f"(-{column})",
            lambda: f"CASE WHEN {self.condition(0)} THEN {self.number(depth - 1)} {rng.choice(['', 'ELSE 0'])} END",
            lambda: f"CASE WHEN {self.condition(1)} THEN 1 ELSE 0 END",
            # No row that reaches the division has a zero.
            lambda: f"CASE WHEN {whole} <> 0 THEN 1000 / {whole} ELSE {whole} END",
        ]
        return rng.choice(forms)()

    def key(self):
        rng, number = self.rng, self.column(*NUMBERS)
        time = rng.choice(["happened", "happened", self.column("DATE", "TIMESTAMP", is_tame=True)])
        unit = rng.choice(["hour", "day", "week", "month", "quarter", "year"])
        below = [f"WHEN {number} < {self.constant(number)} THEN 'below {at}'" for at in range(2)]
        forms = [
            self.column,
            self.column,
            lambda: self.column("TEXT"),
            lambda: f"date_trunc('{unit}', CAST({time} AS TIMESTAMP))",
            lambda: f"CAST(date_trunc('{unit}', {time}) AS DATE)",
            lambda: f"CAST({time} AS DATE)",
            lambda: f"CAST(extract({rng.choice(['year', 'month', 'dow', 'day'])} FROM {time}) AS INTEGER)",
            lambda: f"CASE {' '.join(below)} ELSE 'the rest, which has a long name' END",
            lambda: f"coalesce({self.column('TEXT')}, 'w1')",
            lambda: f"left({self.column('TEXT')}, 2)",
            lambda: f"{self.column('SMALLINT', 'INTEGER', 'BIGINT')} % 7",
            lambda: f"({self.condition(1)})",
            lambda: self.number(1),
        ]
        return rng.choice(forms)()

    def aggregate(self):
        rng, ordered = self.rng, self.column(*NUMBERS, *FLOATS, "TEXT", "DATE", "TIMESTAMP")
        measure = f"CAST({self.column(*NUMBERS, *FLOATS, is_tame=True)} AS DOUBLE PRECISION)"
        fraction = rng.choice([0, 0.25, 0.5, 0.875, 1])
        forms = [
            lambda: "count(*)",
            lambda: f"count({self.column()})",
            lambda: f"count(DISTINCT {self.column()})",
            lambda: f"count(DISTINCT CASE WHEN {self.condition(0)} THEN {self.column()} END)",
            lambda: f"{rng.choice(['sum', 'sum', 'avg'])}({self.column(*NUMBERS, FLOATS[1])})",
            lambda: f"{rng.choice(['sum', 'sum', 'avg', 'min', 'max'])}({self.number()})",
            lambda: f"sum({self.number()})",
            lambda: f"{rng.choice(['min', 'max'])}({ordered})",
            lambda: f"{rng.choice(['bool_and', 'bool_or'])}({self.condition(0)})",
            lambda: f"percentile_disc({fraction}) WITHIN GROUP (ORDER BY {ordered})",
            lambda: f"percentile_cont({fraction}) WITHIN GROUP (ORDER BY {measure} {rng.choice(['ASC', 'DESC'])})",
        ]
        return rng.choice(forms)() + (f" FILTER (WHERE {self.condition(1)})" if rng.random() < 0.25 else "")

    def query(self):
        rng, source = self.rng, self.name
        keys = [self.key() for _ in range(rng.choice([0, 1, 1, 1, 2, 2, 3]))]
        calls = [self.aggregate() for _ in range(rng.randint(not keys, 4))]
        if rng.random() < 0.2:
            source += f" {rng.choice(['', 'LEFT'])} JOIN {self.name}_names ON k = {self.column(*NUMBERS[:3])}"
            keys, calls = ["label", *keys[1:]], [*calls, f"sum(weight * {self.number(0)})"]
        conditions = " AND ".join(self.condition() for _ in range(rng.choice([0, 1, 1, 2]))) or "true"
        grouping = f" GROUP BY {', '.join(str(at + 1) for at in range(len(keys)))}" if keys else ""
        if keys and rng.random() < 0.1:
            keys = list({self.column("TEXT"): 0, self.column("BOOLEAN", "SMALLINT"): 0})
            keys, grouping = [*keys, f"grouping({', '.join(keys)})"], f" GROUP BY ROLLUP ({', '.join(keys)})"
        order = ", ".join(f"{at + 1} {rng.choice(['ASC', 'DESC'])}" for at in range(len(keys))) or "1"
        return (
            f"SELECT {', '.join(keys + calls)} FROM {source} WHERE {conditions}{grouping} ORDER BY {order} LIMIT 3000"
        )

    def difference(self, query):
        try:
            expected = self.duckdb.execute(query).fetchall()
        except (duckdb.OutOfRangeException, duckdb.ConversionException):
            # Its decimals have fewer digits than PostgreSQL's.
            return None
        try:
            return reference.difference(expected, self.db.execute(query).fetchall(), ordered=True)
        except psycopg.Error as error:
            return str(error)


def failures(db, seed, await_seals, queries=120):
    """Each query whose answer is not DuckDB's, with how it differs."""
    table = Table(db, seed)
    table.load()
    await_seals()
    for number in range(queries):
        if number % 30 == 29:
            table.change(number // 30)
        db.execute(f"SET berth.query_cache = {table.rng.choice(['on', 'off', 'off'])}")
        query = table.query()
        if difference := table.difference(query):
            yield f"seed {seed}, query {number}: {query}\n  {difference}"
    db.execute(f"DROP TABLE {table.name}, {table.name}_names")


def main():
    sys.path.append(str(Path(__file__).parent.parent))
    from cluster import nodes_in

    first, _, last = sys.argv[2].partition("-")
    coordinator = next(node for node in nodes_in(Path(sys.argv[1])) if node.role == "coordinator")
    found = 0
    with coordinator.connect() as db:
        for seed in range(int(first), int(last or first) + 1):
            for failure in failures(db, seed, lambda: time.sleep(3)):
                print(failure, flush=True)
                found += 1
    sys.exit(bool(found))


if __name__ == "__main__":
    main()
