"""Random nested statements for the optimiser: names collide at every depth, and many conditions fold only late.

All the columns of a statement have one type, so that any name fits anywhere. Equal values have one spelling, and each
LIMIT has a total order, so that a statement has one right answer.
"""

import random

# Three values of each stored type, in their order.
VALUES = {
    "boolean": ["f", "t", "t"],
    "smallint": ["0", "1", "2"],
    "integer": ["-1", "0", "1"],
    "bigint": ["0", "1", "5000000000"],
    "real": ["-1.5", "0", "NaN"],
    "float8": ["0", "0.25", "Infinity"],
    "numeric": ["0", "1.5", "100.125"],
    "numeric(9, 2)": ["-1", "0", "2.25"],
    "text": ["", "a", "ab"],
    "varchar(4)": ["a", "b", "bc"],
    "char(2)": ["aa", "ab", "ba"],
    "bytea": ["\\x", "\\x00", "\\xff"],
    "uuid": [f"{n:032x}" for n in (1, 10, 255)],
    "date": ["2023-12-31", "2024-01-01", "2024-02-29"],
    "time": ["00:00", "12:00", "23:59:59"],
    "timestamp": ["2024-01-01", "2024-01-01 12:00", "2024-01-02"],
    "timestamptz": ["2024-01-01 00:00Z", "2024-01-01 12:00Z", "2024-01-02 00:00Z"],
    "interval": ["-1 day", "0", "1 mon"],
    "jsonb": ["1", "[2]", '{"k": 3}'],
    "integer[]": ["{}", "{1}", "{1,2}"],
    "text[]": ["{a}", "{a,b}", "{b}"],
}
# The last two are also names that DataFusion makes up.
COLUMNS = ["x", "y", "mark", "alias1"]
ALIASES = ["s", "t", "u"]


class Nests:
    def __init__(self, kind, seed):
        self.kind, self.random = kind, random.Random(f"{kind} {seed}")
        self.tables = {f"t{number}": self.names(3) for number in range(3)}
        self.named = dict(self.tables)

    def names(self, count):
        return self.random.sample(COLUMNS, count)

    def maybe(self, share):
        return self.random.random() < share

    def fill(self, forms, **parts):
        """One of `forms`, with a new part for each `{name}` in it."""
        first, *rest = self.random.choice(forms).split("{")
        return first + "".join(parts[name]() + text for name, _, text in (piece.partition("}") for piece in rest))

    def setup(self):
        for table, (first, *others) in self.tables.items():
            columns = ", ".join([f"{first} {self.kind} NOT NULL", *(f"{name} {self.kind}" for name in others)])
            rows = ", ".join(f"({self.constant(0)}, {self.constant(0.3)}, {self.constant(0.3)})" for _ in range(4))
            yield f"CREATE TABLE {table} ({columns}) WITH (buckets = 2)"
            yield f"INSERT INTO {table} VALUES {rows}"
        for view in ("v0", "v1"):
            names = self.names(2)
            yield f"CREATE VIEW {view} AS {self.query(names, [], 1)}"
            self.named[view] = names

    def constant(self, nulls=0.1):
        text = "NULL" if self.maybe(nulls) else f"'{self.random.choice(VALUES[self.kind])}'"
        return f"{text}::{self.kind}"

    def parts(self, seen, depth):
        column = self.random.choice(seen) if seen else self.constant()
        return {
            "c": self.constant,
            "same": lambda: column,
            "v": lambda: self.value(seen, depth - 1),
            "test": lambda: self.test(seen, depth - 1),
            "op": lambda: self.random.choice(["=", "=", "<>", "<", ">="]),
            "not": lambda: self.random.choice(["", "NOT"]),
            "and": lambda: self.random.choice(["AND", "OR"]),
            "rows": lambda: self.query(self.names(1), seen, depth - 1),
            "pairs": lambda: self.query(self.names(2), seen, depth - 1),
        }

    def value(self, seen, depth):
        if depth < 0 or self.maybe(0.6):
            return self.random.choice(seen) if seen and self.maybe(0.85) else self.constant()
        forms = [
            "coalesce({v}, {v})",
            "nullif({v}, {c})",
            "CASE WHEN {same} IS NULL THEN {c} ELSE {c} END",
            "CASE WHEN {test} THEN {v} ELSE {v} END",
            "CASE {same} WHEN {c} THEN {c} WHEN {c} THEN {c} END",
        ]
        subqueries = ["(SELECT * FROM ({rows}) s ORDER BY 1 LIMIT 1)"]
        return self.fill(forms + subqueries * (depth > 0), **self.parts(seen, depth))

    def test(self, seen, depth):
        forms = ["{same} {op} {v}", "{same} IS {not} NULL", "{same} {not} IN ({c}, {v})", "{c} {op} {c}"]
        if depth >= 0:
            forms += [
                "{test} {and} {not} {test}",
                "{v} IS {not} DISTINCT FROM {v}",
                "{same} {not} IN ({c}, {c}) {and} ({c} = {c} OR {same} {not} IN ({c}, {c}, {c}, {c}))",
                "{test} IS {not} TRUE",
            ]
        if depth > 0:
            forms += ["{not} EXISTS ({pairs})", "{v} {not} IN ({rows})"] * 3 + [
                "{v} {op} ALL (SELECT * FROM ({rows}) s)"
            ]
        return f"({self.fill(forms, **self.parts(seen, depth))})"

    def relation(self, alias, seen, depth):
        """With its columns."""
        names = self.names(2)
        if depth > 0 and self.maybe(0.5):
            source = f"LATERAL ({self.query(names, seen, depth - 1)})"
        elif self.maybe(0.1):
            source = f"(SELECT {self.constant()} AS {names[0]}, {self.constant()} AS {names[1]})"
        else:
            source, names = self.random.choice(list(self.named.items()))
        return f"{source} {alias}", [f"{alias}.{name}" for name in names]

    def select(self, names, outer, depth):
        first, *others = aliases = self.random.sample(ALIASES, self.random.choice([1, 1, 2, 3]))
        outer = [column for column in outer if column[0] not in aliases]
        rest, own = self.relation(first, outer, depth)
        for alias in others:
            kind = self.random.choice(["INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL"])
            is_lateral = kind in ("INNER", "LEFT") and self.maybe(0.3)
            right, added = self.relation(alias, outer + own * is_lateral, depth)
            rest += f" {kind} JOIN {right} ON {self.value(own, 0)} = {self.value(added, 0)}"
            own += added
            rest += f" AND {self.test(own, 0)}" * self.maybe(0.3)
        tests = [self.test(own + outer, depth)] * self.maybe(0.6)
        if outer and self.maybe(0.6):
            tests.append(f"{self.random.choice(own)} = {self.random.choice(outer)}")
        rest += f" WHERE {' AND '.join(tests)}" * bool(tests)
        if self.maybe(0.2):
            own = self.random.sample(own, 2)
            rest += f" GROUP BY {', '.join(own)}" + f" HAVING count(DISTINCT {own[0]}) = 1" * self.maybe(0.4)
        values = [self.value(own * 3 + outer, depth) for _ in names]
        if self.maybe(0.1):
            key, order = self.random.sample(own, 2)
            values[0] = f"first_value({order}) OVER (PARTITION BY {key} ORDER BY {order})"
        outputs = ", ".join(f"{value} AS {name}" for value, name in zip(values, names, strict=True))
        return f"SELECT {'DISTINCT ' * self.maybe(0.2)}{outputs} FROM {rest}"

    def query(self, names, outer, depth):
        def other():
            return self.query(self.names(len(names)), outer, depth - 1)

        if depth > 0 and self.maybe(0.3):
            operators = self.random.choices(["UNION ALL"] * 4 + ["UNION", "EXCEPT", "INTERSECT ALL"], k=2)
            arms = "".join(f" {operator} ({other()})" for operator in operators[self.maybe(0.5) :])
            text = f"({self.query(names, outer, depth - 1)}){arms}"
        else:
            text = self.select(names, outer, depth)
        if self.maybe(0.12):
            order = ", ".join(str(at + 1) for at in range(len(names)))
            text += f" ORDER BY {order} {self.random.choice(['', 'LIMIT 2', 'OFFSET 0', 'OFFSET 1'])}"
        return text

    def with_query(self, depth):
        names = self.names(2)
        first = self.query(names, [], depth - 1)
        self.named["w"] = names
        body = self.query(self.names(2), [], depth)
        del self.named["w"]
        return f"WITH w AS ({first}) {body}"

    def recursion(self, depth):
        """It ends, since a UNION can find only so many pairs of values."""
        names = self.names(2)
        right, added = self.relation("t", [], depth - 1)
        last = [f"s.{name}" for name in names]
        values = ", ".join(f"{self.value(last + added, depth)}::{self.kind}" for _ in names)
        again = f"SELECT {values} FROM r s LEFT JOIN {right} ON {self.value(last, 0)} = {self.value(added, 0)}"
        again += f" WHERE {self.test(last + added, depth)}"
        return f"WITH RECURSIVE r AS (({self.query(names, [], depth - 1)}) UNION {again}) SELECT * FROM r"

    def write(self, depth):
        table, names = self.random.choice(list(self.tables.items()))
        own = [f"s.{name}" for name in names]
        using, added = self.relation("t", [], depth)
        forms = [
            f"DELETE FROM {table} s WHERE {self.test(own, depth)}",
            f"DELETE FROM {table} s USING {using} WHERE {self.value(own, 0)} = {self.value(added, 0)}",
            f"UPDATE {table} s SET {names[1]} = {self.value(own, depth)} WHERE {self.test(own, depth)}",
            f"INSERT INTO {table} AS s SELECT {self.constant(0)}, * FROM ({self.query(self.names(2), [], depth)}) t",
        ]
        return f"{self.random.choice(forms)} RETURNING s.*"

    def statement(self):
        def plain(depth):
            return self.query(self.names(2), [], depth)

        while True:
            make = self.random.choice([plain, plain, self.with_query, self.recursion, self.write])
            if len(text := make(self.random.choice([1, 2, 2]))) < 1500:
                return text
