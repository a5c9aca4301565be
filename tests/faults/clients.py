"""The load. Clients judge nothing and retry nothing: they write down what they send, and what comes back."""

import contextlib
import itertools
import multiprocessing
import random
import threading
import time

import psycopg

import books
from history import Recorder, now

STATEMENT_TIMEOUT_S = 60
COMMIT_PAUSE_MAX_S = 0.5
SHARE_OF_BOOKS = 0.25

# What a session sets. "forced" takes, on small data, the paths that large data takes.
STYLES = {
    "plain": [],
    "forced": [
        "berth.skew_splitting = always",
        "berth.always_split = on",
        "berth.inline_bytes = 0",
        "berth.routing = relayed",
        "berth.hedging = always",
    ],
    "held": ["berth.inline_bytes = 0", "berth.routing = direct", "berth.hedging = off"],
    "impatient": ["berth.inline_bytes = 0", "statement_timeout = '15ms'"],
}
READERS = ["plain", "forced", "plain", "held", "plain", "plain", "forced", "impatient"]


class Session:
    """A connection to one coordinator, made again when it is lost."""

    def __init__(self, recorder, name, coordinator, style="plain"):
        self.recorder, self.coordinator, self.style = recorder, coordinator, style
        self._ids = (f"{name}/{number}" for number in itertools.count())
        self._connection = None

    def connect(self):
        if self._connection is None or self._connection.closed:
            try:
                self._connected_at = now()
                self._connection = self.coordinator.connect()
                for setting in [f"statement_timeout = '{STATEMENT_TIMEOUT_S}s'", *STYLES[self.style]]:
                    self._connection.execute(f"SET {setting}")
            except psycopg.OperationalError:
                self.close()
                time.sleep(0.1)
        return self._connection is not None

    def close(self):
        if self._connection is not None:
            self._connection.close()
        self._connection = None

    @contextlib.contextmanager
    def _recorded(self, **request):
        id, outcome = next(self._ids), {}
        about = {"coordinator": self.coordinator.name, "style": self.style, "connected": self._connected_at}
        self.recorder.write("sent", id=id, **about, **request)
        try:
            yield outcome
        except psycopg.Error as error:
            outcome |= {"error": error.sqlstate or "lost", "message": str(error)[:400]}
        self.recorder.write("ended", id=id, **outcome)

    def query(self, sql, **request):
        with self._recorded(**request) as outcome:
            outcome["rows"] = self._connection.execute(sql).fetchall()

    def read_books(self, name, **request):
        self.query(books.query(name), kind="books", name=name, **request)

    def commit(self, stream, seq, rng):
        """One transaction over all the tables. Returns whether its outcome is known."""
        tables = list(books.batch(stream, seq).items())
        rng.shuffle(tables)
        with self._recorded(kind="commit", stream=stream, seq=seq) as outcome:
            self._connection.execute("BEGIN")
            for table, rows in tables:
                rng.choice([self._insert, self._copy])(table, rows)
            outcome["last"] = "ROLLBACK" if rng.random() < 0.05 else "COMMIT"
            self._connection.execute(outcome["last"])
        if "error" in outcome:
            self.close()
        return outcome.get("error") not in ("lost", "40003")

    def _insert(self, table, rows):
        values = ", ".join(str(row).replace("None", "NULL") for row in rows)
        self._connection.execute(f"INSERT INTO {table} VALUES {values}")

    def _copy(self, table, rows):
        with self._connection.cursor().copy(f"COPY {table} FROM STDIN") as copy:
            for row in rows:
                copy.write_row(row)


def read(recorder, number, coordinators, dashboards, seed, stop):
    rng = random.Random(f"{seed}/reader/{number}")
    style = READERS[number % len(READERS)]
    session = Session(recorder, f"r{number}", coordinators[number % len(coordinators)], style)
    names, weights = list(dashboards), [each["weight"] for each in dashboards.values()]
    while not stop.is_set():
        if not session.connect():
            continue
        if rng.random() < SHARE_OF_BOOKS:
            session.read_books(rng.choice(list(books.BODIES)))
        else:
            [name] = rng.choices(names, weights)
            variants = dashboards[name]["variants"]
            [variant] = rng.choices(range(len(variants)), [1 / rank for rank in range(1, len(variants) + 1)])
            session.query(variants[variant]["sql"], kind="freight", name=name, variant=variant)
        if style == "impatient":
            time.sleep(0.1)


def write(recorder, number, coordinators, _dashboards, seed, stop):
    """Commits through one coordinator, and at once reads through the next."""
    rng = random.Random(f"{seed}/writer/{number}")
    writer = Session(recorder, f"w{number}", coordinators[number % len(coordinators)])
    reader = Session(recorder, f"w{number}r", coordinators[(number + 1) % len(coordinators)])
    stream = number * 100_000
    for seq in itertools.takewhile(lambda _: not stop.is_set(), itertools.count(1)):
        if writer.connect() and not writer.commit(stream, seq, rng):
            stream += 1
        if reader.connect():
            reader.read_books(rng.choice(list(books.BODIES)))
        time.sleep(rng.uniform(0, COMMIT_PAUSE_MAX_S))


def _process(folder, name, clients, arguments, parent):
    recorder, stop = Recorder(folder, name), threading.Event()

    def client(work, number):
        try:
            work(recorder, number, *arguments, stop)
        except Exception as error:
            recorder.write("trouble", promise="harness", what=f"a client broke: {error!r}")

    threads = [threading.Thread(target=client, args=each, daemon=True) for each in clients]
    for thread in threads:
        thread.start()
    parent.poll(None)
    stop.set()
    deadline = now() + 2 * STATEMENT_TIMEOUT_S
    for thread in threads:
        thread.join(max(0, deadline - now()))


@contextlib.contextmanager
def running(folder, coordinators, dashboards, counts, seed):
    """Keeps the load up for as long as the block lasts, or this process does. `counts` are the clients of each kind."""
    clients = [(work, number) for work, count in counts.items() for number in range(count)]
    count, context, started = -(-len(clients) // 12), multiprocessing.get_context("spawn"), []
    try:
        for index in range(count):
            theirs, ours = context.Pipe(duplex=False)
            arguments = (folder, f"clients{index}", clients[index::count], (coordinators, dashboards, seed), theirs)
            started.append((context.Process(target=_process, args=arguments), ours))
            started[-1][0].start()
        yield
    finally:
        for _, pipe in started:
            pipe.close()
        for process, _ in started:
            process.join()
