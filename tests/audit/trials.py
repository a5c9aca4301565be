"""Short sequences with one right outcome, played over and over on tables of their own while nodes fail.

Each gives what it expected and what it got. One that meets an error has no outcome, and the error is judged like any other.
"""

import contextlib
import itertools
import shutil
import time

import psycopg
from psycopg.conninfo import make_conninfo

SEALED_AFTER_S = 5


class TurnedAway(Exception):
    """A stopping coordinator refused a login. The other clients' logins are judged for that."""


def rows(db, sql):
    return [list(row) for row in db.execute(sql).fetchall()]


def refused(db, sql, *sqlstates):
    try:
        db.execute(sql)
    except psycopg.Error as error:
        if error.sqlstate not in sqlstates:
            raise
        return True
    return False


def feed(db, table, *changes):
    with db.cursor().copy(f"COPY {table} FROM STDIN (OPERATION 'op')") as stream:
        for change in changes:
            stream.write_row(change)


def dropped_column_under_an_old_reader(db, name, log_in, _):
    db.execute(f"CREATE TABLE {name} WITH (buckets = 3) AS SELECT i AS id FROM generate_series(1, 50) g(i)")
    db.execute(f"ALTER TABLE {name} ADD COLUMN added BIGINT DEFAULT 7")
    db.execute(f"INSERT INTO {name} SELECT i, 7 FROM generate_series(51, 100) g(i)")
    reader = log_in()
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    reader.execute(f"SELECT count(*) FROM {name}")
    db.execute(f"ALTER TABLE {name} DROP COLUMN added")
    db.execute(f"VACUUM {name}")
    time.sleep(SEALED_AFTER_S)
    return [[100]], rows(reader, f"SELECT count(*) FROM {name} WHERE added = 7")


def cursor_that_failed(db, name, *_):
    """After a FETCH that timed out, the next must fail or give all the rows."""
    db.execute(f"CREATE TABLE {name} WITH (buckets = 16) AS SELECT i AS id FROM generate_series(1, 100000) g(i)")
    db.execute(f"DECLARE held CURSOR WITH HOLD FOR SELECT repeat('x', 300) || id FROM {name}")
    count = 0
    for timeout in ["30ms", "20s"]:
        db.execute(f"SET statement_timeout = '{timeout}'")
        try:
            count += db.execute("FETCH ALL held").rowcount
        except psycopg.Error as error:
            if error.sqlstate not in ("57014", "34000", "42000", "55000"):
                raise
            if timeout == "20s":
                return None, None
    return 100000, count


def cursor_that_was_rolled_back(db, name, *_):
    db.execute(f"CREATE TABLE {name} (id BIGINT) WITH (buckets = 3)")
    db.execute(f"BEGIN; SAVEPOINT s; INSERT INTO {name} VALUES (1); DECLARE undone CURSOR FOR SELECT * FROM {name}")
    db.execute("ROLLBACK TO s")
    gone = refused(db, "FETCH ALL undone", "34000")
    db.execute("ROLLBACK")
    return True, gone


def revoke_beside_a_truncate(db, name, log_in, _):
    db.execute(f"CREATE TABLE {name} (id BIGINT) WITH (buckets = 3); CREATE USER {name} PASSWORD 'wax'")
    db.execute(f"GRANT SELECT ON {name} TO {name}")
    db.execute(f"BEGIN; REVOKE SELECT ON {name} FROM {name}")
    log_in().execute(f"TRUNCATE {name}")
    revoked = not refused(db, "COMMIT", "40001")
    return revoked, refused(log_in(user=name, password="wax"), f"SELECT * FROM {name}", "42501")


def demotion_beside_an_open_edit(db, name, log_in, _):
    db.execute(f"CREATE TABLE {name} (id BIGINT) WITH (buckets = 3); CREATE USER {name} SUPERUSER PASSWORD 'wax'")
    demoted = log_in(user=name, password="wax")
    demoted.execute(f"BEGIN; ALTER ROLE {name} SUPERUSER")
    db.execute(f"ALTER ROLE {name} NOSUPERUSER")
    refused(demoted, "COMMIT", "40001", "42501")
    return True, refused(log_in(user=name, password="wax"), f"SELECT * FROM {name}", "42501")


def temporary_table_of_a_repeated_load(db, name, log_in, _):
    """The repeat commits nothing, so its table never was. The name must not fall through to the lasting one."""
    db.execute(f"CREATE TABLE {name} WITH (buckets = 3) AS SELECT 1 AS id")
    for session in [log_in(), log_in()]:
        session.execute(f"BEGIN; CREATE TEMP TABLE {name} (id INT) WITH (buckets = 2)")
        with session.cursor().copy(f"COPY {name} FROM STDIN (LABEL '{name}')") as stream:
            stream.write_row([2])
        session.execute("COMMIT")
        refused(session, f"TRUNCATE {name}", "58000")
    return [[1]], rows(db, f"SELECT id FROM {name}")


def late_feed_across_a_restore(db, name, _, backups):
    db.execute(f"CREATE TABLE {name} (id INT PRIMARY KEY, version INT) WITH (buckets = 3, version_by = 'version')")
    feed(db, name, (1, 1, "U"), (2, 1, "U"))
    feed(db, name, (1, 5, "D"))
    db.execute(f"BACKUP TO '{backups}'")
    db.execute(f"DROP TABLE {name} PURGE")
    db.execute(f"RESTORE TABLE {name} FROM '{backups}'")
    feed(db, name, (1, 3, "U"))
    return [[2, 1]], rows(db, f"SELECT * FROM {name}")


TRIALS = [
    dropped_column_under_an_old_reader,
    cursor_that_failed,
    cursor_that_was_rolled_back,
    revoke_beside_a_truncate,
    demotion_beside_an_open_edit,
    temporary_table_of_a_repeated_load,
    late_feed_across_a_restore,
]


class Trials:
    def __init__(self, record, urls, backups):
        self.record, self.urls, self.backups = record, urls, backups
        self.numbers = itertools.count()

    def create(self, db):
        pass

    def steps(self):
        return [self.play, self.play]

    def finish(self, db):
        pass

    def play(self, db, draw):
        """The session ends with it. A trial's other sessions use the same coordinator, whose faults excuse them."""
        number = next(self.numbers)
        trial, name = TRIALS[number % len(TRIALS)], f"trial{number}"
        [url] = (url for url in self.urls if f"@{db.info.host}:" in url)
        db.prepare_threshold = None
        with contextlib.ExitStack() as sessions:

            def log_in(**role):
                login = make_conninfo(url, connect_timeout=3, options="-c statement_timeout=20s", **role)
                try:
                    session = psycopg.connect(login, autocommit=True, prepare_threshold=None)
                except psycopg.OperationalError as error:
                    if "this coordinator is stopping" in str(error):
                        raise TurnedAway from error
                    raise
                return sessions.enter_context(contextlib.closing(session))

            event = self.record.begin("trial", name=trial.__name__, host=db.info.host)
            try:
                expected, got = trial(db, name, log_in, self.backups / name)
                self.record.end(event, expected=expected, got=got)
            except TurnedAway as error:
                self.record.end(event, outcome="turned away", message=str(error.__cause__))
            except psycopg.Error as error:
                self.record.failed(event, error)
        shutil.rmtree(self.backups / name, ignore_errors=True)
        with contextlib.suppress(psycopg.Error):
            db.execute(f"DROP TABLE IF EXISTS {name} PURGE")
        time.sleep(draw.uniform(0, 1))


def trials_end_well(record):
    for trial in record["trial"]:
        if trial.get("got") != trial.get("expected"):
            yield f"trial {trial['id']} ({trial['name']}) got {trial['got']} for {trial['expected']}"
