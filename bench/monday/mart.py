"""The freight mart: its tables, and DuckDB's SQL that makes their rows and the feed's from a seed.

A column is an expression of `n`, the number of its booking or of its dimension's row; `slot`, which leg or line of the
booking it is; and `batch`, the commit that wrote it, which is 0 for the load. Random values are drawn from `n`,
from `k` if they are the row's own, and from `v` if each change draws them anew."""

import datetime
from dataclasses import dataclass

SHEETS = 400
PORTS, CARRIERS, COMMODITIES, REPS, CHARGE_CODES, COUNTRIES = 800, 120, 1200, 400, 60, 90
FIVE_YEARS_S = 1826 * 86400
# A booking has two legs and three invoice lines on average.
ROWS_A_BOOKING = 6
FIRST_BOOKING = 1_000_000_000
GIANT_SHARE = 0.12
NEW_SHARE, OLD_SHARE = 0.2, 0.02

MODES = ["Ocean FCL", "Road", "Ocean LCL", "Air", "Rail"]
STATUSES = ["Delivered", "In transit", "Confirmed", "At customs", "Cancelled", "On hold"]
CHANNELS = ["Portal", "EDI", "API", "Email", "Phone"]
INCOTERMS = ["FOB", "CIF", "EXW", "DAP", "DDP", "FCA", "CFR", "CPT"]
REGIONS = ["East Asia", "Europe", "North America", "South Asia", "Latin America", "Middle East", "Africa", "Oceania"]
SEGMENTS = ["Small business", "Mid-market", "Enterprise", "Forwarder", "Government"]
TIERS = ["Standard", "Silver", "Gold", "Platinum"]
CURRENCIES = ["USD", "EUR", "CNY", "GBP", "JPY", "INR", "SGD", "BRL"]
PAYMENTS = ["Paid", "Open", "Overdue", "Disputed", "Written off"]
PROGRESS = ["Arrived", "Under way", "Planned", "Rolled"]
CHARGES = ["Freight", "Fuel", "Handling", "Customs", "Demurrage", "Insurance", "Documents"]
ALLIANCES = ["Independent", "Meridian", "Blue Water", "Polar"]


def one_of(labels: list[str], source: str, salt: int) -> str:
    return f"{labels}[1 + uneven({source}, {salt}, {len(labels)})]"


@dataclass(frozen=True)
class Table:
    name: str
    key: str
    layout: str
    # By name: the type, and the expression.
    columns: dict[str, tuple[str, str]]
    # The values of `n` that are loaded.
    numbers: range
    # A fact has from one to this many rows for each booking.
    slots: int = 0
    # A dimension has this many rows changed by each commit.
    changes: int = 0

    def definition(self) -> str:
        return ", ".join(f"{name} {kind}" for name, (kind, _) in self.columns.items())

    def names(self) -> str:
        return ", ".join(self.columns)

    def slots_of_booking(self) -> str:
        return f"(1 + pick(n, {90 + self.slots}, {max(self.slots, 1)}))"

    def rows(self, keys: str) -> str:
        """The rows for a query of `n`, `slot` and `batch`. One change of an invoice line in twenty deletes it."""
        values = (
            f"CAST({value} AS {kind.removesuffix(' NOT NULL')}) AS {name}"
            for name, (kind, value) in self.columns.items()
        )
        is_deleted = "batch > 0 AND pick(v, 99, 20) = 0" if self.name == "invoice_lines" else "false"
        return f"""SELECT {", ".join(values)}, k, batch::INTEGER AS since, {is_deleted} AS is_deleted
                   FROM (SELECT *, n * 8 + slot AS k, k * 1000003 + batch AS v FROM ({keys}))"""

    def loaded_keys(self, numbers: str) -> str:
        return f"SELECT n, unnest(range({self.slots_of_booking()})) AS slot, 0 AS batch FROM {numbers}"


@dataclass(frozen=True)
class Mart:
    seed: int
    # Of the three tables of facts together, in the last five years.
    rows: int
    feed_rows: int
    today: datetime.date
    # With ten, the last five are as they are without the others.
    years: int = 5

    @property
    def schema(self) -> str:
        return f"mart{self.seed}"

    @property
    def bookings(self) -> int:
        return self.rows // ROWS_A_BOOKING

    @property
    def new_bookings(self) -> int:
        """In each commit."""
        return max(round(self.feed_rows / ROWS_A_BOOKING * NEW_SHARE), 1)

    @property
    def accounts(self) -> int:
        return max(self.rows // 600, 1000)

    @property
    def consignees(self) -> int:
        return self.rows // 30

    def macros(self) -> list[str]:
        count = self.bookings
        # Business grows, so later days have more bookings. The feed's are dated today.
        age = f"1 - floor(n / {count}::DOUBLE) - pow((n + {count}) % {count} / {count}::DOUBLE, 0.75)"
        seconds = f"CASE WHEN n < {count} THEN -ceil(({age}) * {FIVE_YEARS_S}) ELSE (n - {count}) // 50 % 86400 END"
        return [
            f"""pick(x, salt, size) AS (hash(xor(hash(x::BIGINT), hash(salt + {self.seed}::BIGINT * 1000)))
                % size::UBIGINT)::BIGINT""",
            "part(x, salt) AS pick(x, salt, 1000000007) / 1000000007::DOUBLE",
            "uneven(x, salt, size) AS floor(pow(size + 1, part(x, salt)))::BIGINT - 1",
            f"booked(n) AS TIMESTAMP '{self.today}' + to_seconds(({seconds})::BIGINT)",
            f"""account(n) AS CASE WHEN part(n, 1) < {GIANT_SHARE} THEN 0
                ELSE floor({self.accounts} * pow(part(n, 2), 3))::BIGINT END""",
            "price(n) AS 80 * exp(3 * part(n, 3) + 2.5 * part(n, 4))",
            "country(x, salt) AS 'Country ' || (10 + uneven(x, salt, " + str(COUNTRIES) + "))",
        ]

    def fed_keys(self, table: Table, batches: range) -> str:
        """A query of `n`, `slot` and `batch` for the rows that these commits write."""

        def draws(count: int) -> str:
            return f"""(SELECT batch, i, (batch * 1000003 + i) * 8 + {table.slots} AS draw
                        FROM range({batches.start}, {batches.stop}) batches(batch), range({count}) draws(i))"""

        if not table.slots:
            return f"""SELECT DISTINCT pick(draw, 80, {len(table.numbers)}) AS n, 0 AS slot, batch
                FROM {draws(table.changes)}"""
        count, bookings = self.bookings, self.feed_rows / ROWS_A_BOOKING
        new, changed = self.new_bookings, round(bookings * (1 - NEW_SHARE) * (table.slots + 1) / 2)
        first_new = f"({count} + (batch - 1) * {new})"
        # The first seven tenths of the bookings are over a year old, and the last twentieth is of about ten weeks.
        earlier = f"""CASE WHEN part(draw, 81) < {OLD_SHARE / (1 - NEW_SHARE)} THEN pick(draw, 82, {count * 7 // 10})
                      ELSE {first_new} - 1 - floor({count // 20} * pow(part(draw, 83), 1.5))::BIGINT END"""
        return f"""SELECT n, unnest(range({table.slots_of_booking()})) AS slot, batch
                   FROM (SELECT {first_new} + i AS n, batch FROM {draws(new)})
                   UNION SELECT n, pick(draw, 84, {table.slots_of_booking()}), batch
                   FROM (SELECT {earlier} AS n, * FROM {draws(changed)})"""

    def tables(self) -> list[Table]:
        return self._dimensions() + self._facts()

    def fed_tables(self) -> list[Table]:
        return [table for table in self.tables() if table.slots or table.changes]

    def sheet(self, number: int) -> str:
        """The VALUES of a small table: somebody's own grouping of most of the countries, from a spreadsheet."""
        countries = (country for country in range(COUNTRIES) if (country + number) % 11)
        return ", ".join(f"('Country {10 + c}', 'Territory {(c * c + c // 3) % (3 + number % 9)}')" for c in countries)

    def _facts(self) -> list[Table]:
        numbers = range(self.bookings - self.bookings * self.years // 5, self.bookings)
        layout = f"bucket_by = 'account_id', colocate_with = '{self.schema}', partition_by = "
        booking = {
            "account_id": ("BIGINT NOT NULL", "account(n)"),
            "booking_id": ("BIGINT NOT NULL", f"{FIRST_BOOKING} + n"),
        }
        # Most of an account's bookings go to its regular consignees, and leave from its usual ports.
        consignee = f"""CASE WHEN part(n, 5) < 0.03 THEN NULL WHEN part(n, 5) < 0.3 THEN pick(n, 6, {self.consignees})
                        ELSE pick(account(n) * 1000 + uneven(n, 6, 300), 7, {self.consignees}) END"""
        origin = f"uneven(account(n) * 1000 + uneven(n, 8, 60), 9, {PORTS})"
        is_settled = f"batch = 0 AND n < {self.bookings * 0.97} AND part(k, 10) < 0.93"

        def status(labels: list[str]) -> tuple[str, str]:
            return "TEXT NOT NULL", f"CASE WHEN {is_settled} THEN '{labels[0]}' ELSE {one_of(labels, 'v', 11)} END"

        bookings = booking | {
            "booked_at": ("TIMESTAMP NOT NULL", "booked(n)"),
            "reference": ("TEXT NOT NULL", "'BK' || hex(pick(n, 12, 1000000000000))"),
            "consignee_id": ("BIGINT", consignee),
            "origin_id": ("INTEGER NOT NULL", origin),
            "destination_id": ("INTEGER NOT NULL", f"(uneven(n, 13, {PORTS}) * 7 + 3) % {PORTS}"),
            "carrier_id": ("INTEGER", f"CASE WHEN part(v, 14) > 0.02 THEN uneven(n, 15, {CARRIERS}) END"),
            "commodity_id": ("INTEGER NOT NULL", f"uneven(n, 16, {COMMODITIES})"),
            "rep_id": (
                "INTEGER",
                f"CASE WHEN part(n, 17) > 0.1 THEN pick(account(n) * 4 + uneven(n, 18, 4), 19, {REPS}) END",
            ),
            "mode": ("TEXT NOT NULL", one_of(MODES, "n", 20)),
            "status": status(STATUSES),
            "channel": ("TEXT NOT NULL", one_of(CHANNELS, "n", 21)),
            "incoterm": ("TEXT", f"CASE WHEN part(n, 22) > 0.15 THEN {one_of(INCOTERMS, 'n', 23)} END"),
            "is_hazardous": ("BOOLEAN NOT NULL", "part(n, 24) < 0.04"),
            "containers": ("INTEGER NOT NULL", "1 + uneven(n, 3, 24)"),
            "weight_kg": ("DOUBLE PRECISION", "round(price(n) * (1 + 6 * part(v, 25)), 1)"),
            "revenue": ("DECIMAL(12,2) NOT NULL", "price(n) * (0.95 + 0.1 * part(v, 26))"),
            "cost": ("DECIMAL(12,2) NOT NULL", "price(n) * (0.6 + 0.45 * part(v, 27))"),
        }
        legs = booking | {
            "leg_no": ("INTEGER NOT NULL", "slot + 1"),
            "departs_at": ("TIMESTAMP NOT NULL", "booked(n) + to_minutes(slot * 5760 + pick(k, 30, 5760))"),
            "carrier_id": ("INTEGER", f"uneven(CASE WHEN slot = 0 THEN n ELSE k END, 15, {CARRIERS})"),
            "origin_id": ("INTEGER NOT NULL", f"CASE WHEN slot = 0 THEN {origin} ELSE uneven(k - 1, 31, {PORTS}) END"),
            "destination_id": ("INTEGER NOT NULL", f"uneven(k, 31, {PORTS})"),
            "mode": ("TEXT NOT NULL", one_of(MODES, "k", 32)),
            "status": status(PROGRESS),
            "distance_km": ("INTEGER NOT NULL", "40 + 18000 * pow(part(k, 33), 2)"),
            "transit_hours": ("INTEGER NOT NULL", "2 + 700 * pow(part(k, 33), 2) + pick(v, 34, 48)"),
            "delay_minutes": ("INTEGER", "CASE WHEN part(v, 35) > 0.08 THEN uneven(v, 36, 9000) - 30 END"),
            "co2_kg": ("DOUBLE PRECISION", "round(5 + 900 * part(k, 33) * part(v, 37), 2)"),
            "cost": ("DECIMAL(12,2) NOT NULL", "price(n) * (0.2 + 0.4 * part(v, 38))"),
        }
        days_to_invoice = f"pick(k, 40, least(15, 1 + (DATE '{self.today}' - booked(n)::DATE)))"
        lines = booking | {
            "line_no": ("INTEGER NOT NULL", "slot + 1"),
            "invoiced_on": ("DATE NOT NULL", f"booked(n)::DATE + {days_to_invoice}::INTEGER"),
            "charge_id": ("INTEGER NOT NULL", f"uneven(k, 41, {CHARGE_CODES})"),
            "currency": ("TEXT NOT NULL", one_of(CURRENCIES, "account(n) * 2 + pick(n, 42, 2)", 43)),
            "status": status(PAYMENTS),
            "quantity": ("INTEGER NOT NULL", "1 + uneven(k, 44, 24)"),
            "amount": ("DECIMAL(12,2) NOT NULL", "price(n) * (0.05 + 0.55 * part(v, 45))"),
            "tax": ("DECIMAL(12,2)", "CASE WHEN part(k, 46) < 0.4 THEN price(n) * (0.01 + 0.11 * part(v, 45)) END"),
            "days_to_pay": ("INTEGER", "CASE WHEN part(v, 47) > 0.1 THEN 5 + uneven(v, 48, 150) END"),
        }
        return [
            Table("bookings", "account_id, booking_id, booked_at", layout + "'booked_at'", bookings, numbers, slots=1),
            Table(
                "legs", "account_id, booking_id, leg_no, departs_at", layout + "'departs_at'", legs, numbers, slots=3
            ),
            Table(
                "invoice_lines",
                "account_id, booking_id, line_no, invoiced_on",
                layout + "'invoiced_on'",
                lines,
                numbers,
                slots=5,
            ),
        ]

    def _dimensions(self) -> list[Table]:
        def dimension(table: str, key: str, rows: int, layout: str = "", changes: int = 0, **labels: str) -> Table:
            columns = {key: ("BIGINT NOT NULL" if layout else "INTEGER NOT NULL", "n")}
            columns |= {column: ("TEXT", value) for column, value in labels.items()}
            return Table(table, key, layout or "replicated = true", columns, range(rows), changes=changes)

        def name(*kinds: str) -> str:
            return f"upper(left(md5(n::TEXT), 5)) || ' ' || {one_of(list(kinds), 'n', 50)} || ' ' || n"

        rates = {
            "currency": ("TEXT NOT NULL", f"{CURRENCIES}[n + 1]"),
            "usd_rate": ("DECIMAL(8,4) NOT NULL", "[1, 1.08, 0.14, 1.27, 0.0067, 0.012, 0.74, 0.19][n + 1]"),
        }
        return [
            dimension(
                "accounts",
                "account_id",
                self.accounts,
                f"bucket_by = 'account_id', colocate_with = '{self.schema}'",
                max(self.feed_rows // 500, 1),
                name=name("Trading", "Industries", "Foods", "Retail"),
                segment=one_of(SEGMENTS, "n", 51),
                tier=one_of(TIERS, "v", 52),
                industry="'Industry ' || (10 + uneven(n, 53, 24))",
                country="country(n, 54)",
            ),
            dimension(
                "consignees",
                "consignee_id",
                self.consignees,
                "bucket_by = 'consignee_id'",
                max(self.feed_rows // 100, 1),
                name=name("Stores", "Depot", "Works", "Imports"),
                country="country(n, 55)",
                city="'City ' || uneven(n, 56, 20000)",
                kind=one_of(["Retailer", "Warehouse", "Factory", "Distributor", "Private"], "n", 57),
                risk=one_of(["Low", "Medium", "High"], "v", 58),
            ),
            dimension(
                "ports",
                "port_id",
                PORTS,
                name=name("Harbour", "Terminal", "Airport"),
                country="country(n, 59)",
                region=f"{REGIONS}[1 + uneven(n, 59, {COUNTRIES}) % {len(REGIONS)}]",
            ),
            dimension(
                "carriers",
                "carrier_id",
                CARRIERS,
                name=name("Lines", "Cargo", "Haulage"),
                alliance=one_of(ALLIANCES, "n", 60),
            ),
            dimension(
                "commodities",
                "commodity_id",
                COMMODITIES,
                name=name("goods", "parts"),
                chapter="'Chapter ' || (10 + pick(n, 61, 21))",
            ),
            dimension(
                "reps",
                "rep_id",
                REPS,
                changes=1,
                name="'Rep ' || n",
                team="'Team ' || (10 + pick(v, 62, 30))",
                office="'Office ' || (10 + uneven(n, 63, 12))",
            ),
            dimension(
                "charges",
                "charge_id",
                CHARGE_CODES,
                name=name("fee", "surcharge"),
                category=f"{CHARGES}[1 + n % {len(CHARGES)}]",
            ),
            Table("rates", "currency", "replicated = true", rates, range(len(CURRENCIES))),
        ]
