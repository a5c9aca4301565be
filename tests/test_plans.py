"""Fragmented plans on a real cluster. Each is compared with DuckDB's answer to the query that it stands for."""

import base64
import json
import random
from pathlib import Path

import duckdb
import jsonschema
import psycopg
import pytest
import substrait.dataframe as sub
from psycopg import sql

from cluster import Cluster

EXAMPLES = Path(__file__).parent.parent / "docs" / "plans"
SCHEMA = json.loads((EXAMPLES / "schema.json").read_text())

ACCOUNT = "bucket_by = 'customer_id', buckets = 64, colocate_with = 'account'"
TABLES = {
    "carriers": (
        "carrier_id INTEGER, carrier_name VARCHAR",
        "replicated = true",
        "SELECT i, 'Carrier ' || i FROM range(9) t(i)",
    ),
    "customers": (
        "customer_id BIGINT, segment VARCHAR",
        ACCOUNT,
        "SELECT i, 's' || i % 5 FROM range(200) t(i)",
    ),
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
# The first changes nothing. The others cut every bucket that may be cut, and make workers fetch every output.
SETTINGS = [
    [],
    ["berth.cutting = always"],
    ["berth.cutting = always", "berth.inline_bytes = 0"],
]


@pytest.fixture(scope="module")
def reference(cluster, tmp_path_factory):
    reference = duckdb.connect()
    for name, (columns, layout, rows) in TABLES.items():
        file = tmp_path_factory.mktemp("rows") / f"{name}.parquet"
        reference.execute(
            f"CREATE TABLE {name} ({columns}); INSERT INTO {name} {rows}; COPY {name} TO '{file}'"
        )
        cluster.sql(f"CREATE TABLE {name} ({columns}) WITH ({layout})")
        cluster.load(name, file)
    return reference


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
    ((exported,),) = cluster.sql(
        f"EXPLAIN (FORMAT plan) {query.replace('SEMI JOIN', 'LEFT SEMI JOIN')}"
    )
    check(cluster, reference, json.loads(exported)["fragments"], query)


TOTAL = result("SELECT sum(n) FROM fragment.part")
CLAIMS_BY_CUSTOMER = fragment(
    "c", "SELECT * FROM claims", {"buckets_of": "customers", "by": ["customer_id"]}
)
PLANS = {
    "no input runs once": ([result("SELECT 1 + 1")], "SELECT 2"),
    "a replicated table runs once": (
        [fragment("part", "SELECT count(*) AS n FROM carriers", "gather"), TOTAL],
        "SELECT count(*) FROM carriers",
    ),
    "one bucket may be the result": (
        [
            result(
                "SELECT count(*) FROM carriers LEFT JOIN (SELECT * FROM shipments WHERE customer_id = 5) s USING (carrier_id)"
            )
        ],
        "SELECT count(*) FROM carriers LEFT JOIN (SELECT * FROM shipments WHERE customer_id = 5) s USING (carrier_id)",
    ),
    "no bucket runs once": (
        [
            fragment(
                "part",
                "SELECT count(*) + 1 AS n FROM shipments WHERE customer_id IN (NULL)",
                "gather",
            ),
            TOTAL,
        ],
        "SELECT 1",
    ),
    "an input that is proved empty": (
        [
            CLAIMS_BY_CUSTOMER,
            fragment(
                "part", "SELECT count(*) AS n FROM fragment.c WHERE false", "gather"
            ),
            TOTAL,
        ],
        "SELECT 0",
    ),
    "a bucket is whole without a split": (
        [
            fragment(
                "part",
                "SELECT customer_id, count(*) AS n FROM shipments GROUP BY 1",
                "gather",
            ),
            result("SELECT * FROM fragment.part ORDER BY 1"),
        ],
        "SELECT customer_id, count(*) FROM shipments GROUP BY 1 ORDER BY 1",
    ),
    "shuffled rows reach pruned buckets": (
        [
            CLAIMS_BY_CUSTOMER,
            fragment(
                "part",
                "SELECT count(*) + count(segment) AS n FROM fragment.c"
                " LEFT JOIN customers u ON u.customer_id = c.customer_id AND u.customer_id = 3",
                "gather",
                split={"rows_of": "fragment.c"},
            ),
            TOTAL,
        ],
        "SELECT count(*) + count(*) FILTER (customer_id = 3) FROM claims",
    ),
    "a full join of hashed inputs": (
        [
            fragment("c", "SELECT customer_id FROM claims", {"hash": ["customer_id"]}),
            fragment(
                "U",
                "SELECT customer_id, customer_id AS again FROM customers",
                {"hash": ["Again"]},
            ),
            fragment(
                "part",
                "SELECT count(*) AS n FROM fragment.c FULL JOIN fragment.U ON c.customer_id = again",
                "gather",
            ),
            TOTAL,
        ],
        "SELECT count(*) FROM claims FULL JOIN customers USING (customer_id)",
    ),
    "readers see the same rows": (
        [
            fragment(
                "r",
                "SELECT shipment_id, random() AS x FROM shipments",
                {"hash": ["shipment_id"]},
            ),
            fragment(
                "part",
                "SELECT count(*) AS n FROM fragment.r a JOIN fragment.r b USING (shipment_id, x)",
                "gather",
            ),
            TOTAL,
        ],
        "SELECT count(*) FROM shipments",
    ),
    "a split by columns that the body does not read": (
        [
            fragment(
                "part",
                "SELECT count(*) AS n FROM (SELECT 1 FROM shipments UNION ALL SELECT 1 FROM charges) u",
                "gather",
                split={"by": ["shipment_id"]},
            ),
            TOTAL,
        ],
        "SELECT (SELECT count(*) FROM shipments) + (SELECT count(*) FROM charges)",
    ),
    "a split that repeats the other table": (
        [
            fragment(
                "part",
                "SELECT count(*) + count(segment) AS n FROM shipments LEFT JOIN customers USING (customer_id)",
                "gather",
                split={"rows_of": "shipments"},
            ),
            TOTAL,
        ],
        "SELECT count(*) + count(segment) FROM shipments LEFT JOIN customers USING (customer_id)",
    ),
    "not in a broadcast": (
        [
            fragment("c", "SELECT customer_id FROM claims", "broadcast"),
            fragment(
                "part",
                "SELECT count(*) AS n FROM shipments WHERE shipment_id NOT IN (SELECT * FROM fragment.c)",
                "gather",
            ),
            TOTAL,
        ],
        "SELECT count(*) FROM shipments WHERE shipment_id NOT IN (SELECT customer_id FROM claims)",
    ),
}


@pytest.mark.parametrize("name", PLANS)
def test_plan(cluster, reference, name):
    check(cluster, reference, *PLANS[name])


def test_a_split_is_used(db, reference):
    body = "SELECT count(*) AS n FROM shipments WHERE customer_id = 1"
    plan = [
        fragment("part", body, "gather", split={"by": ["shipment_id"]}),
        result("SELECT n FROM fragment.part"),
    ]
    db.execute("SET berth.cutting = always")
    pieces = [n for (n,) in submit(db, plan)]
    assert len(pieces) > 1
    assert [(sum(pieces),)] == reference.execute(body).fetchall()


def test_filters_prune_buckets(db, reference):
    plan = [
        fragment(
            "part",
            "SELECT count(*) AS n FROM shipments WHERE customer_id IN (1, 2)",
            "gather",
        ),
        TOTAL,
    ]
    explained = "\n".join(line for (line,) in submit(db, plan, "EXPLAIN "))
    assert "2 of 64 buckets" in explained and "read part" in explained


def substrait_plan():
    """Made by substrait-python, which shares no code with DataFusion."""
    shipments = sub.read_named_table(
        "shipments",
        {"origin_port": sub.i32, "customer_id": sub.i64, "shipment_id": sub.i64},
    )
    customers = sub.read_named_table(
        "customers", {"customer_id": sub.i64, "segment": sub.string}
    )
    joined = (
        shipments.filter(sub.col("shipment_id") * 2 > 100)
        .join(
            customers.rename({"customer_id": "id"}),
            sub.col("customer_id") == sub.col("id"),
        )
        .group_by("segment")
        .agg(sub.f.sum(sub.col("shipment_id")).alias("n"))
    )
    merged = sub.read_named_table(
        ["fragment", "joined"], {"segment": sub.string, "n": sub.i64}
    )
    return [
        fragment("joined", joined, "gather"),
        result(
            merged.group_by("segment")
            .agg(sub.f.sum(sub.col("n")).alias("total"))
            .sort("segment")
            .limit(3)
        ),
    ]


def test_substrait_from_another_producer(cluster, reference):
    query = (
        "SELECT segment, sum(shipment_id) FROM shipments JOIN customers USING (customer_id)"
        " WHERE shipment_id * 2 > 100 GROUP BY 1 ORDER BY 1 LIMIT 3"
    )
    check(cluster, reference, substrait_plan(), query)


def test_substrait_overflows_like_sql(db, reference):
    table = sub.read_named_table("shipments", {"shipment_id": sub.i64})
    with pytest.raises(psycopg.errors.NumericValueOutOfRange):
        submit(
            db,
            [
                fragment(
                    "part",
                    table.select((sub.col("shipment_id") * 2**62).alias("n")),
                    "gather",
                ),
                TOTAL,
            ],
        )


def test_damaged_substrait_is_never_an_internal_error(tmp_path):
    """On a cluster of its own, since DataFusion's reader panics on some, which is caught but logged."""
    dice, (first, last) = random.Random(1), substrait_plan()
    with Cluster(tmp_path, workers=1) as cluster, cluster.connect() as db:
        for name, (columns, layout, _) in TABLES.items():
            db.execute(f"CREATE TABLE {name} ({columns}) WITH ({layout})")
        for _ in range(1000):
            damaged = bytearray(base64.b64decode(first["substrait"]))
            damaged[dice.randrange(len(damaged))] = dice.choice(
                [0, 1, 2, 9, 127, dice.randrange(256)]
            )
            try:
                submit(
                    db,
                    [first | {"substrait": base64.b64encode(damaged).decode()}, last],
                    "EXPLAIN ",
                )
            except psycopg.Error as error:
                assert error.sqlstate not in (None, "XX000") and 'fragment "' in str(
                    error
                )


def part(body, output="gather", **more):
    return [fragment("part", body, output, **more), TOTAL]


def hashed(name, column):
    return fragment(name, f"SELECT {column} AS k FROM claims", {"hash": ["k"]})


N = "SELECT count(*) AS n FROM "
BROADCAST = fragment("b", "SELECT customer_id FROM claims", "broadcast")
REFUSED = [
    (
        "cycle: part reads a reads part",
        [*part(N + "fragment.a"), fragment("a", N + "fragment.part", "gather")],
    ),
    ("cycle: part reads part", part(N + "fragment.part")),
    ("the result, which makes a cycle", part(N + "fragment.answer")),
    ("unknown input fragment.absent", part(N + "fragment.absent")),
    ('table "absent" does not exist', part(N + "absent")),
    ("no fragment reads it", [part(N + "claims")[0], result("SELECT 1")]),
    ("another fragment has this id", [part(N + "claims")[0], *part(N + "claims")]),
    ("partitioned differently", part(N + "claims JOIN shipments USING (shipment_id)")),
    (
        "partitioned differently",
        [
            hashed("h", "customer_id"),
            *part(N + "fragment.h JOIN customers ON k = customer_id"),
        ],
    ),
    (
        "partitioned differently",
        [
            hashed("a", "reason"),
            hashed("b", "amount"),
            *part(N + "fragment.a, fragment.b"),
        ],
    ),
    (
        "partitioned differently",
        [CLAIMS_BY_CUSTOMER, *part(N + "fragment.c JOIN claims USING (shipment_id)")],
    ),
    (
        "partitioned differently",
        [
            BROADCAST | {"output": "gather"},
            *part(N + "fragment.b JOIN customers USING (customer_id)"),
        ],
    ),
    (
        "repeat the rows of carriers",
        part(N + "carriers LEFT JOIN shipments USING (carrier_id)"),
    ),
    (
        "repeat the rows of carriers",
        part(N + "shipments FULL JOIN carriers USING (carrier_id)"),
    ),
    (
        "repeat the rows of carriers",
        part(N + "carriers WHERE carrier_id IN (SELECT carrier_id FROM shipments)"),
    ),
    (
        "repeat the rows of fragment.b",
        [
            BROADCAST,
            *part(
                N
                + "(SELECT * FROM fragment.b EXCEPT SELECT customer_id FROM customers) x"
            ),
        ],
    ),
    (
        "an arm of a union",
        [
            BROADCAST,
            *part(
                N
                + "(SELECT customer_id FROM customers UNION ALL SELECT * FROM fragment.b) x"
            ),
        ],
    ),
    ("repeat the rows of a constant", part(N + "shipments UNION ALL SELECT 1")),
    (
        "every piece would repeat the rows of customers",
        part(
            N + "customers LEFT JOIN shipments USING (customer_id)",
            split={"rows_of": "shipments"},
        ),
    ),
    (
        'customers has no column "shipment_id"',
        part(
            N + "customers JOIN shipments USING (customer_id)",
            split={"by": ["shipment_id"]},
        ),
    ),
    (
        "none of its partitioned inputs",
        part(N + "shipments", split={"rows_of": "claims"}),
    ),
    ("no partitioned input to cut", part(N + "carriers", split={"by": ["carrier_id"]})),
    ('has no column "m"', part(N + "claims", {"hash": ["m"]})),
    ("is empty", part(N + "claims", {"hash": []})),
    (
        "carriers is replicated",
        part(N + "claims", {"buckets_of": "carriers", "by": ["n"]}),
    ),
    (
        r"sends by \(text\)",
        part(
            "SELECT reason FROM claims", {"buckets_of": "customers", "by": ["reason"]}
        ),
    ),
    (
        "two columns called",
        part(
            "SELECT * FROM shipments s JOIN charges c ON s.customer_id = c.customer_id"
        ),
    ),
    ("an output must be", part(N + "claims", "scatter")),
    ("an output must be", part(N + "claims", {"hash": ["n"], "by": ["n"]})),
    ("a split must be", part(N + "claims", split="yes")),
    ("unknown field `instances`", part(N + "claims", instances=3)),
    ("needs one body", [{"id": "part", "output": "gather"}, TOTAL]),
    ("not base64", [{"id": "part", "substrait": "?", "output": "gather"}, TOTAL]),
    ("syntax error", part("SELECT count( FROM claims")),
    ("cannot be an INSERT", part("INSERT INTO carriers VALUES (1, 'x')")),
    ("not supported", part("COPY claims TO '/tmp/claims.csv'")),
    (
        "WITH RECURSIVE",
        part("WITH RECURSIVE r(n) AS (SELECT 1 UNION SELECT n FROM r) SELECT * FROM r"),
    ),
]


@pytest.mark.parametrize("message, plan", REFUSED)
def test_refused_with_the_fragments_name(db, reference, message, plan):
    with pytest.raises(psycopg.Error, match=f'fragment "part": .*{message}') as refusal:
        submit(db, plan, "EXPLAIN ")
    assert refusal.value.sqlstate[:2] in ("42", "0A")


@pytest.mark.parametrize(
    "message, plan",
    [
        (
            'fragment "answer": .*would need several',
            [result("SELECT * FROM shipments")],
        ),
        (
            'fragment "answer": .*would need several',
            [hashed("h", "reason"), result("SELECT * FROM fragment.h")],
        ),
        ("no fragment has the output", []),
        (
            '"answer" and "also" both',
            [result("SELECT 1"), fragment("also", "SELECT 2", "result")],
        ),
        (
            "fragment number 1: missing field `id`",
            [{"sql": "SELECT 1", "output": "result"}],
        ),
        ("malformed: .* line 1 column 15", '{"fragments": ['),
        ("malformed: .*expected an object like", "7"),
        ("malformed", '{"fragments": ' + "[" * 100_000),
    ],
    ids=range(8),
)
def test_refused_as_a_whole(db, reference, message, plan):
    with pytest.raises(psycopg.Error, match=message):
        submit(db, plan)


def test_a_long_chain(db, reference):
    chain = [
        fragment(f"f{i}", f"SELECT n + 1 AS n FROM fragment.f{i - 1}", "gather")
        for i in range(1, 300)
    ]
    plan = [
        result("SELECT n FROM fragment.f299"),
        *reversed(chain),
        fragment("f0", "SELECT 0 AS n", "gather"),
    ]
    assert submit(db, plan) == [(299,)]


def test_the_results_columns_are_named_as_in_sql(db, reference):
    plan = json.dumps(
        {"fragments": [result("SELECT count(*), 1 AS a, 2 AS a FROM carriers")]}
    )
    columns = db.execute(sql.SQL("SUBMIT {}").format(plan)).description
    assert [column.name for column in columns] == ["count", "a", "a"]


def test_the_command_line(cluster, reference):
    plan = {"fragments": part(N + "shipments")}
    assert cluster.submit(plan, "--format", "csv").stdout.splitlines()[1:] == ["3000"]
    refused = cluster.submit({"fragments": part(N + "fragment.absent")}, check=False)
    assert refused.returncode != 0 and 'fragment "part"' in refused.stderr
