"""Plans that are refused before anything runs."""

import psycopg
import pytest

from fragments import CLAIMS_BY_CUSTOMER, COUNT_OF, TOTAL, fragment, part, result, submit


def hashed(name, column):
    return fragment(name, f"SELECT {column} AS k FROM claims", {"hash": ["k"]})


BROADCAST = fragment("b", "SELECT customer_id FROM claims", "broadcast")
REFUSED = [
    (
        "cycle: part reads a reads part",
        [*part(COUNT_OF + "fragment.a"), fragment("a", COUNT_OF + "fragment.part", "gather")],
    ),
    ("cycle: part reads part", part(COUNT_OF + "fragment.part")),
    ("the result, which makes a cycle", part(COUNT_OF + "fragment.answer")),
    ("unknown input fragment.absent", part(COUNT_OF + "fragment.absent")),
    ('table "absent" does not exist', part(COUNT_OF + "absent")),
    ("no fragment reads it", [part(COUNT_OF + "claims")[0], result("SELECT 1")]),
    ("another fragment has this id", [part(COUNT_OF + "claims")[0], *part(COUNT_OF + "claims")]),
    ("partitioned differently", part(COUNT_OF + "claims JOIN shipments USING (shipment_id)")),
    (
        "partitioned differently",
        [hashed("h", "customer_id"), *part(COUNT_OF + "fragment.h JOIN customers ON k = customer_id")],
    ),
    (
        "partitioned differently",
        [hashed("a", "reason"), hashed("b", "amount"), *part(COUNT_OF + "fragment.a, fragment.b")],
    ),
    ("partitioned differently", [CLAIMS_BY_CUSTOMER, *part(COUNT_OF + "fragment.c JOIN claims USING (shipment_id)")]),
    (
        "partitioned differently",
        [BROADCAST | {"output": "gather"}, *part(COUNT_OF + "fragment.b JOIN customers USING (customer_id)")],
    ),
    ("repeat the rows of carriers", part(COUNT_OF + "carriers LEFT JOIN shipments USING (carrier_id)")),
    ("repeat the rows of carriers", part(COUNT_OF + "shipments FULL JOIN carriers USING (carrier_id)")),
    ("repeat the rows of carriers", part(COUNT_OF + "carriers WHERE carrier_id IN (SELECT carrier_id FROM shipments)")),
    (
        "repeat the rows of fragment.b",
        [BROADCAST, *part(COUNT_OF + "(SELECT * FROM fragment.b EXCEPT SELECT customer_id FROM customers) x")],
    ),
    (
        "an arm of a union",
        [BROADCAST, *part(COUNT_OF + "(SELECT customer_id FROM customers UNION ALL SELECT * FROM fragment.b) x")],
    ),
    ("repeat the rows of a constant", part(COUNT_OF + "shipments UNION ALL SELECT 1")),
    (
        "every skew split would repeat the rows of customers",
        part(COUNT_OF + "customers LEFT JOIN shipments USING (customer_id)", split={"rows_of": "shipments"}),
    ),
    (
        'customers has no column "shipment_id"',
        part(COUNT_OF + "customers JOIN shipments USING (customer_id)", split={"by": ["shipment_id"]}),
    ),
    ("none of its partitioned inputs", part(COUNT_OF + "shipments", split={"rows_of": "claims"})),
    ("no partitioned input to divide", part(COUNT_OF + "carriers", split={"by": ["carrier_id"]})),
    ('has no column "m"', part(COUNT_OF + "claims", {"hash": ["m"]})),
    ("is empty", part(COUNT_OF + "claims", {"hash": []})),
    ("carriers is replicated", part(COUNT_OF + "claims", {"buckets_of": "carriers", "by": ["n"]})),
    (r"sends by \(text\)", part("SELECT reason FROM claims", {"buckets_of": "customers", "by": ["reason"]})),
    ("two columns called", part("SELECT * FROM shipments s JOIN charges c ON s.customer_id = c.customer_id")),
    ("an output must be", part(COUNT_OF + "claims", "scatter")),
    ("an output must be", part(COUNT_OF + "claims", {"hash": ["n"], "by": ["n"]})),
    ("a split must be", part(COUNT_OF + "claims", split="yes")),
    ("unknown field `instances`", part(COUNT_OF + "claims", instances=3)),
    ("needs one body", [{"id": "part", "output": "gather"}, TOTAL]),
    ("not base64", [{"id": "part", "substrait": "?", "output": "gather"}, TOTAL]),
    ("syntax error", part("SELECT count( FROM claims")),
    ("cannot be an INSERT", part("INSERT INTO carriers VALUES (1, 'x')")),
    ("not supported", part("COPY claims TO '/tmp/claims.csv'")),
    ("WITH RECURSIVE", part("WITH RECURSIVE r(n) AS (SELECT 1 UNION SELECT n FROM r) SELECT * FROM r")),
]


@pytest.mark.parametrize("message, plan", REFUSED)
def test_refused_with_the_fragments_name(db, reference, message, plan):
    with pytest.raises(psycopg.Error, match=f'fragment "part": .*{message}') as refusal:
        submit(db, plan, "EXPLAIN ")
    assert refusal.value.sqlstate[:2] in ("42", "0A")


@pytest.mark.parametrize(
    "message, plan",
    [
        ('fragment "answer": .*would need several', [result("SELECT * FROM shipments")]),
        ('fragment "answer": .*would need several', [hashed("h", "reason"), result("SELECT * FROM fragment.h")]),
        ("no fragment has the output", []),
        ('"answer" and "also" both', [result("SELECT 1"), fragment("also", "SELECT 2", "result")]),
        ("fragment number 1: missing field `id`", [{"sql": "SELECT 1", "output": "result"}]),
        ("malformed: .* line 1 column 15", '{"fragments": ['),
        ("malformed: .*expected an object like", "7"),
        ("malformed", '{"fragments": ' + "[" * 100_000),
    ],
    ids=range(8),
)
def test_refused_as_a_whole(db, reference, message, plan):
    with pytest.raises(psycopg.Error, match=message):
        submit(db, plan)
