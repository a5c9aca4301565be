"""Tables whose rows change during a run, the clients that change them, and what every read of them must show.

| Tables | Clients | Every read |
|---|---|---|
| accounts, and purses, which has no key | move money between two rows | has each row once, and the first total |
| counters | add one | has every confirmed increment, and no refused one |
| tickets | claim the same ids | has the one confirmed claim of each id |
| parcels, receipts | commit a feed's numbered batches, each under a label and until it is confirmed | has the rows of one batch |

Their record is kept apart from that of the other clients, since a conflict is no failure here.
"""

import functools
import itertools
import math
import random
import time
from collections import Counter, defaultdict

from clients import READERS, Session

# With so many accounts, a seal keeps their file and gives it a bitmap. Transfers meet in the few that are busy.
ACCOUNTS, BUSY_ACCOUNTS, OPENING_BALANCE, COUNTERS = 30_000, 16, 1000, 3
PARCELS, CHANGES = 60, 12
CLAIMS_A_SECOND = 4
PAUSE_MAX_S = 0.2
# Errors that say only that another client came first.
CONTENDED = {"transfer": {"40001"}, "increment": {"40001"}, "claim": {"23505"}, "feed": set()}


def create_statements():
    balances = f"SELECT id, {OPENING_BALANCE} FROM generate_series(0, {ACCOUNTS - 1}) ids(id)"
    return [
        "CREATE TABLE accounts (id BIGINT PRIMARY KEY, balance BIGINT) WITH (buckets = 7)",
        "CREATE TABLE purses (id BIGINT, balance BIGINT) WITH (buckets = 5)",
        "CREATE TABLE counters (id BIGINT PRIMARY KEY, n BIGINT) WITH (replicated = true)",
        "CREATE TABLE tickets (id BIGINT PRIMARY KEY, owner TEXT) WITH (buckets = 5)",
        "CREATE TABLE parcels (stream BIGINT, id BIGINT, seq BIGINT, PRIMARY KEY (stream, id))"
        " WITH (buckets = 11, version_by = 'seq')",
        "CREATE TABLE receipts (stream BIGINT, seq BIGINT) WITH (buckets = 3)",
        f"INSERT INTO accounts {balances}",
        f"INSERT INTO purses {balances}",
        f"INSERT INTO counters VALUES {', '.join(f'({id}, 0)' for id in range(COUNTERS))}",
    ]


def changes(stream, seq):
    """A batch of a feed, in order: each an id, and whether it is deleted."""
    rng = random.Random(f"parcels/{stream}/{seq}")
    return [(rng.randrange(PARCELS), rng.random() < 0.35) for _ in range(CHANGES)]


@functools.cache
def parcels(stream, seq):
    """By id, the batch that last wrote each parcel that is live after batch `seq`. Call it for each in turn."""
    live = dict(parcels(stream, seq - 1)) if seq else {}
    for id, is_delete in changes(stream, seq) if seq else []:
        live[id] = None if is_delete else seq
    return {id: written for id, written in live.items() if written}


READS = {
    "accounts": "SELECT count(*), count(DISTINCT id), CAST(sum(balance) AS BIGINT) FROM accounts",
    "purses": "SELECT count(*), count(DISTINCT id), CAST(sum(balance) AS BIGINT) FROM purses",
    "counters": "SELECT id, n FROM counters",
    "tickets": "SELECT id, owner FROM tickets",
    "parcels": "SELECT stream, id, seq FROM parcels UNION ALL SELECT stream, NULL, seq FROM receipts",
}


class Apart:
    """Writes to a recorder under names of its own."""

    def __init__(self, recorder):
        self._recorder = recorder

    def write(self, event, **fields):
        self._recorder.write(f"bank {event}", **fields)


class Teller(Session):
    def __init__(self, recorder, *arguments):
        super().__init__(Apart(recorder), *arguments)
        # By the batch that each follows. A repeat must send the same rows.
        self.late_batches = {}

    def read(self, name, **request):
        self.query(READS[name], kind="bank", name=name, **request)

    def _change(self, work, **request):
        """Says whether it was confirmed."""
        with self._recorded(kind="commit", **request) as outcome:
            work(self._connection)
        if "error" in outcome:
            self.close()
        return "error" not in outcome

    def transfer(self, rng):
        payer, payee = rng.randrange(BUSY_ACCOUNTS), rng.randrange(rng.choice([BUSY_ACCOUNTS, ACCOUNTS]))
        table, amount = rng.choice(["accounts", "purses"]), rng.randrange(1, 100)

        def work(connection):
            connection.execute("BEGIN")
            for id, change in [(payer, -amount), (payee, amount)]:
                connection.execute(f"UPDATE {table} SET balance = balance + {change} WHERE id = {id}")
            connection.execute("COMMIT")

        self._change(work, name="transfer")

    def increment(self, rng):
        id = rng.randrange(COUNTERS)
        update = f"UPDATE counters SET n = n + 1 WHERE id = {id}"
        upsert = f"INSERT INTO counters VALUES ({id}, 0) ON CONFLICT (id) DO UPDATE SET n = counters.n + 1"
        sql = rng.choice([update, upsert])
        self._change(lambda connection: connection.execute(sql), name="increment", counter=id)

    def claim(self, rng):
        id, owner = int(time.monotonic() * CLAIMS_A_SECOND), f"{rng.getrandbits(48):x}"
        sql = f"INSERT INTO tickets VALUES ({id}, '{owner}')"
        self._change(lambda connection: connection.execute(sql), name="claim", claimed=id, owner=owner)

    def feed(self, stream, seq, rng):
        """An earlier batch comes again after it, late, and must change nothing."""
        batches = [seq, self.late_batches.setdefault(seq, rng.randint(max(1, seq - rng.choice([3, 100])), seq))]

        def work(connection):
            connection.execute("BEGIN")
            options = f"OPERATION 'op', LABEL 'parcels {stream} {seq}'"
            with connection.cursor().copy(f"COPY parcels FROM STDIN ({options})") as copy:
                for batch in batches:
                    for id, is_delete in changes(stream, batch):
                        copy.write_row((stream, id, batch, "D" if is_delete else "U"))
            connection.execute(f"INSERT INTO receipts VALUES ({stream}, {seq}); COMMIT")

        return self._change(work, name="feed", stream=stream, seq=seq)


def serve(recorder, number, coordinators, _dashboards, seed, stop):
    """Changes rows through one coordinator, and at once reads through the next."""
    rng, seq = random.Random(f"{seed}/teller/{number}"), 1
    writer = Teller(recorder, f"t{number}", coordinators[number % len(coordinators)])
    style = READERS[number % (len(READERS) - 1)]
    reader = Teller(recorder, f"t{number}r", coordinators[(number + 1) % len(coordinators)], style)
    while not stop.is_set():
        if writer.connect():
            rng.choice([writer.transfer, writer.increment, writer.claim])(rng)
        # Now and then it repeats a batch that it knows to be committed.
        if writer.connect() and writer.feed(number, seq, rng) and rng.random() < 0.9:
            seq += 1
        if reader.connect():
            reader.read(rng.choice(list(READS)))
        time.sleep(rng.uniform(0, PAUSE_MAX_S))


def is_contended(request):
    return request["kind"] == "commit" and request.get("error") in CONTENDED[request["name"]]


def _bounds(changes, read):
    """Those that the read must show, and those that it may."""
    certain = [each for each in changes if "error" not in each and (each["ended"] or math.inf) < read["at"]]
    possible = [each for each in changes if each.get("error") in (None, "lost", "40003") and each["at"] < read["ended"]]
    return certain, possible


def _balances(_changes, read):
    if read["rows"] != [[ACCOUNTS, ACCOUNTS, ACCOUNTS * OPENING_BALANCE]]:
        yield "exact answer", f"rows, ids and total are {read['rows']}"


def _counters(changes, read):
    least, most = (Counter(each["counter"] for each in some) for some in _bounds(changes["increment"], read))
    if sorted(id for id, _ in read["rows"]) != list(range(COUNTERS)):
        yield "no key twice", f"the counters are {read['rows']}"
    for id, n in read["rows"]:
        if not least[id] <= n <= most[id]:
            yield "no lost update", f"counter {id} is {n}, and should be from {least[id]} to {most[id]}"


def _claims(changes, read):
    certain, possible = (
        {(each["claimed"], each["owner"]) for each in some} for some in _bounds(changes["claim"], read)
    )
    found = set(map(tuple, read["rows"]))
    if twice := [id for id, count in Counter(id for id, _ in read["rows"]).items() if count > 1]:
        yield "no key twice", f"claims {twice[:5]}"
    if not certain <= found <= possible:
        yield "exact answer", f"claims {list(certain - found)[:3]} are missing, and {list(found - possible)[:3]} unmade"


def _parcels(changes, read):
    certain, possible = ({each["stream"]: each["seq"] for each in some} for some in _bounds(changes["feed"], read))
    for stream in {*possible, *(row[0] for row in read["rows"])}:
        receipts = sorted(seq for own, id, seq in read["rows"] if own == stream and id is None)
        rows = sorted((id, seq) for own, id, seq in read["rows"] if own == stream and id is not None)
        if receipts != list(range(1, len(receipts) + 1)):
            yield "committed once", f"stream {stream} has the receipts {receipts[-12:]} among {len(receipts)}"
            continue
        if not certain.get(stream, 0) <= len(receipts) <= possible.get(stream, 0):
            yield "fresh answer", f"stream {stream} is at batch {len(receipts)}"
        *_, expected = (parcels(stream, seq) for seq in range(len(receipts) + 1))
        if len(dict(rows)) < len(rows):
            yield "no key twice", f"stream {stream} has {rows}"
        if back := sorted(dict(rows).keys() - expected.keys()):
            yield "no deleted row comes back", f"stream {stream} has parcels {back} after batch {len(receipts)}"
        elif dict(rows) != expected:
            yield "exact answer", f"stream {stream} has {rows} after batch {len(receipts)}"


JUDGES = {"accounts": _balances, "purses": _balances, "counters": _counters, "tickets": _claims, "parcels": _parcels}


def breaches(commits, reads):
    changes = defaultdict(list)
    for commit in commits:
        changes[commit["name"]].append(commit)
    for read in reads:
        yield from ((promise, what, read) for promise, what in JUDGES[read["name"]](changes, read))
    for name in CONTENDED:
        if all("error" in each for each in changes[name]):
            yield "harness", f"the record has no confirmed {name}", None
    if not any(map(is_contended, itertools.chain(*changes.values()))):
        yield "harness", "the record has no conflict", None
