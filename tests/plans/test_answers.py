"""Each plan is compared with DuckDB's answer to the query that it stands for."""

import json
import re

import jsonschema
import pytest
from psycopg import sql

from fragments import CLAIMS_BY_CUSTOMER, COUNT_OF, EXAMPLES, SCHEMA, check, fragment, part, result, submit


@pytest.mark.parametrize(
    "name, query",
    [
        (
            "bucket_shuffle",
            "SELECT segment, sum(amount) FROM claims JOIN customers USING (customer_id)"
            " WHERE filed_on >= DATE '2026-12-01' GROUP BY 1 ORDER BY 2 DESC",
        ),
        (
            "split_join",
            "SELECT carrier_name, sum(amount) FROM shipments JOIN charges USING (customer_id, shipment_id)"
            " JOIN carriers USING (carrier_id) GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
        ),
        (
            "broadcast",
            "SELECT origin_port, count(*) FROM shipments SEMI JOIN (SELECT * FROM claims WHERE reason = 'loss'"
            " AND filed_on >= DATE '2026-12-01') USING (shipment_id) GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
        ),
    ],
)
def test_the_documented_examples(cluster, reference, name, query):
    plan = json.loads((EXAMPLES / f"{name}.json").read_text())
    jsonschema.validate(plan, SCHEMA)
    check(cluster, reference, plan["fragments"], query)
    check(cluster, reference, plan["fragments"][::-1], query)
    ((exported,),) = cluster.sql(f"EXPLAIN (FORMAT plan) {query.replace('SEMI JOIN', 'LEFT SEMI JOIN')}")
    check(cluster, reference, json.loads(exported)["fragments"], query)


PLANS = {
    "no input runs once": ([result("SELECT 1 + 1")], "SELECT 2"),
    "a replicated table runs once": (part("SELECT count(*) AS n FROM carriers"), "SELECT count(*) FROM carriers"),
    "one bucket may be the result": (
        [
            result(
                "SELECT count(*) FROM carriers LEFT JOIN (SELECT * FROM shipments WHERE customer_id = 5) s USING (carrier_id)"
            )
        ],
        "SELECT count(*) FROM carriers LEFT JOIN (SELECT * FROM shipments WHERE customer_id = 5) s USING (carrier_id)",
    ),
    "no bucket runs once": (part("SELECT count(*) + 1 AS n FROM shipments WHERE customer_id IN (NULL)"), "SELECT 1"),
    "an input that is proved empty": (
        [CLAIMS_BY_CUSTOMER, *part("SELECT count(*) AS n FROM fragment.c WHERE false")],
        "SELECT 0",
    ),
    "a bucket is whole without a split": (
        [
            fragment("part", "SELECT customer_id, count(*) AS n FROM shipments GROUP BY 1", "gather"),
            result("SELECT * FROM fragment.part ORDER BY 1"),
        ],
        "SELECT customer_id, count(*) FROM shipments GROUP BY 1 ORDER BY 1",
    ),
    "shuffled rows reach pruned buckets": (
        [
            CLAIMS_BY_CUSTOMER,
            *part(
                "SELECT count(*) + count(segment) AS n FROM fragment.c"
                " LEFT JOIN customers u ON u.customer_id = c.customer_id AND u.customer_id = 3",
                split={"rows_of": "fragment.c"},
            ),
        ],
        "SELECT count(*) + count(*) FILTER (customer_id = 3) FROM claims",
    ),
    "a full join of hashed inputs": (
        [
            fragment("c", "SELECT customer_id FROM claims", {"hash": ["customer_id"]}),
            fragment("U", "SELECT customer_id, customer_id AS again FROM customers", {"hash": ["Again"]}),
            *part("SELECT count(*) AS n FROM fragment.c FULL JOIN fragment.U ON c.customer_id = again"),
        ],
        "SELECT count(*) FROM claims FULL JOIN customers USING (customer_id)",
    ),
    "readers see the same rows": (
        [
            fragment("r", "SELECT shipment_id, random() AS x FROM shipments", {"hash": ["shipment_id"]}),
            *part("SELECT count(*) AS n FROM fragment.r a JOIN fragment.r b USING (shipment_id, x)"),
        ],
        "SELECT count(*) FROM shipments",
    ),
    "a split by columns that the body does not read": (
        part(
            "SELECT count(*) AS n FROM (SELECT 1 FROM shipments UNION ALL SELECT 1 FROM charges) u",
            split={"by": ["shipment_id"]},
        ),
        "SELECT (SELECT count(*) FROM shipments) + (SELECT count(*) FROM charges)",
    ),
    "a split that repeats the other table": (
        part(
            "SELECT count(*) + count(segment) AS n FROM shipments LEFT JOIN customers USING (customer_id)",
            split={"rows_of": "shipments"},
        ),
        "SELECT count(*) + count(segment) FROM shipments LEFT JOIN customers USING (customer_id)",
    ),
    "not in a broadcast": (
        [
            fragment("c", "SELECT customer_id FROM claims", "broadcast"),
            *part("SELECT count(*) AS n FROM shipments WHERE shipment_id NOT IN (SELECT * FROM fragment.c)"),
        ],
        "SELECT count(*) FROM shipments WHERE shipment_id NOT IN (SELECT customer_id FROM claims)",
    ),
}


@pytest.mark.parametrize("name", PLANS)
def test_plan(cluster, reference, name):
    check(cluster, reference, *PLANS[name])


def test_a_split_is_used(db, reference):
    body = "SELECT count(*) AS n FROM shipments WHERE customer_id = 1"
    plan = part(body, split={"by": ["shipment_id"]})
    db.execute("SET berth.skew_splitting = always")
    splits = re.findall(r"(\d+) skew splits", str(submit(db, plan, "EXPLAIN ANALYZE ")))
    assert sum(map(int, splits)) > 1
    assert submit(db, plan) == reference.execute(body).fetchall()


def test_filters_prune_buckets(db, reference):
    plan = part("SELECT count(*) AS n FROM shipments WHERE customer_id IN (1, 2)")
    explained = "\n".join(line for (line,) in submit(db, plan, "EXPLAIN "))
    assert "2 of 64 buckets" in explained and "read part" in explained


def test_a_long_chain(db, reference):
    chain = [fragment(f"f{i}", f"SELECT n + 1 AS n FROM fragment.f{i - 1}", "gather") for i in range(1, 300)]
    plan = [result("SELECT n FROM fragment.f299"), *reversed(chain), fragment("f0", "SELECT 0 AS n", "gather")]
    assert submit(db, plan) == [(299,)]


def test_the_results_columns_are_named_as_in_sql(db, reference):
    plan = json.dumps({"fragments": [result("SELECT count(*), 1 AS a, 2 AS a FROM carriers")]})
    columns = db.execute(sql.SQL("SUBMIT {}").format(plan)).description
    assert [column.name for column in columns] == ["count", "a", "a"]


def test_the_command_line(cluster, reference):
    plan = {"fragments": part(COUNT_OF + "shipments")}
    assert cluster.submit(plan, "--format", "csv").stdout.splitlines()[1:] == ["3000"]
    refused = cluster.submit({"fragments": part(COUNT_OF + "fragment.absent")}, check=False)
    assert refused.returncode != 0 and 'fragment "part"' in refused.stderr


def test_a_plan_is_read_in_the_sessions_time_zone(db):
    db.execute("CREATE TABLE arrivals AS SELECT timestamptz '2026-03-28 23:30:00+00' AS at")
    db.execute("SET TIME ZONE 'Europe/Oslo'")
    query = "SELECT at::date::text AS day, extract(hour FROM at + interval '1 day') AS hour FROM arrivals"
    query += " WHERE at > '2026-03-29 00:15'"
    assert submit(db, [fragment("part", query, "gather"), result("SELECT * FROM fragment.part")]) == [("2026-03-29", 0)]
