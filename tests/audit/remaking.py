"""One table that is dropped and made again, each time in another shape, while others read it."""

import contextlib
import itertools
import threading
import time

import psycopg

from questions import WAITED, pause, submit

ABSENT, EMPTY = "absent", []
ROWS = 120
SHAPES = [
    ("crop BIGINT, part BIGINT, tag TEXT", "buckets = 40"),
    ("tag TEXT, part INTEGER, crop INTEGER", "buckets = 7, sort_by = 'part'"),
    ("part BIGINT, tag TEXT, crop BIGINT", "replicated = true"),
    ("tag TEXT, crop BIGINT, part SMALLINT", "buckets = 192, colocate_with = 'meadow'"),
]
PARTS = "SELECT crop, part, count(*) AS n, sum(length(tag)) AS letters FROM combs WHERE {} GROUP BY 1, 2"
MERGED = "SELECT crop, part, CAST(sum(n) AS BIGINT), CAST(sum(letters) AS BIGINT) FROM fragment.parts GROUP BY 1, 2"


def tags(part):
    """Those of a part are the same in every crop, so a bucket's past is easily taken for its present."""
    return [f"comb {part * n}" for n in range(ROWS)]


def holding(crop, parts):
    return [[crop, part, ROWS, sum(map(len, tags(part)))] for part in range(parts)]


class Remaker:
    """Changes are made one after another, and each notes what the table holds once it has taken effect."""

    def __init__(self, record, add):
        self.record, self.add = record, add
        self.crops = itertools.count()
        self.turn = threading.Lock()

    @contextlib.contextmanager
    def changing(self, db, after):
        with self.turn:
            event = self.record.begin("change", after=after, host=db.info.host)
            try:
                yield
            except psycopg.Error as error:
                self.record.failed(event, error)
                raise psycopg.OperationalError from error
            self.record.end(event)

    def change(self, db, draw):
        # Or psycopg follows a DROP with DEALLOCATE ALL, and passes off that statement's error as the DROP's.
        db.prepare_threshold = None
        crop, (columns, options) = next(self.crops), draw.choice(SHAPES)
        with self.changing(db, ABSENT):
            db.execute("DROP TABLE IF EXISTS combs")
        with self.changing(db, EMPTY):
            db.execute(f"CREATE TABLE combs ({columns}) WITH ({options})")
        for part in range(draw.randint(1, 5)):
            rows = [(crop, part, tag) for tag in tags(part)]
            with self.changing(db, holding(crop, part + 1)):
                self.add(db, "combs (crop, part, tag)", rows, by_copy=draw.random() < 0.5)
            time.sleep(draw.uniform(0, 1))
        return True

    def read(self, db, draw):
        time.sleep(draw.uniform(0, 0.1))
        return self.ask(db)

    def ask(self, db, after_s=0, **fields):
        sql = PARTS.format("tag LIKE 'comb%'")
        if after_s:
            parts = {"id": "parts", "sql": PARTS.format(WAITED), "output": "gather"}
            sql = submit(*pause(after_s), parts, {"id": "answer", "sql": MERGED, "output": "result"})
        event = self.record.begin("look", host=db.info.host, **fields)
        try:
            self.record.end(event, saw=sorted(db.execute(sql).fetchall()))
        except psycopg.errors.UndefinedTable:
            self.record.end(event, saw=ABSENT)
        except psycopg.Error as error:
            self.record.failed(event, error)
        return not db.closed
