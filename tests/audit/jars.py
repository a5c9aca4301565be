"""A keyed, partitioned and indexed table with a materialized view, and what each change must make of it.

Each keeper has rows of their own in `jars`, and one row in `tallies` that names their last transaction. A transaction
first swaps its number into that row, and so learns which one it follows. A keeper's commits therefore form a chain,
and the right rows at any link come from replaying the chain on a `Shelf`.
"""

import hashlib
import random
from collections import Counter

KEEPERS = range(3)
JARS = 20_000
MONTHS = ["2026-01-15", "2026-02-15", "2026-03-15"]
NEXT_MONTH = dict(zip(MONTHS, MONTHS[1:] + MONTHS[:1]))
TAGS = ["tag 7", "tag 150", "tag 299"]
SCHEMA = [
    "CREATE TABLE jars (keeper INTEGER, jar INTEGER, filled DATE, tag TEXT, grade INTEGER, grams BIGINT, note TEXT,"
    " PRIMARY KEY (jar, keeper, filled)) WITH (bucket_by = 'jar', buckets = 4, partition_by = 'filled')",
    "CREATE TABLE tallies (keeper INTEGER PRIMARY KEY, last BIGINT, previous BIGINT) WITH (buckets = 3)",
    "CREATE INDEX ON jars (tag)",
    "CREATE MATERIALIZED VIEW graded AS"
    " SELECT keeper, filled, grade, count(*) AS n, sum(grams) AS grams FROM jars GROUP BY 1, 2, 3",
]

# A label and a filter in SQL, and the same in Python. The view can answer the first two.
QUESTIONS = {
    "grades": ("grade", "true", lambda jar, filled, tag, grade: grade),
    "lately": (
        "grade % 2",
        "filled >= '2026-02-01'",
        lambda jar, filled, tag, grade: grade % 2 if filled != MONTHS[0] else None,
    ),
    "cached": ("jar % 7", "grade <> 1", lambda jar, filled, tag, grade: jar % 7 if grade != 1 else None),
    "indexed": ("jar", f"tag IN {tuple(TAGS)}", lambda jar, filled, tag, grade: jar if tag in TAGS else None),
    "keyed": ("jar", "jar BETWEEN 100 AND 130", lambda jar, filled, tag, grade: jar if 100 <= jar <= 130 else None),
}
GROUPED = (
    "SELECT keeper, CAST({} AS BIGINT), CAST({} AS BIGINT), CAST(sum(grams) AS BIGINT) FROM {} WHERE {} GROUP BY 1, 2"
)
SQL = {name: GROUPED.format(label, "count(*)", "jars", where) for name, (label, where, _) in QUESTIONS.items()}
SQL["grades/view"] = GROUPED.format("grade", "sum(n)", "graded", "true")
TALLY = -1
WITH_TALLIES = f" UNION ALL SELECT keeper, {TALLY}, 1, last FROM tallies"
KINDS = ["upsert", "upsert", "feed", "update", "retag", "move", "delete", "add", "merge"]


def contents(draw):
    return f"tag {draw.randrange(300)}", draw.randrange(5), draw.randrange(1, 10**6)


def first_rows(keeper):
    draw = random.Random(keeper)
    return {(jar, MONTHS[jar % 3]): contents(draw) for jar in range(JARS)}


def stored(keeper, key, value):
    """The note makes a partition large enough for files of its own."""
    return keeper, *key, *value, hashlib.shake_128(repr(key).encode()).hexdigest(100)


def changes(number):
    """Each is a kind, a range of jars, and rows within that range. Some are at the few jars that are looked up."""
    draw = random.Random(f"jars {number}")
    for kind in draw.choices(KINDS, k=draw.randint(1, 3)):
        low = draw.randrange(200 if draw.random() < 0.2 else JARS)
        jars = range(low, low + draw.choice([3, 30, 30, 400]))
        yield kind, jars, {(jar, draw.choice(MONTHS)): contents(draw) for jar in jars if draw.random() < 0.7}


class Shelf:
    """One keeper's rows, and their answer to each question."""

    def __init__(self, keeper):
        self.rows = {}
        self.counts, self.totals = ({name: Counter() for name in QUESTIONS} for _ in range(2))
        for key, value in first_rows(keeper).items():
            self.put(key, value)

    def put(self, key, value):
        for sign, row in [(-1, self.rows.pop(key, None)), (1, value)]:
            for name, (*_, label_of) in QUESTIONS.items() if row else []:
                if (label := label_of(*key, *row[:2])) is not None:
                    self.counts[name][label] += sign
                    self.totals[name][label] += sign * row[2]
        if value:
            self.rows[key] = value

    def answers(self):
        return {
            name: hash(tuple(sorted((label, n, self.totals[name][label]) for label, n in counts.items() if n)))
            for name, counts in self.counts.items()
        }

    def apply(self, kind, jars, given):
        """Gives the number of rows that the statement must report."""
        found = {(jar, month): self.rows[jar, month] for jar in jars for month in MONTHS if (jar, month) in self.rows}
        match kind:
            case "upsert":
                writes = given
            case "feed":
                writes = {key: value if value[1] else None for key, value in given.items()}
            case "update":
                writes = {key: (tag, grade, grams + 7) for key, (tag, grade, grams) in found.items() if grade != 2}
            case "retag":
                writes = {
                    key: (TAGS[0], 4 - grade, grams) for key, (_, grade, grams) in found.items() if grams % 9 == 0
                }
            case "move":
                for key in found:
                    self.put(key, None)
                writes = {(jar, NEXT_MONTH[month]): value for (jar, month), value in found.items()}
            case "delete":
                writes = {key: None for key, (*_, grams) in found.items() if grams % 3}
            case "add":
                writes = given | {key: (*found[key][:2], found[key][2] + given[key][2]) for key in given.keys() & found}
            case "merge":
                writes = given | dict.fromkeys(given.keys() & found)
        for key, value in writes.items():
            self.put(key, value)
        return len(writes)
