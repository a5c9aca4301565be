"""Small tables with random layouts, whose few distinct values make rows meet in joins and groups."""

from dataclasses import dataclass

# Column names and kinds. The integer columns k and j, the decimal m and the float f vary in type between tables.
COLUMNS = {
    "k": "int", "j": "int", "v": "int", "id": "int", "s": "text", "d": "date", "m": "decimal", "f": "float",
    "b": "bool", "t": "timestamp",
}  # fmt: skip
WORDS = ["a", "b", "", "ab", "a b", "B", "é", "a longer word than twelve bytes", "a longer word than that", "z%"]
VALUES = {
    "int": [str(n) for n in (*range(24), -1, -7, 1000)],
    "text": [f"'{word}'" for word in (*WORDS, *(f"w{n}" for n in range(8)))],
    "date": [f"DATE '2026-0{month}-{day:02}'" for month in (1, 2, 3) for day in (1, 2, 9, 17, 28)]
    + ["DATE '1969-12-31'"],
    "decimal": [f"{n / 2:.2f}" for n in (*range(14), -3)],
    # Quarters, whose sums are exact in any order.
    "float": [f"CAST({n / 4} AS DOUBLE PRECISION)" for n in (*range(14), -2)],
    "bool": ["true", "false"],
    "timestamp": [f"TIMESTAMP '2026-01-{day:02} {hour:02}:00:00'" for day in (1, 2, 9) for hour in (0, 7, 23)],
}
# Constants that no table holds: between the values, or beyond a column's type.
STRANGERS = {
    "int": ["40000", "-5000000000"],
    "text": ["'a longer word tha'", "'w'"],
    "date": ["DATE '2026-01-05'", "TIMESTAMP '2026-01-02 12:00:00'"],
    "decimal": ["1.4999", "-1.5001", "12345678901234.5"],
    "float": ["CAST(0.1 AS DOUBLE PRECISION)"],
    "bool": ["CAST(NULL AS BOOLEAN)"],
    "timestamp": ["TIMESTAMP '2026-01-02 07:00:00.000001'", "DATE '2026-01-02'"],
}
# By type: values at the ends of its range, or that differ only where a packed or narrowed key would not look.
EDGES = {
    "SMALLINT": ["32766", "-32767", "256"],
    "INTEGER": ["65537", "-65535", "1000000000", "-1000000000"],
    "BIGINT": ["65537", "4294967297", "-4294967295", "9007199254740992", "9007199254740993"],
    "TEXT": [f"'{'x' * length}{end}'" for length in (11, 12, 19, 43, 44, 300) for end in ("a", "b")],
    "DATE": ["DATE '0001-01-01'", "DATE '9999-11-30'", "DATE '1970-01-01'"],
    "DECIMAL(9, 2)": ["9999999.99", "-9999999.99", "0.01"],
    "DECIMAL(14, 3)": ["9999999999.999", "0.001", "-0.001"],
    "DECIMAL(30, 10)": ["922337203.6854775807", "922337203.6854775808", "1844674407.3709551616", "0.0000000001"],
    "REAL": [f"CAST('{value}' AS DOUBLE PRECISION)" for value in ("NaN", "Infinity", "-Infinity", "-0.0")],
    "BOOLEAN": [],
    "TIMESTAMP": ["TIMESTAMP '1969-12-31 23:59:59.999999'", "TIMESTAMP '2200-01-01 00:00:00.000001'"],
}
EDGES |= {"VARCHAR": EDGES["TEXT"], "DOUBLE PRECISION": EDGES["REAL"]}
KEYS = [["k"]] * 7 + [["s"], ["s"], ["id"], ["d"], ["m"], ["f"], ["t"], ["k", "j"], ["k", "j"], ["s", "k"]]
KEYS += [["b", "k"], ["k", "d", "s"]]
INTEGERS = ["INTEGER", "BIGINT", "BIGINT", "SMALLINT"]
DECIMALS = ["DECIMAL(9, 2)", "DECIMAL(9, 2)", "DECIMAL(14, 3)", "DECIMAL(30, 10)"]
# More rows than one batch holds.
LARGE = 9000


@dataclass
class Table:
    name: str
    types: dict
    key: list
    options: str
    # Each commit's rows, as SQL.
    commits: list
    not_null: frozenset = frozenset()

    @property
    def rows(self):
        return sum(map(len, self.commits))

    def create(self, with_layout):
        columns = ", ".join(f"{name} {self.types[name]}{' NOT NULL' * (name in self.not_null)}" for name in COLUMNS)
        return f"CREATE TABLE {self.name} ({columns})" + (f" WITH ({self.options})" if with_layout else "")

    def inserts(self):
        return [f"INSERT INTO {self.name} VALUES {', '.join(rows)}" for rows in self.commits if rows]


def tables(rng, prefix):
    """Three tables that are co-located, two more that may be, one replicated, and one by itself."""
    first, second, third = (_group(rng, f"{prefix}g{number}") for number in range(3))
    groups = [first, first, first, second, rng.choice([second, _group(rng, f"{prefix}g3")]), None, third]
    edges = rng.choice([0, 0, 0.05, 0.4])
    return [_table(rng, f"{prefix}t{number}", group, edges) for number, group in enumerate(groups)]


def _types(rng):
    return {
        "k": rng.choice(INTEGERS), "j": rng.choice(INTEGERS), "v": "INTEGER", "id": "BIGINT",
        "s": rng.choice(["VARCHAR", "TEXT"]), "d": "DATE", "m": rng.choice(DECIMALS),
        "f": rng.choice(["DOUBLE PRECISION", "DOUBLE PRECISION", "REAL"]), "b": "BOOLEAN", "t": "TIMESTAMP",
    }  # fmt: skip


def _group(rng, name):
    key, types = rng.choice(KEYS), _types(rng)
    buckets, replicas = rng.choice([1, 2, 3, 7, 7, 16, 16, 64, 64, 8192]), rng.choice([1, 2, 3, 3])
    options = f"buckets = {buckets}, replicas = {replicas}, colocate_with = '{name}'"
    return {column: types[column] for column in key}, options


def _table(rng, name, group, edges):
    types = _types(rng)
    if group:
        key_types, options = group
        # The same place in a group's key may be a different column in each table.
        names = {"k": "j", "j": "k"} if rng.random() < 0.2 else {}
        key = [names.get(column, column) for column in key_types]
        types |= dict(zip(key, key_types.values()))
        options = f"bucket_by = '{', '.join(key)}', {options}"
    else:
        key, options = [], "replicated = true"
    if rng.random() < 0.6:
        options += f", sort_by = '{rng.choice(['d', 'v', 's', 't', 'k', 'm', 'f', 'id', 'b, d'])}'"
    count = rng.choices([0, 1, 6, 30, 120, LARGE], [1, 1, 3, 7, 7, 0.5])[0]
    columns = {name: _column(rng, name, types[name], count, edges) for name in COLUMNS}
    not_null = frozenset(name for name, values in columns.items() if "NULL" not in values and rng.random() < 0.3)
    rows = [f"({', '.join(row)})" for row in zip(*columns.values())]
    cuts = sorted(rng.randint(0, count) for _ in range(rng.choice([0, 0, 1, 2, 2, 15])))
    return Table(name, types, key, options, [rows[a:b] for a, b in zip([0, *cuts], [*cuts, count])], not_null)


def _column(rng, name, sql_type, count, edges):
    if name == "id":
        return [str(number) for number in range(count)]
    values = VALUES[COLUMNS[name]]
    values = rng.sample(values, rng.randint(len(values) // 2, len(values)))
    nulls, hot = rng.choices([0, 0.1, 0.3, 0.9, 1], [6, 8, 4, 1, 0.5])[0], rng.choice([0, 0, 0.4])

    def value():
        if rng.random() < nulls:
            return "NULL"
        if rng.random() < edges and EDGES[sql_type]:
            return rng.choice(EDGES[sql_type])
        return values[0] if rng.random() < hot else rng.choice(values)

    return [value() for _ in range(count)]
