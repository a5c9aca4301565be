"""Two clients race to replace two tables, each in one transaction, while others read them.

A refresh drops and makes `frames` and `lids`, fills both with its number, and adds that number to `refreshes`.
One statement reads all three, so it shows both which refreshes are committed and whose tables stand.
"""

import contextlib
import itertools
import threading
import time

import psycopg

from apiaries import FLAGS_PER_WORD
from questions import question
from remaking import ROWS, SHAPES, tags

PARTS = {"frames": ("crop", "length(tag)"), "lids": ("crop", "letters"), "refreshes": ("word", "flag")}
GLANCE = " UNION ALL ".join(
    question(label, total, table, part="version" if table == "refreshes" else table)
    for table, (label, total) in PARTS.items()
)
ENDINGS = ["commit"] * 5 + ["timeout", "timeout", "cancel", "savepoint", "rollback", "error", "disconnect"]
CONFLICTS = {"42P07", "42P01", "40001"}


def standing(refresh):
    """The rows that a glance shows of the tables that `refresh` made."""
    return [[table, str(refresh), ROWS, sum(map(len, tags(refresh % 5)))] for table in ["frames", "lids"]]


@contextlib.contextmanager
def cancelled_after(db, seconds):
    def cancel():
        with contextlib.suppress(psycopg.Error):
            db.cancel_safe(timeout=3)

    timer = threading.Timer(seconds, cancel)
    timer.start()
    try:
        yield
    finally:
        timer.join()


class Refresher:
    def __init__(self, record, add):
        self.record, self.add = record, add
        self.numbers = itertools.count()

    def create(self, db, draw):
        db.execute("CREATE TABLE refreshes (word BIGINT, flag BIGINT) WITH (buckets = 5)")
        self.refresh(db, draw, "commit")

    def replace(self, db, draw, number):
        columns, options = draw.choice(SHAPES)
        db.execute("DROP TABLE IF EXISTS frames, lids")
        db.execute(f"CREATE TABLE frames ({columns}) WITH ({options})")
        self.add(db, "frames (crop, tag)", [(number, tag) for tag in tags(number % 5)], by_copy=draw.random() < 0.5)
        lids = f"length('comb ' || CAST(i * {number % 5} AS TEXT)) AS letters FROM generate_series(0, {ROWS - 1}) g(i)"
        db.execute(f"CREATE TABLE lids AS SELECT {number} AS crop, {lids}")
        db.execute(f"INSERT INTO refreshes VALUES ({number // FLAGS_PER_WORD}, {1 << number % FLAGS_PER_WORD})")

    def refresh(self, db, draw, ending=None):
        """The session ends with it, so that a late cancel or a short timeout meets no other statement."""
        number, ending = next(self.numbers), ending or draw.choice(ENDINGS)
        event = self.record.begin("refresh", batch=number, ending=ending, host=db.info.host)
        try:
            db.execute("BEGIN")
            self.record.note(id=event, in_transaction=True)
            self.replace(db, draw, number)
            self.record.end(event, outcome=self.end(db, draw, event, ending))
        except psycopg.Error as error:
            self.record.failed(event, error)
        db.close()

    def end(self, db, draw, event, ending):
        if ending == "disconnect":
            return ending
        if ending == "rollback":
            db.pgconn.exec_(b"ROLLBACK")
            return ending
        if ending == "error":
            with contextlib.suppress(psycopg.errors.DivisionByZero):
                db.execute("INSERT INTO refreshes SELECT 1 / (word - word), 0 FROM generate_series(1, 1) g(word)")
            db.pgconn.exec_(b"COMMIT")
            return ending
        if ending == "savepoint":
            db.execute("SAVEPOINT whole; DROP TABLE frames; INSERT INTO lids VALUES (-1, 1); ROLLBACK TO whole")
        if ending == "timeout":
            db.execute(f"SET statement_timeout = {draw.randint(1, 30)}")
        with cancelled_after(db, draw.uniform(0, 0.01)) if ending == "cancel" else contextlib.nullcontext():
            self.record.note(id=event, commit_sent=time.time())
            return db.execute("COMMIT").statusmessage

    def glance(self, db, draw=None):
        time.sleep(draw.uniform(0, 0.05) if draw else 0)
        event = self.record.begin("glance", host=db.info.host)
        try:
            self.record.end(event, rows=db.execute(GLANCE).fetchall())
        except psycopg.Error as error:
            self.record.failed(event, error)
        return not db.closed
