"""Clients that change and read the [jars](jars.py), back them up, and grant and revoke the right to read them."""

import contextlib
import functools
import itertools
import time

import psycopg
from psycopg.conninfo import make_conninfo

from jars import KEEPERS, NEXT_MONTH, SCHEMA, SQL, WITH_TALLIES, changes, first_rows, stored

# Rollups and cached results come about only while the rows rest.
CYCLE_S, REST_S = 45, 15
COLUMNS = "keeper, jar, filled, tag, grade, grams, note"


def copy(db, rows, options=""):
    with db.cursor() as cursor, cursor.copy(f"COPY jars FROM STDIN {options}") as stream:
        for row in rows:
            stream.write_row(row)


def rest(db, seconds):
    """Without a session, whose coordinator might come and go meanwhile, and fail the next statement for no fault."""
    db.close()
    time.sleep(seconds)
    return False


def change(db, keeper, kind, jars, given):
    """Gives the number of rows that the statement reported, unless it is a feed's."""
    where = f"WHERE keeper = {keeper} AND jar BETWEEN {jars[0]} AND {jars[-1]}"
    rows = [stored(keeper, key, value) for key, value in given.items()]
    values = "VALUES " + ", ".join("({}, {}, DATE '{}', '{}', {}, {}, '{}')".format(*row) for row in rows)
    if kind == "upsert":
        return copy(db, rows, "(MODE upsert)")
    if kind == "feed":
        return copy(db, [(*row, "U" if row[4] else "D") for row in rows], "(OPERATION 'op')")
    if kind in ("add", "merge") and not rows:
        return 0
    rotated = " ".join(f"WHEN DATE '{old}' THEN DATE '{new}'" for old, new in NEXT_MONTH.items())
    statements = {
        "update": f"UPDATE jars SET grams = grams + 7 {where} AND grade <> 2",
        "retag": f"UPDATE jars SET tag = 'tag 7', grade = 4 - grade {where} AND grams % 9 = 0",
        "move": f"UPDATE jars SET filled = CASE filled {rotated} END {where}",
        "delete": f"DELETE FROM jars {where} AND grams % 3 <> 0",
        "add": f"INSERT INTO jars {values}"
        " ON CONFLICT (jar, keeper, filled) DO UPDATE SET grams = jars.grams + excluded.grams",
        "merge": f"MERGE INTO jars j USING ({values}) v({COLUMNS})"
        " ON j.jar = v.jar AND j.keeper = v.keeper AND j.filled = v.filled WHEN MATCHED THEN DELETE"
        f" WHEN NOT MATCHED THEN INSERT VALUES (v.{COLUMNS.replace(', ', ', v.')})",
    }
    return db.execute(statements[kind]).rowcount


class Keepers:
    def __init__(self, record, urls, backups):
        self.record, self.urls, self.backups = record, urls, backups
        self.numbers, self.guests = itertools.count(1), itertools.count()

    def create(self, db):
        for statement in SCHEMA:
            db.execute(statement)
        for keeper in KEEPERS:
            copy(db, (stored(keeper, *row) for row in first_rows(keeper).items()))
            db.execute(f"INSERT INTO tallies VALUES ({keeper}, 0, 0)")

    def steps(self):
        """Two clients race for the first keeper's rows."""
        writers = [functools.partial(self.write, keeper) for keeper in [0, *KEEPERS]]
        return [*writers, self.read, self.read, self.read, self.back_up, self.admit]

    @contextlib.contextmanager
    def noted(self, kind, db, **fields):
        """An error ends the session."""
        db.prepare_threshold = None
        event, outcome = self.record.begin(kind, host=db.info.host, **fields), {}
        try:
            yield event, outcome
        except psycopg.Error as error:
            self.record.failed(event, error)
            db.close()
        else:
            self.record.end(event, **outcome)

    def write(self, keeper, db, draw):
        if (left_s := REST_S - time.time() % CYCLE_S) > 0:
            return rest(db, left_s)
        time.sleep(draw.uniform(0, 0.3))
        number = next(self.numbers)
        with self.noted("turn", db, keeper=keeper, number=number) as (event, outcome):
            db.execute("BEGIN")
            self.record.note(id=event, in_transaction=True)
            swap = f"UPDATE tallies SET previous = last, last = {number} WHERE keeper = {keeper} RETURNING previous"
            [[follows]] = db.execute(swap).fetchall()
            self.record.note(id=event, follows=follows, counts=[change(db, keeper, *each) for each in changes(number)])
            if ending := draw.random() < 0.95:
                self.record.note(id=event, commit_sent=time.time())
            outcome["outcome"] = db.execute("COMMIT" if ending else "ROLLBACK").statusmessage
        return not db.closed and (draw.random() < 0.5 or self.read(db, draw))

    def read(self, db, draw):
        time.sleep(draw.uniform(0, 0.03))
        return self.ask(db, draw.choice(list(SQL)), tallied=draw.random() < 0.5)

    def ask(self, db, name, tallied, **fields):
        with self.noted("count", db, name=name, **fields) as (_, outcome):
            outcome["rows"] = db.execute(SQL[name] + WITH_TALLIES * tallied).fetchall()
        return not db.closed

    def finish(self, db):
        for name in SQL:
            self.ask(db, name, tallied=True, final=True)

    def back_up(self, db, draw):
        """The restored rows must be those of a time within the backup."""
        name = draw.choice(["grades", "cached"])
        with self.noted("backup", db, name=name) as (event, outcome):
            db.execute(f"BACKUP TO '{self.backups}'")
            self.record.note(id=event, taken=time.time())
            db.execute("DROP TABLE IF EXISTS restored PURGE")
            db.execute(f"RESTORE TABLE jars AS restored FROM '{self.backups}'")
            outcome["rows"] = db.execute(SQL[name].replace("FROM jars", "FROM restored")).fetchall()
        return rest(db, draw.uniform(5, 25))

    def admit(self, db, draw):
        """Each guest is new, since a grant whose outcome is unknown may take effect at any later time."""
        guest = f"guest{next(self.guests)}"
        with self.noted("grants", db), contextlib.ExitStack() as held:
            db.execute(f"CREATE USER {guest} PASSWORD 'honey'")
            logins = [make_conninfo(url, user=guest, password="honey", connect_timeout=3) for url in self.urls]
            sessions = [held.enter_context(psycopg.connect(login, autocommit=True)) for login in logins]
            for granted in [True, False] * 5:
                db.execute(("GRANT SELECT ON jars TO " if granted else "REVOKE SELECT ON jars FROM ") + guest)
                for session in sessions:
                    try:
                        answered = bool(session.execute(SQL["grades"]))
                    except psycopg.errors.InsufficientPrivilege:
                        answered = False
                    self.record.begin("visit", granted=granted, answered=answered)
                time.sleep(draw.uniform(0, 1))
        return not db.closed
