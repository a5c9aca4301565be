"""Five years of a network of chargers for electric cars, as DuckDB's expressions of a row's number `i`.

`u(i, n)` is the row's nth even draw from 0 to 1, `below(i, n, size)` a whole one, and `few` one that favours small numbers."""

from dataclasses import dataclass
from datetime import date

START, END = date(2022, 1, 1), date(2027, 1, 1)
SESSIONS = 8_000_000
FLEETS, SITES, MODELS, TARIFFS = 6000, 30_000, 400, 60
COUNTRIES = ["DE", "FR", "NL", "GB", "NO", "SE", "IT", "ES", "BE", "DK", "AT", "CH", "PL", "PT", "FI", "IE"]
PLUGS = ["CCS2", "Type2", "CHAdeMO", "NACS", "MCS"]
SEGMENTS = ["delivery", "taxi", "company cars", "rental", "municipal", "car sharing"]
WORDS = """cable stuck screen blank card refused slow charge bay blocked van restart app timeout connector hot rain light
broken barrier closed refund asked driver called again remote reset helped technician sent fuse tripped vandalism""".split()

MACROS = """
CREATE MACRO u(i, n) AS (hash(hash(i * 256 + n) // 2 + {seed}) >> 11) / 9007199254740992;
CREATE MACRO below(i, n, size) AS floor(size * u(i, n))::BIGINT;
CREATE MACRO few(i, n, size) AS floor(size * u(i, n) ** 3)::BIGINT;
CREATE MACRO pick(i, n, choices) AS choices[1 + few(i, n, len(choices))];
CREATE MACRO rarely(i, n, share, it) AS CASE WHEN u(i, n) < share THEN it END;
CREATE MACRO id(i, n) AS md5(concat(i, '-', n, '-', {seed}))::UUID::VARCHAR;
"""


@dataclass
class Table:
    rows: int
    layout: str
    # A line for each column: `name TYPE = expression`. An expression may use the columns above it.
    text: str

    @property
    def columns(self) -> list[tuple[str, ...]]:
        halves = (line.strip().split(" = ", 1) for line in self.text.strip().splitlines())
        return [(*declared.split(" ", 1), expression) for declared, expression in halves]

    @property
    def declaration(self) -> str:
        return ", ".join(f"{name} {kind}" for name, kind, _ in self.columns)

    def select(self, first: int, end: int) -> str:
        cells = (f"({it})::{kind.replace('UUID', 'TEXT')} AS {name}" for name, kind, it in self.columns)
        return f"SELECT {', '.join(cells)} FROM range({first}, {end}) numbers(i)"


def sentence(draw: int, words: int) -> str:
    return f"concat_ws(' ', {', '.join(f'pick(i, {draw + at}, {WORDS})' for at in range(words))})"


def tables(scale: float) -> dict[str, Table]:
    rows, span_s = round(SESSIONS * scale), (END - START).days * 86400
    sessions = f"""
        session_id BIGINT = 7000000000 + i
        session_uuid UUID = id(i, 1)
        fleet_id INTEGER = floor({FLEETS} * u(i, 2) ** 4)
        started_at TIMESTAMP = TIMESTAMP '{START}' + to_seconds(floor({span_s} * (i / {rows}) ** 0.7))
        site_id INTEGER = (fleet_id * 37 + few(i, 3, 2000)) % {SITES}
        charger_serial TEXT = 'CP-' || site_id || '-' || below(i, 4, 6)
        socket SMALLINT = 1 + few(i, 5, 4)
        country TEXT = pick(site_id, 200, {COUNTRIES})
        driver_id BIGINT = fleet_id::BIGINT * 100000 + few(i, 6, 20 + 50000 // (1 + fleet_id))
        driver_uuid UUID = id(driver_id, 7)
        vin TEXT = rarely(i, 8, 0.6, upper(left(md5(driver_id::TEXT), 17)))
        model_id SMALLINT = rarely(i, 9, 0.85, few(driver_id, 10, {MODELS}))
        tariff_id SMALLINT = few(i, 11, {TARIFFS})
        plug TEXT = pick(i, 12, {PLUGS})
        login TEXT = pick(i, 13, ['rfid', 'app', 'plug and charge', 'bank card', 'remote'])
        outcome TEXT = CASE WHEN u(i, 14) < 0.9 THEN 'completed' ELSE pick(i, 15, ['aborted', 'faulted', 'refused']) END
        stop_reason TEXT = pick(i, 16, ['full', 'driver', 'limit', 'remote', 'unplugged', 'power loss', 'emergency'])
        fault_code TEXT = CASE WHEN outcome <> 'completed' THEN 'E' || (100 + few(i, 17, 180)) END
        firmware TEXT = concat(year(started_at) - 2020, '.', few(i, 18, 12), '.', few(i, 19, 6))
        protocol TEXT = pick(i, 20, ['ocpp1.6', 'ocpp2.0.1', 'ocpp2.1'])
        roaming_partner TEXT = rarely(i, 21, 0.22, 'partner ' || few(i, 22, 140))
        app_version TEXT = CASE WHEN login = 'app' THEN concat(year(started_at) - 2015, '.', few(i, 23, 30)) END
        currency TEXT = CASE country WHEN 'GB' THEN 'GBP' WHEN 'NO' THEN 'NOK' WHEN 'SE' THEN 'SEK' ELSE 'EUR' END
        charging_s INTEGER = 240 + few(i, 24, 30000)
        idle_s INTEGER = rarely(i, 25, 0.35, few(i, 26, 20000))
        queue_s INTEGER = rarely(i, 27, 0.1, few(i, 28, 2400))
        ended_at TIMESTAMP = started_at + to_seconds(charging_s + coalesce(idle_s, 0))
        reserved_at TIMESTAMP = rarely(i, 29, 0.06, started_at - to_seconds(below(i, 30, 7200)))
        billed_on DATE = rarely(i, 31, 0.93, last_day(started_at) + 3)
        energy_kwh DOUBLE PRECISION = round(0.5 + 95 * u(i, 32) * u(i, 33), 3)
        meter_start_wh BIGINT = below(i, 34, 900000000)
        meter_stop_wh BIGINT = meter_start_wh + 1000 * energy_kwh
        peak_kw DOUBLE PRECISION = 7 + 340 * u(i, 35) ** 2
        mean_kw DOUBLE PRECISION = peak_kw * (0.4 + u(i, 36) / 2)
        volts SMALLINT = pick(i, 37, [400, 230, 800, 1000])
        peak_amps DOUBLE PRECISION = round(1000 * peak_kw / volts, 1)
        battery_before SMALLINT = rarely(i, 38, 0.55, below(i, 39, 70))
        battery_after SMALLINT = battery_before + below(i, 40, 31)
        battery_celsius DOUBLE PRECISION = rarely(i, 41, 0.2, round(10 + 40 * u(i, 42), 1))
        air_celsius DOUBLE PRECISION = rarely(i, 43, 0.8, round(20 * u(i, 44) - 11 * cos(dayofyear(started_at) / 58), 1))
        carbon_grams DOUBLE PRECISION = rarely(i, 45, 0.7, energy_kwh * (20 + 500 * u(i, 46)))
        solar_share DOUBLE PRECISION = rarely(i, 47, 0.12, u(i, 48))
        signal_dbm SMALLINT = rarely(i, 49, 0.65, -50 - below(i, 50, 60))
        odometer_km INTEGER = rarely(i, 51, 0.3, few(i, 52, 400000))
        retries SMALLINT = few(i, 53, 3)
        price_kwh DECIMAL(8,4) = 0.19 + tariff_id / 100 + below(i, 54, 40) / 2000
        energy_fee DECIMAL(12,2) = energy_kwh * price_kwh
        idle_fee DECIMAL(12,2) = CASE WHEN idle_s > 900 THEN idle_s / 600 END
        roaming_fee DECIMAL(12,2) = CASE WHEN roaming_partner IS NOT NULL THEN 0.35 + energy_fee / 20 END
        rebate DECIMAL(12,2) = rarely(i, 55, 0.15, energy_fee / 10)
        tax_rate DECIMAL(5,3) = 0.17 + below(site_id, 56, 9) / 100
        total DECIMAL(14,2) = (energy_fee + coalesce(idle_fee, 0) - coalesce(rebate, 0)) * (1 + tax_rate)
        grid_cost DECIMAL(14,4) = energy_kwh * (0.05 + u(i, 57) / 5)
        refund DECIMAL(12,2) = rarely(i, 58, 0.01, total)
        invoice_number TEXT = 'INV-' || strftime(billed_on, '%Y%m') || '-' || fleet_id
        payment_uuid UUID = rarely(i, 59, 0.25, id(i, 60))
        voucher TEXT = rarely(i, 61, 0.04, 'GO' || few(i, 62, 3000))
        cost_centre TEXT = rarely(i, 63, 0.5, 'CC' || (1000 + few(driver_id, 64, 300)))
        is_smart BOOLEAN = u(i, 65) < 0.3
        is_private BOOLEAN = rarely(i, 66, 0.4, u(i, 67) < 0.2)
        stars SMALLINT = rarely(i, 68, 0.08, 5 - few(i, 69, 5))
        driver_remark TEXT = rarely(i, 70, 0.12, {sentence(100, 9)})
        support_note TEXT = rarely(i, 71, 0.03, {sentence(120, 22)})
    """
    fleets = f"""
        fleet_id INTEGER = i
        fleet_name TEXT = 'Fleet ' || upper(left(id(i, 210), 8))
        segment TEXT = pick(i, 211, {SEGMENTS})
        manager_id INTEGER = below(i, 212, 150)
    """
    sites = f"""
        site_id INTEGER = i
        site_name TEXT = 'Site ' || upper(left(id(i, 220), 8))
        town TEXT = pick(i, 200, {COUNTRIES}) || ' town ' || few(i, 221, 90)
        setting TEXT = pick(i, 222, ['street', 'depot', 'motorway', 'retail', 'office', 'hotel'])
        grid_kw INTEGER = 50 * (1 + few(i, 223, 60))
    """
    models = """
        model_id SMALLINT = i
        maker TEXT = 'Maker ' || below(i, 230, 35)
        body TEXT = pick(i, 231, ['car', 'van', 'lorry', 'bus'])
    """
    tariffs = """
        tariff_id SMALLINT = i
        tariff_kind TEXT = pick(i, 240, ['flat', 'by hour', 'spot', 'contract'])
    """
    by_fleet = "bucket_by = 'fleet_id', buckets = 56, colocate_with = 'fleet'"
    return {
        "sessions": Table(rows, f"{by_fleet}, partition_by = 'started_at'", sessions),
        "fleets": Table(FLEETS, by_fleet, fleets),
        "sites": Table(SITES, "replicated = true", sites),
        "models": Table(MODELS, "replicated = true", models),
        "tariffs": Table(TARIFFS, "replicated = true", tariffs),
    }
