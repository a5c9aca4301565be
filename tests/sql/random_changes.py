"""Random sequences of statements that change rows and tables, as a sqllogictest file for PostgreSQL to judge.

    python tests/sql/random_changes.py SEED STATEMENTS > /tmp/changes.slt
    target/release/berth-slt POSTGRES_URL /tmp/changes.slt --record
    target/release/berth-slt BERTH_URL /tmp/changes.slt

`scripts/random-changes` does that for many seeds, and tests/slt/random_changes.slt is one of them.

Every statement has one right outcome. So a join's rows agree on the value that they assign, and a statement that moves
keys moves them all into a range that is free or onto one key, since PostgreSQL checks a key row by row.
"""

import copy
import random
import sys
from dataclasses import dataclass, field

import overrides

KEYS = 40
# Each has the columns k and day, which are never altered.
LAYOUTS = {
    "keyed": ("k", "WITH (buckets = 4)"),
    "paired": ("k, day", "WITH (bucket_by = 'k', buckets = 3, partition_by = 'day')"),
    "bag": (None, "WITH (buckets = 4)"),
    "monthly_bag": (None, "WITH (buckets = 2, partition_by = 'day')"),
    "tiny": ("k", "WITH (replicated = true)"),
    "tiny_bag": (None, "WITH (replicated = true)"),
}
WIDER = {"SMALLINT": "INTEGER", "INTEGER": "BIGINT", "REAL": "DOUBLE PRECISION", "NUMERIC(6, 1)": "NUMERIC(25, 1)"}
KINDS = ["SMALLINT", "INTEGER", "BIGINT", "REAL", "NUMERIC(6, 1)", "TEXT", "TEXT", "BOOLEAN"]


@dataclass
class Table:
    name: str
    key: str | None
    # The others, by name, with their types.
    columns: dict = field(default_factory=lambda: {"n": "INTEGER", "s": "TEXT"})


class Script:
    def __init__(self, seed):
        self.rng = random.Random(seed)
        self.tables = [Table(name, key) for name, (key, _) in LAYOUTS.items()]
        self.records, self.names, self.far = [], 0, 0

    def chance(self, share):
        return self.rng.random() < share

    def must(self, sql, only=""):
        self.records.append(f"{only}statement ok\n{sql}\n")

    def change(self, sql, returning=None):
        if returning and self.chance(0.3):
            self.records.append(f"query T rowsort\n{sql} RETURNING {returning}\n----\n")
        else:
            self.records.append(f"statement count 0\n{sql}\n")

    def check(self, table):
        condition = self.condition(table, "t") if self.chance(0.4) else "true"
        self.records.append(f"query T rowsort\nSELECT * FROM {table.name} t WHERE {condition}\n----\n")

    def constant(self, kind):
        if self.chance(0.15):
            return "NULL"
        number = self.rng.randrange(6)
        if kind == "TEXT":
            return f"'{'ab'[number % 2] * number * 4}'"
        if kind == "BOOLEAN":
            return str(number > 2).lower()
        return str(number) if "INT" in kind else f"{number}.5"

    def day(self):
        return f"DATE '2026-{self.rng.randrange(1, 4):02}-01'"

    def value(self, name, kind, row):
        """For the column, from the same column of `row`."""
        if self.chance(0.4):
            return self.rng.choice([self.constant(kind), self.constant(kind), "DEFAULT"])
        own = f"{row}.{name}"
        if kind == "TEXT":
            return f"left({row}.k || coalesce({own}, '-'), 20)"
        if kind == "BOOLEAN":
            return f"NOT {own}"
        return self.rng.choice([f"{own} + 1", f"coalesce({own}, 0) - {row}.k % 3", f"{row}.k % 5"])

    def assignments(self, table, row):
        names = self.rng.sample(sorted(table.columns), self.rng.randint(1, min(2, len(table.columns))))
        return ", ".join(f"{name} = {self.value(name, table.columns[name], row)}" for name in names)

    def condition(self, table, row):
        name, kind = self.rng.choice(sorted(table.columns.items()))
        key, other = self.rng.randrange(KEYS), self.rng.choice(self.tables).name
        return self.rng.choice(
            [
                f"{row}.k = {key}",
                f"{row}.k BETWEEN {key} AND {key + 8}",
                f"{row}.k % 4 = {key % 4}",
                f"{row}.day = {self.day()} AND {row}.k < {key}",
                f"{row}.{name} IS NULL",
                f"{row}.{name} {self.rng.choice(['=', '<', '>='])} {self.constant(kind)}",
                f"{row}.k IN (SELECT k + 1 FROM {other} WHERE k < {key})",
                f"NOT EXISTS (SELECT FROM {other} o WHERE o.k = {row}.k) AND {row}.k > {key}",
            ]
        )

    def rows(self, table, most=8):
        """A column list, and rows for it."""
        names = [name for name in table.columns if self.chance(0.8)]
        keys = self.rng.sample(range(KEYS), self.rng.randint(1, most))
        if self.chance(0.7 if table.key is None else 0.05):
            keys += keys[:2]
        day = self.day()
        rows = [[str(key), day, *(self.constant(table.columns[name]) for name in names)] for key in keys]
        if table.key is None and self.chance(0.5):
            rows += rows[:3]
        return ["k", "day", *names], "VALUES " + ", ".join(f"({', '.join(row)})" for row in rows)

    def insert(self, table):
        names, rows = self.rows(table, most=3 if table.key else 8)
        if self.chance(0.15):
            other = self.rng.choice(self.tables)
            names, rows = ["k", "day"], f"SELECT k, day FROM {other.name} o WHERE {self.condition(other, 'o')}"
            rows += " ORDER BY k, day LIMIT 6"
        self.change(f"INSERT INTO {table.name} ({', '.join(names)}) {rows}", "*")

    def upsert(self, table):
        if table.key is None:
            return self.insert(table)
        names, rows = self.rows(table, most=14)
        overwritten = [*table.columns, *([] if "day" in table.key else ["day"])]
        action = self.rng.choice(
            [
                "NOTHING",
                "UPDATE SET " + ", ".join(f"{name} = excluded.{name}" for name in overwritten),
                "UPDATE SET " + self.assignments(table, self.rng.choice(["t", "excluded"])),
                f"UPDATE SET {self.assignments(table, 't')} WHERE excluded.k % 3 > 0 AND t.day <= excluded.day",
            ]
        )
        if "WHERE" in action:
            # PostgreSQL finds a repeated key before it looks at the condition.
            rows = f"SELECT DISTINCT k, day FROM ({rows}) v ({', '.join(names)})"
            names = names[:2]
        self.change(
            f"INSERT INTO {table.name} AS t ({', '.join(names)}) {rows} ON CONFLICT ({table.key}) DO {action}", "*"
        )

    def update(self, table):
        self.change(f"UPDATE {table.name} t SET {self.assignments(table, 't')} WHERE {self.condition(table, 't')}", "*")

    def move(self, table):
        """To other buckets and partitions, and back."""
        self.far += 1000
        condition = f"{self.condition(table, 't')} AND t.k < {KEYS}"
        self.change(f"UPDATE {table.name} t SET k = k + {self.far}, day = day + 400 WHERE {condition}", "k, day")
        if self.chance(0.3):
            self.change(f"UPDATE {table.name} SET k = {self.rng.randrange(KEYS)}, day = {self.day()} WHERE k > {KEYS}")
        self.change(f"UPDATE {table.name} SET k = k - {self.far}, day = day - 400 WHERE k >= {self.far}")

    def joined(self, table):
        other = self.rng.choice(self.tables)
        on = self.rng.choice(["o.k = t.k", "o.k = t.k + 1", "o.k / 2 = t.k AND o.day = t.day", "o.k > t.k + 25"])
        on += f" AND {self.condition(other, 'o')}"
        if self.chance(0.6):
            self.change(
                f"UPDATE {table.name} t SET {self.assignments(table, 't')} FROM {other.name} o WHERE {on}", "t.*"
            )
        else:
            self.change(f"DELETE FROM {table.name} t USING {other.name} o WHERE {on}", "t.*")

    def delete(self, table):
        self.change(f"DELETE FROM {table.name} t WHERE {self.condition(table, 't')}", "*")

    def merge(self, table):
        other = self.rng.choice(self.tables)
        source = self.rng.choice(
            [
                f"(SELECT k, min(day) AS day FROM {other.name} WHERE k < {KEYS} GROUP BY k)",
                f"(SELECT k, {self.day()} AS day FROM generate_series(0, {KEYS - 1}, {self.rng.randint(2, 9)}) g (k))",
            ]
        )
        matched = [
            f"WHEN MATCHED AND {self.condition(table, 't')} THEN {self.rng.choice(['DELETE', 'DO NOTHING'])}",
            f"WHEN MATCHED THEN UPDATE SET {self.assignments(table, 't')}",
        ]
        unmatched = ["WHEN NOT MATCHED AND o.k % 2 = 0 THEN INSERT (k, day) VALUES (o.k, o.day)"]
        clauses = [clause for clause in matched + unmatched if self.chance(0.7)] or unmatched
        self.change(f"MERGE INTO {table.name} t USING {source} o ON t.k = o.k {' '.join(clauses)}")

    def alter(self, table):
        self.names += 1
        (name, kind), fresh, added = (
            self.rng.choice(sorted(table.columns.items())),
            f"c{self.names}",
            self.rng.choice(KINDS),
        )
        before, choice = table.name, self.rng.random()
        if choice < 0.3 and len(table.columns) < 5:
            table.columns[fresh], action = added, f"ADD {fresh} {added} DEFAULT {self.constant(added)}"
        elif choice < 0.5 and len(table.columns) > 1:
            del table.columns[name]
            action = f"DROP {name}"
        elif choice < 0.75 and kind in WIDER:
            table.columns[name], action = WIDER[kind], f"ALTER {name} TYPE {WIDER[kind]}"
        elif choice < 0.85:
            action = f"ALTER {name} SET DEFAULT {self.constant(kind)}"
        elif choice < 0.95:
            table.columns[fresh], action = table.columns.pop(name), f"RENAME {name} TO {fresh}"
        else:
            table.name = f"t{self.names}"
            action = f"RENAME TO {table.name}"
        self.must(f"ALTER TABLE {before} {action}")

    def truncate(self, table):
        self.must(f"TRUNCATE {table.name}")

    def step(self, table):
        weights = {self.insert: 14, self.upsert: 22, self.update: 14, self.move: 4, self.joined: 12, self.delete: 6}
        weights |= {self.merge: 12, self.alter: 8, self.truncate: 0.5, self.check: 12}
        self.rng.choices(list(weights), list(weights.values()))[0](table)

    def transaction(self):
        """A statement may fail, so each has a savepoint before it, and one after it that fails if it did."""
        self.must(self.rng.choice(["BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ"]))
        before, indexes = copy.deepcopy(self.tables), self.rng.sample(range(len(self.tables)), 2)
        for _ in range(self.rng.randint(2, 8)):
            self.must("SAVEPOINT step")
            earlier = copy.deepcopy(self.tables)
            self.step(self.tables[self.rng.choice(indexes)])
            if self.chance(0.15):
                self.tables = earlier
            else:
                self.records.append("statement error\nSAVEPOINT step\n")
            self.must("ROLLBACK TO step")
        self.check(self.tables[indexes[0]])
        if self.chance(0.2):
            self.tables = before
            self.must("ROLLBACK")
        else:
            self.must("COMMIT")

    def write(self, statements):
        for name, (key, options) in LAYOUTS.items():
            constraint = f", PRIMARY KEY ({key})" if key else ""
            self.must(f"CREATE TABLE {name} (k INTEGER, day DATE, n INTEGER, s TEXT{constraint}) {options}")
        while len(self.records) < statements:
            if self.chance(0.03):
                self.must(overrides.statements(overrides.draw(self.rng)), only="onlyif berth\n")
            if self.chance(0.06):
                self.transaction()
            else:
                self.step(self.rng.choice(self.tables))
        for table in self.tables:
            self.records.append(f"query T rowsort\nSELECT * FROM {table.name}\n----\n")
        return "\n".join(["hash-threshold 12\n", *self.records])


if __name__ == "__main__":
    print(f"# Written by tests/sql/random_changes.py {sys.argv[1]} {sys.argv[2]}.")
    print(Script(int(sys.argv[1])).write(int(sys.argv[2])), end="")
