"""Three workers that each hold all of ten billion keyed rows, under a feed and dashboards, through a restart and a refill.

The table has 41 buckets, one of them 50 times the rest, and five years of daily partitions. A twentieth of its rows
are deleted. Every day begins with the same rows but for their ids, so one day in memory gives every answer.
`--only load` ends after the load, which one later run with the same `--dir` can use.
"""

import datetime
import random
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psycopg

import lab
import stored
from phases import Phases, kill
from programs import Cluster

BUCKETS, ACCOUNTS, DAYS, FIRST_DAY = 41, 2000, 1826, datetime.date(2022, 1, 1)
TABLES = f"""
    CREATE TABLE events (day DATE, account BIGINT, id BIGINT, amount INTEGER, PRIMARY KEY (day, account, id))
    WITH (bucket_by = 'account', buckets = {BUCKETS}, partition_by = 'day', partition_interval = 'day');
    CREATE TABLE fed (commits BIGINT) WITH (buckets = 1);
    INSERT INTO fed VALUES (0)"""
# Of a row's place in its day.
AMOUNT, DELETED_IF_ZERO = "place / 512 % 100", "place * place % 1000003 % 20"
# What one statement covers.
INSERT_ROWS, DELETE_ROWS = 12_000_000, 60_000_000
# With more, they lose races, and each loser's keys are looked up again.
DELETE_SESSIONS = 2
DASHBOARD_CLIENTS = 40
# The planner takes a series for a few rows, so it would begin on the coordinator, and hedge. There are statements
# enough for all cores, and a bucket that is not split keeps its rows in order.
LOADER_SETTINGS = """SET statement_timeout = 0; SET berth.writes = workers;
    SET berth.hedging = off; SET berth.skew_splitting = off"""
# What each commit of the feed does: new rows, and changes to rows of any age.
NEW_ROWS, REPLACED_ROWS, DELETED_ROWS = 2000, 40, 10


class History:
    """The table's rows after any number of the feed's commits."""

    def __init__(self, days: int, day_rows: int):
        self.days, self.day_rows = days, day_rows
        giant_rows = day_rows * (lab.SKEW - 1) // (BUCKETS + lab.SKEW - 1)
        account_rows, place = (day_rows - giant_rows) // ACCOUNTS, np.arange(day_rows)
        self.account_sql = f"greatest(0, (place - {giant_rows}) / {account_rows})"
        self.accounts = np.maximum(0, (place - giant_rows) // account_rows)
        self.amounts, self.live = place // 512 % 100, place[place * place % 1000003 % 20 != 0]
        # For each account of a day: its rows, their places' sum, and their amounts' sum.
        self.totals = np.zeros((self.accounts[-1] + 1, 3), np.int64)
        np.add.at(self.totals, self.accounts[self.live], np.c_[place * 0 + 1, place, self.amounts][self.live])
        # For each commit, by account and under None for all: the days that it changed, and what it adds to their totals.
        self.changes, self.confirmed = list[dict[int | None, dict[int, np.ndarray]]](), 0
        self.changed_ids, self.unconfirmed = set[int](), ""

    def for_all_days(self, cluster: Cluster, statement: str, sessions: int, rows: int) -> None:
        def run(first: int) -> None:
            with cluster.connect() as db:
                db.execute(LOADER_SETTINGS)
                end = min(self.days, first + step)
                ids = f"{first * self.day_rows}::bigint, {end * self.day_rows - 1}"
                db.execute(statement.format(ids=ids, days=within(range(first, end))))

        step = max(1, rows // self.day_rows)
        with ThreadPoolExecutor(sessions) as pool:
            list(pool.map(run, range(0, self.days, step)))
        while cluster.sql("SELECT sum(buckets_to_seal) FROM system.storage") != [(0,)]:
            time.sleep(0.5)

    def feed(self, db: psycopg.Connection) -> None:
        """A commit that has failed is sent again, which does no harm if it had been made."""
        if len(self.changes) == self.confirmed:
            self.unconfirmed = self._draw_commit()
        with db.transaction():
            with db.cursor().copy("COPY events FROM STDIN (FORMAT csv, OPERATION 'op')") as copy:
                copy.write(self.unconfirmed)
            db.execute(f"INSERT INTO fed VALUES ({len(self.changes)})")
        self.confirmed += 1

    def _draw_commit(self) -> str:
        first = self.days * self.day_rows + len(self.changes) * NEW_ROWS
        rows = [(self.days, self._draw_account(), id, id % 100, "I") for id in range(first, first + NEW_ROWS)]
        changes = [(day, account, 1, id, amount) for day, account, id, amount, _ in rows]
        for operation in "U" * REPLACED_ROWS + "D" * DELETED_ROWS:
            day, place = random.randrange(self.days), int(random.choice(self.live))
            account, id, amount = self.accounts[place], day * self.day_rows + place, self.amounts[place]
            if id not in self.changed_ids:
                self.changed_ids.add(id)
                rows.append((day, account, id, amount + 7, operation))
                changes.append((day, account, 0, 0, 7) if operation == "U" else (day, account, -1, -id, -amount))
        added: dict[int | None, dict[int, np.ndarray]] = {}
        for day, account, *totals in changes:
            for days in added.setdefault(account, {}), added.setdefault(None, {}):
                days[day] = np.add(days.get(day, 0), totals)
        self.changes.append(added)
        return "".join(f"{date(day)},{','.join(map(str, rest))}\n" for day, *rest in rows)

    def _draw_account(self) -> int:
        return int(random.choice(self.accounts))

    def dashboard(self, db: psycopg.Connection) -> None:
        end, old, small = self.days + 1, random.randrange(self.days), random.randrange(1, ACCOUNTS)
        tiles = [
            (range(end - 2, end), None),
            (range(old, old + 1), None),
            (range(max(0, end - 7), end), self._draw_account()),
            (range(max(0, end - 42), end), small),
            (range(end), small),
        ]
        self.check(db, *random.choices(tiles, [6, 3, 5, 5, 1])[0])

    def check(self, db: psycopg.Connection, days: range, account: int | None) -> None:
        """That the totals of these days are those of one version, which is no older than the query."""
        confirmed, of_account = self.confirmed, "" if account is None else f"AND account = {account}"
        sql = f"""SELECT day, count(*), sum(id), sum(amount), (SELECT max(commits) FROM fed)
                  FROM events WHERE {within(days)} {of_account} GROUP BY day ORDER BY day"""
        answer = db.execute(sql).fetchall()
        commits = answer[0][-1]
        assert confirmed <= commits <= len(self.changes), sql
        expected = np.zeros((self.days + 1, 3), np.int64)
        expected[:-1] = self.totals.sum(axis=0) if account is None else self.totals[account]
        expected[:, 1] += expected[:, 0] * np.arange(self.days + 1) * self.day_rows
        for added in self.changes[:commits]:
            for day in filter(days.__contains__, added.get(account, {})):
                expected[day] += added[account][day]
        assert answer == [(date(day), *expected[day].tolist(), commits) for day in days if expected[day, 0]], sql

    def check_all(self, cluster: Cluster) -> None:
        with cluster.connect() as db:
            db.execute("SET statement_timeout = 0")
            self.check(db, range(self.days + 1), None)


def date(day: int) -> datetime.date:
    return FIRST_DAY + datetime.timedelta(day)


def within(days: range) -> str:
    return f"day >= '{date(days.start)}' AND day < '{date(days.stop)}'"


def load(run: Phases, history: History, sessions: int) -> None:
    run.cluster.sql(TABLES)
    day, place = f"DATE '{FIRST_DAY}' + (id / {history.day_rows})::int", f"(id % {history.day_rows})"
    insert = f"INSERT INTO events SELECT {day}, {history.account_sql}, id, {AMOUNT} FROM generate_series({{ids}}) g(id)"
    delete = f"DELETE FROM events WHERE {{days}} AND {DELETED_IF_ZERO} = 0"
    with run.phase("load"):
        history.for_all_days(run.cluster, insert.replace("place", place), sessions, INSERT_ROWS)
    with run.phase("delete"):
        history.for_all_days(run.cluster, delete.replace("place", place), DELETE_SESSIONS, DELETE_ROWS)


def main() -> None:
    parser = lab.arguments(__doc__)
    parser.add_argument("--days", type=int, default=DAYS)
    parser.add_argument("--day-rows", type=int, default=5_800_000, help="before the deletes")
    parser.add_argument("--threads", type=int, default=10, help="of each worker, with 1 GiB of memory for each")
    parser.add_argument("--rate", type=float, default=20, help="queries a second")
    parser.add_argument("--seconds", type=float, default=70, help="of the phase without faults")
    options = parser.parse_args()
    history = History(options.days, options.day_rows)
    settings = [f"threads={options.threads}", f"memory={options.threads}GiB", f"cache={400 * options.threads}MiB"]
    with lab.cluster(options, 3, 1, settings) as cluster, Phases(cluster, ["queries", "commits"]) as run:
        if not cluster.sql("SELECT 1 FROM pg_tables WHERE tablename = 'events'"):
            load(run, history, sessions=2 * options.threads)
        with run.phase("read all"):
            history.check_all(cluster)
        if options.only == "load":
            return
        run.add_client("commits", 1, history.feed)
        for _ in range(DASHBOARD_CLIENTS):
            run.add_client("queries", options.rate / DASHBOARD_CLIENTS, history.dashboard)
        written_bytes = cluster.workers[0].metric("berth_written_bytes_total")
        with run.phase("no fault"):
            time.sleep(options.seconds)
        written_bytes = cluster.workers[0].metric("berth_written_bytes_total") - written_bytes
        with run.phase("one killed"):
            kill(run.cluster.workers[:1])
            stored.evict(stored.files_of(Cluster(cluster.dir, [], cluster.workers[:1])))
            time.sleep(5)
        with run.phase("cold start"):
            run.start_the_dead()
        with run.phase("after it"):
            time.sleep(options.seconds / 4)
        with run.phase("disk lost"):
            kill(run.cluster.workers[:1])
            shutil.rmtree(str(cluster.workers[0].data_dir))
        with run.phase("refill"):
            run.start_the_dead()
        with run.phase("after it"):
            time.sleep(options.seconds / 4)
        run.stop_clients()
        time.sleep(5)
        with run.phase("it alone reads all"):
            kill(run.cluster.workers[1:])
            history.check_all(cluster)
        held = {name: cluster.workers[0].metric(f"berth_{name}") for name in ["segments", "sealed_files", "disk_bytes"]}
    lab.report(options.out, "full_worker", run.rows())
    print(f"live_rows={options.days * len(history.live)} {written_bytes=:.0f}", held, dict(run.errors))
