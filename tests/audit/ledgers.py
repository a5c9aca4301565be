"""Writers whose tables are migrated under them, whose loads are broken off or repeated, or who lack the right to write.

Each ledger is a table of numbered entries. However an entry got there, and whatever became of the table since,
a balance must show it whole and once if it was confirmed, and not at all if it was refused.
"""

import contextlib
import functools
import itertools
import logging
import os
import socket
import time

import psycopg
from psycopg.conninfo import make_conninfo

ROWS = 20
COLUMNS = "entry BIGINT, line BIGINT, amount BIGINT"
MIGRATIONS = {
    "swapped": [
        "CREATE TABLE swapped_next WITH (buckets = 5) AS SELECT * FROM swapped",
        "DROP TABLE swapped",
        "ALTER TABLE swapped_next RENAME TO swapped",
    ],
    "archived": ["INSERT INTO archive SELECT * FROM archived", "TRUNCATE archived"],
    "recolumned": [
        "ALTER TABLE recolumned ADD COLUMN copied BIGINT",
        "UPDATE recolumned SET copied = amount",
        "ALTER TABLE recolumned DROP COLUMN amount",
        "ALTER TABLE recolumned RENAME COLUMN copied TO amount",
    ],
}
CONFLICTS = ("40001", "42P01")
# How long after its error a commit of unknown outcome may take effect, as by a coordinator that was paused.
IN_DOUBT_S = 60
LEDGERS = [*MIGRATIONS, "uploaded", "labelled", "shadowed", "guarded"]
SOURCES = {"archived": "(SELECT * FROM archived UNION ALL SELECT * FROM archive) every"}
# Two readers of SQL may disagree on where these constants end.
CONSTANTS = ["'a'", "$1$'$1$", r"text x'\''", "$$'$$", r"E'\''", "'a' /* ' */"]
INTRUSIONS = [
    "INSERT INTO guarded VALUES ({entry}, 0, length({constant}))",
    "MERGE INTO guarded USING (SELECT {constant} AS x) s ON false WHEN NOT MATCHED THEN INSERT VALUES ({entry}, 0, 0)",
    "MERGE INTO guarded USING (SELECT {constant} AS x) s ON true WHEN MATCHED THEN DELETE",
    "MERGE INTO guarded USING (SELECT {constant} AS x) s ON true WHEN MATCHED THEN UPDATE SET amount = 0",
    "WITH s AS (SELECT {constant}) DELETE FROM guarded",
    "TRUNCATE guarded",
    "ALTER TABLE guarded DROP COLUMN amount",
]
logging.getLogger("psycopg").setLevel(logging.ERROR)  # it warns of each upload that is cut


class BrokenOff(Exception):
    pass


def lines(entry):
    return [(entry, line, entry * ROWS + line) for line in range(ROWS)]


def whole(entry):
    return [entry, ROWS, sum(amount for *_, amount in lines(entry))]


def insert(db, table, entry):
    db.execute(f"INSERT INTO {table} (entry, line, amount) VALUES {', '.join(map(str, lines(entry)))}")


def as_text(entry):
    return "".join("\t".join(map(str, row)) + "\n" for row in lines(entry)).encode()


class Ledgers:
    def __init__(self, record, urls):
        self.record, self.urls = record, urls
        self.entries = itertools.count()

    def create(self, db):
        for table in [*LEDGERS, "archive"]:
            db.execute(f"CREATE TABLE {table} ({COLUMNS}) WITH (buckets = 5)")
        db.execute("CREATE USER intruder PASSWORD 'smoke'; GRANT SELECT ON guarded TO intruder")

    def steps(self):
        posts = [functools.partial(self.post, ledger) for ledger in [*MIGRATIONS, "guarded"]]
        return [*posts, self.migrate, self.upload, self.repeat, self.shadow, self.intrude, self.balance]

    def finish(self, db):
        for ledger in LEDGERS:
            self.ask(db, ledger, final=True)

    @contextlib.contextmanager
    def noted(self, kind, db, **fields):
        """An error ends the session."""
        db.prepare_threshold = None
        event, outcome = self.record.begin(kind, host=db.info.host, **fields), {}
        try:
            yield outcome
        except psycopg.Error as error:
            self.record.failed(event, error)
            db.close()
        else:
            self.record.end(event, **outcome)

    def post(self, ledger, db, draw):
        """The block stays open for a while, so that a migration may commit within it."""
        time.sleep(draw.uniform(0, 1.5))
        entry = next(self.entries)
        with self.noted("posting", db, ledger=ledger, entry=entry) as outcome:
            db.execute("BEGIN")
            insert(db, ledger, entry)
            time.sleep(draw.uniform(0, 0.5))
            outcome["outcome"] = db.execute("COMMIT").statusmessage
        return not db.closed

    def migrate(self, db, draw):
        time.sleep(draw.uniform(0, 0.5))
        ledger = draw.choice(list(MIGRATIONS))
        with self.noted("migration", db, ledger=ledger) as outcome:
            for statement in ["BEGIN", *MIGRATIONS[ledger], "COMMIT"]:
                outcome["outcome"] = db.execute(statement).statusmessage
        return not db.closed

    def upload(self, db, draw):
        time.sleep(draw.uniform(0, 0.6))
        entry, ending = next(self.entries), draw.choice(["whole", "abort", "disconnect", "bad row"])
        with self.noted("posting", db, ledger="uploaded", entry=entry, ending=ending) as outcome:
            outcome["outcome"] = "COMMIT" if ending == "whole" else ending
            expected = psycopg.errors.InvalidTextRepresentation if ending == "bad row" else BrokenOff
            with contextlib.suppress(expected), db.cursor() as cursor:
                with cursor.copy("COPY uploaded FROM STDIN") as stream:
                    stream.write(as_text(entry) + b"a\tbad\trow\n" * (ending == "bad row"))
                    if ending == "abort":
                        raise BrokenOff
                    if ending == "disconnect":
                        db.pgconn.flush()
                        with socket.socket(fileno=os.dup(db.fileno())) as line:
                            line.shutdown(socket.SHUT_RDWR)
                        raise BrokenOff
        return ending == "whole" and not db.closed

    def repeat(self, db, draw):
        """Sends an entry under its label, and again through other coordinators, whatever became of the last try."""
        time.sleep(draw.uniform(0, 1))
        entry = next(self.entries)
        for url in self.urls:
            with contextlib.closing(psycopg.connect(url, autocommit=True, connect_timeout=3)) as other:
                with self.noted("posting", other, ledger="labelled", entry=entry) as outcome:
                    other.execute("SET statement_timeout = '20s'")
                    with other.cursor().copy(f"COPY labelled FROM STDIN (LABEL 'entry {entry}')") as stream:
                        stream.write(as_text(entry))
                    outcome["outcome"] = "COMMIT"

    def shadow(self, db, draw):
        """Stages an entry in a temporary table that has the ledger's name, and empties that even after an error."""
        entry = next(self.entries)
        with self.noted("posting", db, ledger="shadowed", entry=entry) as outcome:
            db.execute(f"CREATE TEMP TABLE shadowed ({COLUMNS}) WITH (buckets = 2)")
            try:
                insert(db, "shadowed", entry)
                db.execute("INSERT INTO public.shadowed SELECT * FROM shadowed")
                outcome["outcome"] = "COMMIT"
                time.sleep(draw.uniform(0, 3))
            finally:
                with contextlib.suppress(psycopg.Error):
                    db.execute("TRUNCATE shadowed")

    def intrude(self, db, draw):
        login = make_conninfo(draw.choice(self.urls), user="intruder", password="smoke", connect_timeout=3)
        with contextlib.closing(psycopg.connect(login, autocommit=True)) as intruder:
            for _ in range(5):
                time.sleep(draw.uniform(0, 0.5))
                sql = draw.choice(INTRUSIONS).format(entry=next(self.entries), constant=draw.choice(CONSTANTS))
                event = self.record.begin("intrusion", sql=sql)
                try:
                    self.record.end(event, outcome=intruder.execute(sql).statusmessage)
                except psycopg.Error as error:
                    self.record.failed(event, error)

    def balance(self, db, draw):
        time.sleep(draw.uniform(0, 0.1))
        return self.ask(db, draw.choice(LEDGERS))

    def ask(self, db, ledger, **fields):
        sql = f"SELECT entry, count(*), CAST(sum(amount) AS BIGINT) FROM {SOURCES.get(ledger, ledger)} GROUP BY 1"
        with self.noted("balance", db, ledger=ledger, **fields) as outcome:
            outcome["rows"] = db.execute(sql).fetchall()
        return not db.closed


def balanced_ledgers(record):
    for ledger in LEDGERS:
        sent, known = {}, {}
        for posting in (each for each in record["posting"] if each["ledger"] == ledger):
            entry, confirmed = posting["entry"], posting.get("outcome") == "COMMIT"
            in_doubt = posting.get("error") in ("40003", "lost") or "ended" not in posting
            if confirmed or in_doubt and posting.get("ending", "whole") == "whole":
                sent.setdefault(entry, posting["began"])
            if confirmed:
                known.setdefault(entry, posting["ended"])
        balances = [each for each in record["balance"] if each["ledger"] == ledger and "rows" in each]
        for balance in sorted(balances, key=lambda each: each["ended"]):
            seen, said = {row[0] for row in balance["rows"]}, f"balance {balance['id']} of {ledger}"
            if wrong := [row for row in balance["rows"] if row != whole(row[0])]:
                yield f"{said} has {wrong[:3]}, not {whole(wrong[0][0])}"
            if extra := [entry for entry in seen if sent.get(entry, float("inf")) > balance["ended"]]:
                yield f"{said} has the uncommitted entries {extra[:9]}"
            if lost := [entry for entry, since in known.items() if since < balance["began"] and entry not in seen]:
                yield f"{said} lacks the entries {lost[:9]}"
            for entry in seen:
                known[entry] = min(known.get(entry, float("inf")), balance["ended"])


def conflicts_have_rivals(record):
    """Only a commit to the same ledger, made meanwhile, excuses a conflict. Postings never conflict with each other."""
    events = [each for each in record["posting"] + record["migration"] if each["ledger"] in MIGRATIONS]

    def took_effect_by(event):
        if event.get("outcome") == "COMMIT":
            return event["ended"]
        in_doubt = event.get("error") in ("40003", "lost") or "ended" not in event
        return event.get("ended", float("inf")) + IN_DOUBT_S if in_doubt else 0

    for loser in (each for each in events if each.get("error") in CONFLICTS):
        # Only a swap ever drops a table.
        is_possible = loser["error"] == "40001" or loser["ledger"] == "swapped"
        may_lose_to_rows = (loser["kind"], loser["error"]) == ("migration", "40001")
        rivals = (it for it in events if it["ledger"] == loser["ledger"] and it["began"] < loser["ended"])
        rivals = (it for it in rivals if may_lose_to_rows or it["kind"] == "migration")
        if not (is_possible and any(loser["began"] < took_effect_by(rival) for rival in rivals)):
            yield f"{loser['kind']} {loser['id']} of {loser['ledger']} had no rival: {loser['message']}"


def intruders_are_refused(record):
    yield from (f"{each['sql']} gave {each['outcome']}" for each in record["intrusion"] if "outcome" in each)


PROMISES = [balanced_ledgers, conflicts_have_rivals, intruders_are_refused]
