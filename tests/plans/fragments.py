"""Tables for fragmented plans, and ways to write and submit such plans."""

import base64
import json
from pathlib import Path

import jsonschema
from psycopg import sql

EXAMPLES = Path(__file__).parents[2] / "docs" / "plans"
SCHEMA = json.loads((EXAMPLES / "schema.json").read_text())

ACCOUNT = "bucket_by = 'customer_id', buckets = 64, colocate_with = 'account'"
TABLES = {
    "carriers": (
        "carrier_id INTEGER, carrier_name VARCHAR",
        "replicated = true",
        "SELECT i, 'Carrier ' || i FROM range(9) t(i)",
    ),
    "customers": ("customer_id BIGINT, segment VARCHAR", ACCOUNT, "SELECT i, 's' || i % 5 FROM range(200) t(i)"),
    "shipments": (
        "customer_id BIGINT, shipment_id BIGINT, origin_port INTEGER, carrier_id INTEGER",
        ACCOUNT,
        "SELECT CASE WHEN i % 3 = 0 THEN 1 ELSE i % 211 END, i, i % 17, i % 7 FROM range(3000) t(i)",
    ),
    "charges": (
        "customer_id BIGINT, shipment_id BIGINT, amount DECIMAL(12, 2)",
        ACCOUNT,
        "SELECT customer_id, shipment_id, n + shipment_id / 4 FROM shipments, range(3) t(n) WHERE n < shipment_id % 4",
    ),
    "claims": (
        "shipment_id BIGINT, customer_id INTEGER, filed_on DATE, reason VARCHAR, amount DECIMAL(12, 2)",
        "bucket_by = 'shipment_id', buckets = 16",
        "SELECT i * 5, nullif(i % 230, 7), DATE '2026-11-20' + (i % 31)::int, ['loss', 'delay'][1 + i % 2], i * 1.25"
        " FROM range(500) t(i)",
    ),
}
# The first changes nothing. The others split every bucket that may be split, and make workers fetch every output.
SETTINGS = [[], ["berth.skew_splitting = always"], ["berth.skew_splitting = always", "berth.inline_bytes = 0"]]


def fragment(name, body, output, **more):
    if isinstance(body, str):
        return {"id": name, "sql": body, "output": output, **more}
    encoded = base64.b64encode(body.to_plan().SerializeToString()).decode()
    return {"id": name, "substrait": encoded, "output": output, **more}


def result(body):
    return fragment("answer", body, "result")


def submit(db, plan, prefix=""):
    text = plan if isinstance(plan, str) else json.dumps({"fragments": plan})
    return db.execute(sql.SQL(prefix + "SUBMIT {}").format(text)).fetchall()


def check(cluster, reference, fragments, query):
    jsonschema.validate({"fragments": fragments}, SCHEMA)
    expected = reference.execute(query).fetchall()
    for settings in SETTINGS:
        with cluster.connect() as db:
            for setting in settings:
                db.execute(f"SET {setting}")
            assert submit(db, fragments) == expected, settings


COUNT_OF = "SELECT count(*) AS n FROM "
TOTAL = result("SELECT sum(n) FROM fragment.part")
CLAIMS_BY_CUSTOMER = fragment("c", "SELECT * FROM claims", {"buckets_of": "customers", "by": ["customer_id"]})


def part(body, output="gather", **more):
    """A fragment that gives `n`, and the result that adds those up."""
    return [fragment("part", body, output, **more), TOTAL]
