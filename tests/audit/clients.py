"""Writers and readers that retry nothing, and write down all that they send and get."""

import contextlib
import functools
import itertools
import json
import random
import threading
import time

import psycopg
from apiaries import STATEMENTS, TABLES, rows_of

TIMEOUT_S = 20
LONGEST_WAIT_S = 60  # admission's 20 s, the timeout, and a coordinator that is paused for a while
FORCED = [
    [],
    [],
    ["berth.inline_bytes = 0"],
    ["berth.inline_bytes = 0", "berth.routing = 'relayed'", "berth.cutting = 'always'"],
    ["berth.racing = 'always'", "berth.cutting = 'always'"],
]


def connect(url):
    """Keep-alives tell a machine that lost power from a coordinator that hangs."""
    return psycopg.connect(
        url, autocommit=True, connect_timeout=3, keepalives_idle=5, keepalives_interval=2, keepalives_count=5
    )


class Record:
    """A file of JSON lines. Whatever has begun is in it, whether or not it ever ends."""

    def __init__(self, path):
        self.file = open(path, "w", buffering=1)
        self.lock = threading.Lock()
        self.ids = itertools.count()

    def note(self, **fields):
        with self.lock:
            self.file.write(json.dumps(fields) + "\n")

    def begin(self, kind, **fields):
        event = next(self.ids)
        self.note(id=event, kind=kind, began=time.time(), **fields)
        return event

    def end(self, event, **fields):
        self.note(id=event, ended=time.time(), **fields)

    def failed(self, event, error):
        lost = error.sqlstate is None and isinstance(error, psycopg.OperationalError)
        self.end(event, error="lost" if lost else str(error.sqlstate), message=str(error)[:400])


class Clients:
    def __init__(self, urls, record, seed):
        self.urls, self.record, self.seed = urls, record, seed
        self.batches = itertools.count()
        self.stop = threading.Event()
        self.threads = []
        self.turns = []

    def start(self, writers, readers):
        with connect(self.urls[0]) as db:
            for table, (columns, options) in TABLES.items():
                db.execute(f"CREATE TABLE {table} ({columns}) WITH ({options})")
        self.turns = [threading.Lock() for _ in range(writers)]
        steps = [functools.partial(self.write_in_turn, turn) for turn in self.turns] + [self.read] * readers
        for n, step in enumerate(steps):
            draw = random.Random(f"{self.seed}/{n}")
            self.threads.append(threading.Thread(target=self.sessions, args=(step, draw), daemon=True))
            self.threads[-1].start()

    @contextlib.contextmanager
    def writers_held(self):
        with contextlib.ExitStack() as held:
            for turn in self.turns:
                held.enter_context(turn)
            yield

    def finish(self):
        """Stops the load, and asks every question of every coordinator once more."""
        self.stop.set()
        deadline = time.time() + LONGEST_WAIT_S
        for thread in self.threads:
            thread.join(max(0, deadline - time.time()))
        for url in self.urls:
            with connect(url) as db:
                for name in STATEMENTS:
                    self.ask(db, name, final=True)

    def sessions(self, step, draw):
        while not self.stop.is_set():
            try:
                with connect(draw.choice(self.urls)) as db:
                    db.execute(
                        "; ".join(f"SET {s}" for s in [f"statement_timeout = '{TIMEOUT_S}s'", *draw.choice(FORCED)])
                    )
                    for _ in range(25):
                        if self.stop.is_set() or not step(db, draw):
                            break
            except psycopg.OperationalError:
                time.sleep(0.2)

    def read(self, db, draw):
        time.sleep(draw.uniform(0, 0.05))
        name = draw.choice(list(STATEMENTS))
        if draw.random() < 0.95:
            return self.ask(db, name)
        memory = draw.choice(["256kB", "1MB", "4MB"])
        db.execute(f"SET berth.query_memory = '{memory}'")
        return self.ask(db, name, memory=memory) and db.execute("RESET berth.query_memory")

    def ask(self, db, name, **fields):
        event = self.record.begin("query", name=name, host=db.info.host, **fields)
        try:
            self.record.end(event, rows=db.execute(STATEMENTS[name]).fetchall())
        except psycopg.Error as error:
            self.record.failed(event, error)
        return not db.closed

    def write_in_turn(self, turn, db, draw):
        time.sleep(draw.uniform(0, 0.1))
        with turn:
            return self.write(db, draw, rolls_back=draw.random() < 0.05)

    def write(self, db, draw, rolls_back):
        batch = next(self.batches)
        event = self.record.begin("commit", batch=batch, host=db.info.host)
        try:
            db.execute("BEGIN")
            self.record.note(id=event, in_transaction=True)
            for table, rows in rows_of(batch).items():
                add(db, table, rows, by_copy=draw.random() < 0.5)
            if not rolls_back:
                self.record.note(id=event, commit_sent=time.time())
            self.record.end(event, outcome=db.execute("ROLLBACK" if rolls_back else "COMMIT").statusmessage)
        except psycopg.Error as error:
            self.record.failed(event, error)
            return False
        # Reading at once gives a stale version its best chance.
        return rolls_back or draw.random() < 0.7 or self.ask(db, "every table/sql")


def add(db, table, rows, by_copy):
    if by_copy:
        with db.cursor().copy(f"COPY {table} FROM STDIN") as copy:
            for row in rows:
                copy.write_row(row)
    elif rows:
        values = ", ".join(f"({', '.join('NULL' if value is None else repr(value) for value in row)})" for row in rows)
        db.execute(f"INSERT INTO {table} VALUES {values}")
