"""What runs beside the pages: jobs, analysts' queries, and a probe for whole and fresh commits."""

import datetime
import itertools
import random
from dataclasses import dataclass

from monday.dialects import Dialect, Statement
from monday.mart import FIRST_BOOKING, MODES, SEGMENTS, Mart

JOBS_EVERY_S = 300
# Sized once, so that the list takes a quarter of `quick`'s cores at the first build measured. Do not adjust it.
JOB_COLUMNS = ["mode", "channel", "incoterm", "status", "rep_id", "carrier_id", "is_hazardous"]
ANALYSTS = 5
THINKING_S = 30


@dataclass(frozen=True)
class Text:
    """A query that every engine gets alike."""

    kind: str
    text: str

    def sql(self, dialect: Dialect, now: datetime.date) -> str:
        return self.text

    def statement(self, dialect: Dialect, now: datetime.date) -> Statement:
        return Statement(self.text)


@dataclass(frozen=True)
class Job:
    name: str
    statement: str
    # Sums over the rows that it wrote, and the same over the query that they came from.
    written: str
    expected: Text


def _same_booking(left: str, right: str) -> str:
    return f"{left}.account_id = {right}.account_id AND {left}.booking_id = {right}.booking_id"


def _within(mart: Mart, column: str, days: int) -> str:
    end = mart.today + datetime.timedelta(1)
    return f"{column} >= DATE '{end - datetime.timedelta(days)}' AND {column} < DATE '{end}'"


def probe(mart: Mart) -> Text:
    """It changes with every commit, in all three tables of facts."""
    times = {"bookings": "booked_at", "legs": "departs_at", "invoice_lines": "invoiced_on"}
    is_fed = f"booking_id >= {FIRST_BOOKING + mart.bookings}"
    counts = (
        f"SELECT '{table}', count(*) FROM {mart.schema}.{table} WHERE {time} >= DATE '{mart.today}' AND {is_fed}"
        for table, time in times.items()
    )
    return Text("probe", " UNION ALL ".join(counts))


def job_tables(mart: Mart) -> list[str]:
    layout = f"WITH (bucket_by = 'account_id', colocate_with = '{mart.schema}')"
    return [
        f"""CREATE TABLE {mart.schema}_derived.balances (account_id BIGINT, currency TEXT, status TEXT, items BIGINT,
            total DECIMAL(18,2), run INTEGER, PRIMARY KEY (account_id, currency, status)) {layout}""",
        f"""CREATE TABLE {mart.schema}_derived.margins (account_id BIGINT, booking_id BIGINT, items BIGINT,
            total DECIMAL(18,2), run INTEGER, PRIMARY KEY (account_id, booking_id)) {layout}""",
    ]


def jobs(mart: Mart, run: int) -> list[Job]:
    """The list, for its `run`th time. Every job's rows have an `account_id`, `items` and a `total`."""
    schema = mart.schema
    digest = "SELECT count(*), sum(items), sum(total), sum(account_id % 1000 * items) FROM"

    def job(name: str, statement: str, rows: str, query: str) -> Job:
        return Job(name, statement, f"{digest} {schema}_derived.{rows}", Text("job", f"{digest} ({query}) AS q"))

    def create(name: str, query: str) -> Job:
        table = f"{schema}_derived.{name}"
        return job(name, f"DROP TABLE IF EXISTS {table} PURGE; CREATE TABLE {table} AS {query}", name, query)

    def merge(name: str, keys: list[str], query: str) -> Job:
        statement = f"""MERGE INTO {schema}_derived.{name} t USING ({query}) s
            ON {" AND ".join(f"t.{key} = s.{key}" for key in keys)}
            WHEN MATCHED THEN UPDATE SET items = s.items, total = s.total, run = {run}
            WHEN NOT MATCHED THEN INSERT VALUES ({", ".join(f"s.{key}" for key in keys)}, s.items, s.total, {run})"""
        return job(name, statement, f"{name} WHERE run = {run}", query)

    balances = f"""SELECT account_id, currency, status, count(*) AS items, sum(amount) AS total
        FROM {schema}.invoice_lines GROUP BY 1, 2, 3"""
    margins = f"""SELECT b.account_id, b.booking_id, count(*) AS items, sum(i.amount) - max(b.cost) AS total
        FROM {schema}.bookings b JOIN {schema}.invoice_lines i ON {_same_booking("b", "i")}
        WHERE {_within(mart, "b.booked_at", 365)} GROUP BY 1, 2"""
    listed = [merge("balances", ["account_id", "currency", "status"], balances)]
    for first, second in itertools.combinations(JOB_COLUMNS, 2):
        keys = f"b.account_id, b.{first}, b.{second}"
        billed = f"""SELECT {keys}, count(DISTINCT b.booking_id) AS items,
                sum(i.amount * r.usd_rate) AS total, sum(i.amount) FILTER (WHERE c.category = 'Fuel') AS fuel
            FROM {schema}.bookings b JOIN {schema}.invoice_lines i ON {_same_booking("b", "i")}
            JOIN {schema}.charges c ON c.charge_id = i.charge_id JOIN {schema}.rates r ON r.currency = i.currency
            GROUP BY {keys} HAVING count(*) >= 60"""
        carried = f"""SELECT {keys}, count(*) AS items, sum(l.cost) AS total,
                avg(l.delay_minutes) AS delay, count(DISTINCT p.country) AS countries
            FROM {schema}.bookings b JOIN {schema}.legs l ON {_same_booking("b", "l")}
            JOIN {schema}.ports p ON p.port_id = l.destination_id GROUP BY {keys} HAVING count(*) >= 40"""
        partners = f"""SELECT * FROM (
                SELECT *, row_number() OVER (PARTITION BY {keys} ORDER BY total DESC, name) AS place
                FROM (SELECT {keys}, c.name, count(*) AS items, sum(b.revenue) AS total
                      FROM {schema}.bookings b JOIN {schema}.consignees c ON c.consignee_id = b.consignee_id
                      GROUP BY {keys}, c.name) AS b) AS ranked
            WHERE place <= 3 AND items >= 3"""
        rollups = {"billed": billed, "carried": carried, "partners": partners}
        listed += [create(f"{name}_by_{first}_{second}", query) for name, query in rollups.items()]
    extract = f"""SELECT b.account_id, b.booking_id, b.booked_at, b.reference, b.status, b.containers AS items,
            b.revenue AS total, a.segment, c.city, p.region
        FROM {schema}.bookings b JOIN {schema}.accounts a ON a.account_id = b.account_id
        LEFT JOIN {schema}.consignees c ON c.consignee_id = b.consignee_id
        JOIN {schema}.ports p ON p.port_id = b.origin_id WHERE {_within(mart, "b.booked_at", 180)}"""
    listed.insert(len(listed) // 3, merge("margins", ["account_id", "booking_id"], margins))
    listed.insert(len(listed) * 2 // 3, create("recent_bookings", extract))
    return listed


def ad_hoc(mart: Mart, draw: random.Random, turn: int) -> Text:
    schema, days = mart.schema, draw.randint(365, 1826)
    booked, mode, segment = _within(mart, "b.booked_at", days), draw.choice(MODES), draw.choice(SEGMENTS)
    queries = [
        # Do late shipments get disputed?
        f"""SELECT b.mode, l.worst > {draw.randint(200, 3000)} AS was_late, count(*), sum(i.disputed), sum(i.billed)
            FROM {schema}.bookings b
            JOIN (SELECT account_id, booking_id, max(delay_minutes) AS worst FROM {schema}.legs
                  WHERE {_within(mart, "departs_at", days)} GROUP BY 1, 2) l ON {_same_booking("b", "l")}
            JOIN (SELECT account_id, booking_id, sum(amount) AS billed, sum(amount) FILTER (WHERE status = 'Disputed')
                AS disputed
                  FROM {schema}.invoice_lines WHERE {_within(mart, "invoiced_on", days)} GROUP BY 1, 2) i
                      ON {_same_booking("b", "i")}
            WHERE {booked} GROUP BY 1, 2""",
        # Which cities do most accounts ship to?
        f"""SELECT c.city, count(DISTINCT b.account_id), sum(l.cost) FROM {schema}.bookings b
            JOIN {schema}.legs l ON {_same_booking("b", "l")} JOIN {schema}.consignees c
                ON c.consignee_id = b.consignee_id
            WHERE {booked} AND l.mode <> '{mode}' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 100""",
        # Whose consignees have gone to another account?
        f"""WITH pairs AS (SELECT b.consignee_id, b.account_id, min(b.booked_at) AS earliest,
            max(b.booked_at) AS latest, sum(b.revenue) AS revenue
                           FROM {schema}.bookings b WHERE {booked} GROUP BY 1, 2)
            SELECT a.industry, count(*), sum(won.revenue) FROM pairs lost
            JOIN pairs won ON won.consignee_id = lost.consignee_id AND won.earliest > lost.latest
            JOIN {schema}.accounts a ON a.account_id = lost.account_id WHERE a.segment <> '{segment}' GROUP BY 1""",
        # What was shipped, and never billed for fuel?
        f"""SELECT a.name, count(*), sum(b.revenue) FROM {schema}.bookings b JOIN {schema}.accounts a
            ON a.account_id = b.account_id
            WHERE {booked} AND EXISTS (SELECT 1 FROM {schema}.legs l WHERE {_same_booking("b", "l")}
                AND l.mode = '{mode}')
            AND NOT EXISTS (SELECT 1 FROM {schema}.invoice_lines i JOIN {schema}.charges c ON c.charge_id = i.charge_id
                            WHERE {_same_booking("b", "i")} AND c.category = 'Fuel')
            GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 200""",
    ]
    return Text("ad_hoc", queries[turn % len(queries)])
