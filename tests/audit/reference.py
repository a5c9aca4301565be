"""The right answers: SQLite works out each batch's own, and these are added up."""

import bisect
import functools
import hashlib
import re
import sqlite3
from collections import defaultdict

from apiaries import LEASES, TABLES, rows_of
from questions import QUESTIONS, TOP, VERSION

# A lease may lack hives in one batch and have them in another, so the unmatched ones are added to the sum.
OF_ONE_BATCH = QUESTIONS | {"hot side": QUESTIONS["hot side"].replace("LEFT JOIN", "JOIN")}


def insert(db, table, rows):
    for row in rows:
        db.execute(f"INSERT INTO {table} VALUES ({','.join('?' * len(row))})", row)


@functools.cache
def database():
    db = sqlite3.connect(":memory:")
    db.create_function("md5", 1, lambda text: hashlib.md5(text.encode()).hexdigest())
    db.create_function("ascii", 1, ord)
    db.execute("PRAGMA case_sensitive_like = ON")
    for table, (columns, _) in TABLES.items():
        db.execute(f"CREATE TABLE {table} ({re.sub('DECIMAL[(0-9,]+[)]|DATE|TIMESTAMP|BOOLEAN', 'TEXT', columns)})")
    insert(db, "leases", LEASES)
    db.commit()
    return db


@functools.lru_cache(64)
def answers_of(batch):
    """Each question's rows, were `batch` the only one."""
    db = database()
    for table, rows in rows_of(batch).items():
        insert(db, table, rows)
    answers = {name: db.execute(f"{sql} UNION ALL {VERSION}").fetchall() for name, sql in OF_ONE_BATCH.items()}
    db.rollback()
    return answers


class Reference:
    """The answers for a set of batches, which is empty at first."""

    def __init__(self):
        self.sums = defaultdict(lambda: defaultdict(lambda: [0, 0]))
        self.rankings = defaultdict(list)

    def add(self, batch, sign):
        for name, rows in answers_of(batch).items():
            for part, label, n, total in rows:
                if name in TOP and part == "answer":
                    self.rank(self.rankings[name], (-total, label, n), sign)
                else:
                    self.sums[name][part, label][0] += sign * n
                    self.sums[name][part, label][1] += sign * total

    @staticmethod
    def rank(ranking, entry, sign):
        if sign > 0:
            bisect.insort(ranking, entry)
        else:
            del ranking[bisect.bisect_left(ranking, entry)]

    def rows(self, name):
        rows = [(*key, *value) for key, value in self.sums[name].items() if value[0]]
        if name in TOP:
            top = self.rankings[name][TOP[name].start : TOP[name].stop]
            return rows + [("answer", label, n, -total) for total, label, n in top]
        if name == "hot side":
            matched = {label for _, label, _, _ in rows}
            return rows + [("answer", lease, 1, 0) for _, lease, _, _ in LEASES if lease not in matched]
        if name == "one partition":
            return [(part, label, n, n * (n + 1) // 2 if part == "answer" else total) for part, label, n, total in rows]
        return rows
