"""The network's dashboards, in SQL that Berth, DuckDB and ClickHouse share."""

import hashlib
import random
import uuid
from datetime import timedelta

from charging.tables import COUNTRIES, END, FLEETS, PLUGS, SEGMENTS, START, WORDS

WITH_SITES = "sessions s JOIN sites p ON p.site_id = s.site_id"
WITH_FLEETS = "sessions s JOIN fleets f ON f.fleet_id = s.fleet_id"
WINDOW = "started_at >= '{first}' AND started_at < '{end}'"

# Name, class, weight and text.
SHAPES = [
    ("fleet_totals", "recent", 12, """
        SELECT count(*), sum(energy_kwh), sum(total), avg(charging_s), count(DISTINCT driver_id), max(peak_kw)
        FROM sessions WHERE fleet_id = {fleet} AND started_at >= '{weeks_ago}'"""),
    ("fleet_by_day", "recent", 12, """
        SELECT CAST(started_at AS DATE) AS d, plug, sum(energy_kwh), sum(energy_fee + coalesce(idle_fee, 0))
        FROM sessions WHERE fleet_id = {fleet} AND started_at >= '{weeks_ago}' GROUP BY 1, 2 ORDER BY 1, 2"""),
    ("fleet_latest", "recent", 7, f"""
        SELECT session_id, started_at, site_name, outcome, energy_kwh, total, driver_remark FROM {WITH_SITES}
        WHERE fleet_id = {{fleet}} AND started_at >= '{{weeks_ago}}' ORDER BY started_at DESC, session_id LIMIT 25"""),
    ("manager_fleets", "recent", 6, f"""
        SELECT fleet_name, count(*), sum(total), sum(energy_fee - grid_cost) FROM {WITH_FLEETS}
        WHERE manager_id = {{manager}} AND started_at >= '{{weeks_ago}}' GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 20"""),
    ("load_by_hour", "recent", 7, """
        SELECT date_trunc('hour', started_at) AS h, count(*), sum(energy_kwh), avg(mean_kw)
        FROM sessions WHERE started_at >= '{days_ago}' AND country = '{country}' GROUP BY 1 ORDER BY 1"""),
    ("faults_by_firmware", "recent", 6, """
        SELECT firmware, protocol, count(*), sum(CASE WHEN outcome = 'faulted' THEN 1 ELSE 0 END), avg(signal_dbm)
        FROM sessions WHERE started_at >= '{days_ago}' GROUP BY 1, 2 ORDER BY 4 DESC, 1, 2 LIMIT 30"""),
    ("busiest_towns", "recent", 6, f"""
        SELECT town, count(*), sum(total), count(DISTINCT charger_serial), avg(queue_s) FROM {WITH_SITES}
        WHERE started_at >= '{{weeks_ago}}' AND setting IN ('motorway', 'retail')
        GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 15"""),
    ("power_by_maker", "recent", 4, """
        SELECT coalesce(maker, 'unknown') AS made_by, count(*), percentile_cont(0.9) WITHIN GROUP (ORDER BY peak_kw)
        FROM sessions s LEFT JOIN models m ON m.model_id = s.model_id
        WHERE started_at >= '{weeks_ago}' AND plug = '{plug}' GROUP BY 1 ORDER BY 1"""),
    ("fleet_by_month", "trend", 5, """
        SELECT date_trunc('month', started_at) AS m, count(*), sum(total), sum(carbon_grams) / sum(energy_kwh)
        FROM sessions WHERE fleet_id = {fleet} AND started_at >= '{years_ago}' GROUP BY 1 ORDER BY 1"""),
    ("segment_by_quarter", "trend", 2, f"""
        SELECT date_trunc('quarter', started_at) AS q, tariff_kind, sum(energy_fee), sum(grid_cost)
        FROM {WITH_FLEETS} JOIN tariffs t ON t.tariff_id = s.tariff_id
        WHERE segment = '{{segment}}' AND started_at >= '{{years_ago}}' GROUP BY 1, 2 ORDER BY 1, 2"""),
    ("network_by_month", "trend", 2, """
        SELECT date_trunc('month', started_at) AS m, currency, sum(total), sum(energy_kwh), count(fault_code)
        FROM sessions WHERE started_at >= '{years_ago}' GROUP BY 1, 2 ORDER BY 1, 2"""),
    ("growth", "trend", 1, """
        SELECT m, kwh, sum(kwh) OVER (ORDER BY m) FROM (
          SELECT date_trunc('month', started_at) AS m, sum(energy_kwh) AS kwh FROM sessions
          WHERE country = '{country}' AND is_smart AND started_at >= '{years_ago}' GROUP BY 1) months ORDER BY 1"""),
    ("cost_centres", "drill", 6, f"""
        SELECT coalesce(cost_centre, 'none') AS centre, count(*), sum(total), sum(rebate) FROM sessions
        WHERE fleet_id = {{fleet}} AND {WINDOW} AND energy_kwh > {{kwh}} GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 40"""),
    ("site_faults", "drill", 5, f"""
        SELECT session_id, charger_serial, fault_code, stop_reason, support_note FROM sessions
        WHERE site_id IN ({{sites}}) AND {WINDOW} AND fault_code IS NOT NULL ORDER BY 1 LIMIT 100"""),
    ("roaming", "drill", 5, f"""
        SELECT roaming_partner, count(*), sum(roaming_fee), min(price_kwh), max(idle_s) FROM sessions
        WHERE {WINDOW} AND country = '{{country}}' AND roaming_partner IS NOT NULL AND total >= {{kwh}}.50
        GROUP BY 1 HAVING count(*) > 1 ORDER BY 1"""),
    ("one_session", "lookup", 7, "SELECT * FROM sessions WHERE session_uuid = '{session}'"),
    ("receipt", "lookup", 4, f"""
        SELECT started_at, ended_at, site_name, town, energy_kwh, total, invoice_number FROM {WITH_SITES}
        WHERE session_uuid = '{{session}}'"""),
    ("complaints", "adhoc", 1, """
        SELECT plug, count(*), avg(stars) FROM sessions
        WHERE driver_remark LIKE '%{phrase}%' AND started_at >= '{years_ago}' GROUP BY 1 ORDER BY 1"""),
    ("cold_weather", "adhoc", 1, """
        SELECT floor(air_celsius / 5) AS band, count(*), avg(mean_kw / peak_kw), stddev_samp(energy_kwh)
        FROM sessions WHERE air_celsius > 0 AND battery_before < {kwh} AND started_at >= '{years_ago}'
        GROUP BY 1 HAVING count(*) > 1 ORDER BY 1"""),
    ("loyal_drivers", "adhoc", 1, """
        SELECT countries, count(*), sum(spent) FROM (
          SELECT driver_id, count(DISTINCT country) AS countries, sum(total) AS spent FROM sessions
          WHERE started_at >= '{years_ago}' AND plug = '{plug}' GROUP BY 1) drivers GROUP BY 1 ORDER BY 1"""),
]  # fmt: skip


def variant(text: str, draw: random.Random, sessions: int, seed: int) -> str:
    first = START + timedelta(draw.randrange((END - START).days - 90))
    return " ".join(text.split()).format(
        fleet=int(FLEETS * draw.random() ** 4),
        manager=draw.randrange(150),
        sites=", ".join(str(draw.randrange(3000)) for _ in range(5)),
        country=draw.choice(COUNTRIES[:8]),
        plug=draw.choice(PLUGS),
        segment=draw.choice(SEGMENTS),
        phrase=" ".join(draw.sample(WORDS, 2)),
        kwh=draw.randrange(5, 40),
        days_ago=END - timedelta(draw.randint(1, 7)),
        weeks_ago=END - timedelta(draw.randint(7, 45)),
        years_ago=END.replace(year=END.year - draw.randint(2, 5), month=draw.randint(1, 12)),
        first=first,
        end=first + timedelta(draw.randint(7, 90)),
        session=uuid.UUID(hashlib.md5(f"{draw.randrange(sessions)}-1-{seed}".encode()).hexdigest()),
    )
