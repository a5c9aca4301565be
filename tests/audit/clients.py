"""Writers and readers that retry nothing, and write down all that they send and get."""

import contextlib
import functools
import itertools
import json
import random
import threading
import time
from collections import Counter
from urllib.parse import urlsplit

import psycopg

import zones
from apiaries import LEASES, TABLES, rows_of
from questions import LATE, LISTING, LONG_LISTING, STATEMENTS, late
from refreshing import Refresher
from remaking import Remaker

TIMEOUT_S = 20
LONGEST_WAIT_S = 60  # admission's 20 s, the timeout, and a coordinator that is paused for a while
SLOW_TIMEOUT_S = 280
FORCED = [
    [],
    [],
    ["berth.inline_bytes = 0"],
    ["berth.inline_bytes = 0", "berth.routing = 'relayed'", "berth.skew_splitting = 'always'"],
    ["berth.hedging = 'always'", "berth.skew_splitting = 'always'"],
]
CHOICES = {
    "join": ["colocated", "bucket_shuffle", "broadcast", "shuffle"],
    "join_filters": ["on", "off"],
    "always_split": ["on"],
    "skew_splitting": ["off", "always"],
    "replica_choice": ["random", "least_loaded"],
    "read_replicas": ["off"],
    "width": ["widest", "narrowest"],
    "routing": ["direct", "relayed"],
}


def settings(draw):
    """None may change an answer."""
    forced = draw.choice(FORCED)
    if draw.random() < 0.5:
        chosen = [f"berth.{name} = '{draw.choice(values)}'" for name, values in CHOICES.items() if draw.random() < 0.5]
        return chosen + forced
    return forced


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
    def __init__(self, urls, record, seed, extras=()):
        self.urls, self.record, self.seed = urls, record, seed
        self.extras = extras
        self.batches = itertools.count()
        self.stop = threading.Event()
        self.threads = []
        self.turns = []
        self.remaker = Remaker(record, add)
        self.refresher = Refresher(record, add)

    def create(self):
        with connect(self.urls[0]) as db:
            for table, (columns, options) in TABLES.items():
                db.execute(f"CREATE TABLE {table} ({columns}) WITH ({options})")
            add(db, "leases", LEASES, by_copy=False)

    def fill(self, batches):
        """With nothing that an older build may lack."""
        with connect(self.urls[0]) as db:
            for batch in range(batches):
                self.write(db, random.Random(batch), rolls_back=False)

    def start(self, writers, readers, slow_readers=True):
        with connect(self.urls[0]) as db:
            zones.create(db, add)
            for extra in self.extras:
                extra.create(db)
            self.refresher.create(db, random.Random(self.seed))
        writing = [self.write_in_turn] * writers + [self.refresh_in_turn] * 2
        self.turns = [threading.Lock() for _ in writing]
        steps = [functools.partial(step, turn) for step, turn in zip(writing, self.turns)] + [self.read] * readers
        steps += [self.refresher.glance, self.refresher.glance, functools.partial(zones.ask, self.record)]
        slow = [self.read_late, self.read_slowly, self.read_remade_late] if slow_readers else []
        steps += [*slow[:2], self.remaker.change, self.remaker.read, *slow[2:]]  # a step's place fixes its seed
        steps += [step for extra in self.extras for step in extra.steps()]
        for n, step in enumerate(steps):
            draw = random.Random(f"{self.seed}/{n}")
            self.threads.append(threading.Thread(target=self.sessions, args=(step, draw), daemon=True))
            self.threads[-1].start()

    @contextlib.contextmanager
    def writers_held(self):
        with contextlib.ExitStack() as held:
            for turn in [*self.turns, self.remaker.turn]:
                held.enter_context(turn)
            yield

    def halt(self):
        self.stop.set()
        deadline = time.time() + SLOW_TIMEOUT_S
        for thread in self.threads:
            thread.join(max(0, deadline - time.time()))

    def finish(self):
        """Stops the load, and asks every question of every coordinator once more."""
        self.halt()
        for url in self.urls:
            with connect(url) as db:
                for name in STATEMENTS:
                    self.ask(db, name, final=True)
                self.remaker.ask(db)
                self.refresher.glance(db)
                for extra in self.extras:
                    extra.finish(db)

    def sessions(self, step, draw):
        while not self.stop.is_set():
            try:
                with self.log_in(draw.choice(self.urls), settings(draw)) as db:
                    for _ in range(25):
                        if self.stop.is_set() or not step(db, draw):
                            break
            except psycopg.OperationalError:
                time.sleep(0.2)
            except Exception as error:
                return self.record.begin("mishap", what=f"a client ended in {error!r}")

    def log_in(self, url, forced):
        event = self.record.begin("login", host=urlsplit(url).hostname, settings=forced)
        try:
            db = connect(url)
            db.execute("; ".join(f"SET {s}" for s in [f"statement_timeout = '{TIMEOUT_S}s'", *forced]))
        except psycopg.Error as error:
            self.record.failed(event, error)
            raise
        self.record.end(event)
        db.login = event
        return db

    def read(self, db, draw):
        time.sleep(draw.uniform(0, 0.05))
        name = draw.choice(list(STATEMENTS))
        if draw.random() < 0.95:
            return self.ask(db, name)
        memory = draw.choice(["256kB", "1MB", "4MB"])
        db.execute(f"SET berth.query_memory = '{memory}'")
        return self.ask(db, name, memory=memory) and db.execute("RESET berth.query_memory")

    def read_late(self, db, draw):
        name = draw.choice(LATE)
        db.execute(f"SET statement_timeout = '{SLOW_TIMEOUT_S}s'")
        self.ask(db, f"{name}/late", late(name, draw.uniform(25, 50)), timeout_s=SLOW_TIMEOUT_S)

    def read_remade_late(self, db, draw):
        db.execute(f"SET statement_timeout = '{SLOW_TIMEOUT_S}s'")
        self.remaker.ask(db, after_s=draw.uniform(5, 25), timeout_s=SLOW_TIMEOUT_S)
        self.stop.wait(5)

    def read_slowly(self, db, draw):
        db.execute(f"SET statement_timeout = '{SLOW_TIMEOUT_S}s'")
        event = self.record.begin("query", name="unforecast/cursor", host=db.info.host, timeout_s=SLOW_TIMEOUT_S)
        try:
            db.execute(f"BEGIN; DECLARE slow CURSOR FOR {LONG_LISTING}")
            self.record.note(id=event, in_transaction=True)
            rows = []
            for _ in range(draw.randint(6, 15)):
                rows += db.execute("FETCH 200 FROM slow").fetchall()
                self.record.note(id=event, fetched=len(rows))
                self.stop.wait(5)
            while more := db.execute("FETCH 5000 FROM slow").fetchall():
                rows += [row[:4] for row in more]
            db.execute("COMMIT")
            self.record.end(event, rows=added_up(rows))
        except psycopg.Error as error:
            self.record.failed(event, error)

    def ask(self, db, name, sql=None, **fields):
        event = self.record.begin("query", name=name, host=db.info.host, login=getattr(db, "login", None), **fields)
        try:
            rows = db.execute(sql or STATEMENTS[name]).fetchall()
            self.record.end(event, rows=added_up(rows) if name == LISTING else rows)
        except psycopg.Error as error:
            self.record.failed(event, error)
        return not db.closed

    def write_in_turn(self, turn, db, draw):
        time.sleep(draw.uniform(0, 0.1))
        with turn:
            return self.write(db, draw, rolls_back=draw.random() < 0.05)

    def refresh_in_turn(self, turn, db, draw):
        time.sleep(draw.uniform(0, 0.4))
        with turn:
            self.refresher.refresh(db, draw)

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
            self.record.end(event, outcome=roll_back(db) if rolls_back else db.execute("COMMIT").statusmessage)
        except psycopg.Error as error:
            self.record.failed(event, error)
            return False
        # Reading at once gives a stale version its best chance.
        return rolls_back or draw.random() < 0.7 or self.ask(db, "every table/sql")


def roll_back(db):
    """Past psycopg, which would add a DEALLOCATE ALL outside the transaction, and pass off its error as this one's."""
    result = db.pgconn.exec_(b"ROLLBACK")
    if result.status != psycopg.pq.ExecStatus.COMMAND_OK:
        error = psycopg.errors.error_from_result(result)
        raise error if error.sqlstate else psycopg.OperationalError(str(error))
    return result.command_status.decode()


def added_up(rows):
    counts, totals = Counter(), Counter()
    for part, label, n, total, *_ in rows:
        counts[part, label] += n
        totals[part, label] += total
    return [(*key, n, totals[key]) for key, n in counts.items()]


def literal(value):
    if isinstance(value, str):
        return "'" + value.replace("'", "''") + "'"
    return "NULL" if value is None else str(value)


def add(db, table, rows, by_copy):
    if by_copy:
        with db.cursor().copy(f"COPY {table} FROM STDIN") as copy:
            for row in rows:
                copy.write_row(row)
    elif rows:
        values = ", ".join(f"({', '.join(map(literal, row))})" for row in rows)
        db.execute(f"INSERT INTO {table} VALUES {values}")
