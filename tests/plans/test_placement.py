"""A plan gives what one machine would, wherever it runs, or is refused before it runs."""

import json
import os
import random
from collections import Counter

import psycopg
import pytest

from cluster import ask
from fragments import COUNT_OF, fragment, part, result, submit
from known_bugs import expect, known_bug

SEED = int(os.environ.get("BERTH_TEST_SEED", "1"))
PLANS = int(os.environ.get("BERTH_TEST_STATEMENTS", "400"))
WIDE = "SET berth.width = widest; SET berth.skew_splitting = always"
PORTS = "SELECT origin_port AS p, count(*) AS n FROM shipments GROUP BY 1"
FIRST = "SELECT shipment_id AS n FROM shipments ORDER BY 1 LIMIT 3"
RANKED = "SELECT p, n FROM (SELECT p, n, rank() OVER (PARTITION BY p ORDER BY n) AS r FROM {}) x WHERE r <= {}"
SHIPPED = "(SELECT origin_port AS p, shipment_id AS n FROM shipments) s"
FIFTH = "(SELECT * FROM customers WHERE customer_id = 5)"
BY_PORT = {"split": {"by": ["origin_port"]}}


def two(first, last, **more):
    return [fragment("part", first, "gather", **more), result(last)]


def on_one_machine(fragments):
    *earlier, last = [each["sql"].replace("fragment.", "") for each in fragments]
    return "WITH " + ", ".join(f"{each['id']} AS ({sql})" for each, sql in zip(fragments, earlier)) + f" {last}"


REFUSED = [
    ("a join", part(COUNT_OF + "shipments a JOIN shipments b USING (shipment_id)")),
    ("a join", part(COUNT_OF + "shipments s JOIN customers c ON s.customer_id + 1 = c.customer_id")),
    ("a join", part(COUNT_OF + "shipments s LEFT JOIN customers c ON s.shipment_id = c.customer_id")),
    ("an aggregate", part(COUNT_OF + "shipments WHERE shipment_id > (SELECT avg(shipment_id) FROM shipments)")),
    ("a join", part(COUNT_OF + "shipments WHERE customer_id NOT IN (SELECT nullif(customer_id, 3) FROM customers)")),
    (
        "another skew split",
        part(COUNT_OF + "shipments JOIN charges USING (customer_id)", split={"by": ["shipment_id"]}),
    ),
    ("a join", part(COUNT_OF + f"shipments s LEFT JOIN {FIFTH} c USING (customer_id) LEFT JOIN {FIFTH} d ON true")),
    ("a join", part(COUNT_OF + "claims a JOIN claims b ON a.shipment_id::real::text = b.shipment_id::float8::text")),
    (
        "order of its rows",
        part(COUNT_OF + "shipments, (SELECT any_value(carrier_id) FROM carriers) c (x) WHERE x = carrier_id"),
    ),
    (
        "an aggregate",
        two(COUNT_OF + "shipments WHERE customer_id = 1 AND origin_port = 2", "TABLE fragment.part", **BY_PORT),
    ),
    ("a window", part("SELECT rank() OVER (PARTITION BY origin_port ORDER BY shipment_id) AS n FROM shipments")),
    ("OFFSET", two(FIRST + " OFFSET 1", "SELECT n FROM fragment.part ORDER BY 1 LIMIT 3")),
    ("a LIMIT over carriers", part(COUNT_OF + "shipments JOIN (TABLE carriers LIMIT 2) c USING (carrier_id)")),
    ("volatile", part(COUNT_OF + "shipments JOIN (SELECT * FROM carriers WHERE random() < 0.5) c USING (carrier_id)")),
    ('an aggregate in fragment "part"', two(PORTS, "TABLE fragment.part")),
    ('an aggregate in fragment "part"', two(PORTS, "SELECT max(n) FROM fragment.part")),
    ('an aggregate in fragment "part"', two(PORTS, "SELECT count(*) FROM fragment.part")),
    ('an aggregate in fragment "part"', two(PORTS, "SELECT sum(n) FROM fragment.part WHERE n > 1")),
    ('an aggregate in fragment "part"', two(PORTS, "SELECT sum(n + 1) FROM fragment.part")),
    ('an aggregate in fragment "part"', two(PORTS + " HAVING count(*) > 1", "SELECT sum(n) FROM fragment.part")),
    ('an aggregate in fragment "part"', two(PORTS + " ORDER BY 2 LIMIT 3", "SELECT min(p) FROM fragment.part")),
    ('a DISTINCT or GROUP BY in fragment "part"', part("SELECT count(DISTINCT origin_port) AS n FROM shipments")),
    ('an aggregate in fragment "part"', part("SELECT avg(origin_port) AS n FROM shipments")),
    (
        'a DISTINCT or GROUP BY in fragment "part"',
        part("SELECT count(DISTINCT customer_id) AS n FROM shipments", **BY_PORT),
    ),
    ('a DISTINCT or GROUP BY in fragment "part"', part("SELECT DISTINCT origin_port AS n FROM shipments")),
    ('a LIMIT in fragment "part"', part(FIRST)),
    ('a LIMIT in fragment "part"', two(FIRST, "SELECT n FROM fragment.part ORDER BY 1 LIMIT 4")),
    ('a LIMIT in fragment "part"', two(FIRST, "SELECT n FROM fragment.part ORDER BY 1 DESC LIMIT 3")),
    ('a LIMIT in fragment "part"', two(FIRST, "SELECT n FROM fragment.part WHERE n > 1 ORDER BY 1 LIMIT 3")),
    ('a rank in fragment "part"', two(RANKED.format(SHIPPED, 2), RANKED.format("fragment.part", 3))),
]
LATEST = "SELECT carrier_name FROM carriers k WHERE k.carrier_id < s.origin_port ORDER BY carrier_id DESC LIMIT 1"
ACCEPTED = [
    two(PORTS, "SELECT p, sum(n) FROM fragment.part WHERE p > 2 GROUP BY 1"),
    two(PORTS, "SELECT sum(n * p), sum(CASE WHEN p > 3 THEN n ELSE 0 END), count(DISTINCT p) FROM fragment.part"),
    two(PORTS + " ORDER BY 1 LIMIT 3", "SELECT p, sum(n) FROM fragment.part GROUP BY 1 ORDER BY 1 LIMIT 3"),
    two(PORTS.replace("BY 1", "BY ROLLUP (origin_port)"), "SELECT p, sum(n) FROM fragment.part GROUP BY 1"),
    two(PORTS.replace("BY 1", "BY 1, customer_id"), "SELECT max(n) FROM fragment.part", **BY_PORT),
    two(FIRST, "SELECT n FROM fragment.part ORDER BY 1 LIMIT 2 OFFSET 1"),
    two(RANKED.format(SHIPPED, 2), RANKED.format("fragment.part", 2)),
    two(
        "SELECT amount::numeric / 4 AS x, sum(amount::numeric / 4) AS n, min(reason) AS r FROM claims GROUP BY 1",
        "SELECT x, sum(n), min(r) FROM fragment.part GROUP BY 1",
    ),
    two(
        "SELECT max(reason::char(5)) AS r, sum(shipment_id::real) AS x, sum(shipment_id) AS n FROM claims",
        "SELECT max(r::text), sum(x), sum(n::float8) FROM fragment.part",
    ),
    part(COUNT_OF + "shipments s LEFT JOIN charges c ON s.customer_id IS NOT DISTINCT FROM c.customer_id AND s.shipment_id = c.shipment_id"),
    part("SELECT count(DISTINCT customer_id) AS n FROM shipments"),
    part("SELECT coalesce(sum(origin_port), 0) - count(*) AS n FROM shipments"),
    part(COUNT_OF + "shipments s, customers c, charges h WHERE s.customer_id = h.customer_id AND c.customer_id = h.customer_id"),
    part(COUNT_OF + "shipments s JOIN carriers k ON k.carrier_id = s.customer_id JOIN customers c ON c.customer_id = k.carrier_id"),
    part(COUNT_OF + "shipments s WHERE origin_port > (SELECT avg(origin_port) FROM shipments WHERE customer_id = s.customer_id)"),
    part(COUNT_OF + "shipments WHERE origin_port > (SELECT carrier_id FROM carriers WHERE carrier_name = 'Carrier 3')"),
    part(COUNT_OF + "shipments JOIN (SELECT carrier_id FROM carriers ORDER BY 1 LIMIT 2) c USING (carrier_id)"),
    part(f"SELECT count(({LATEST})) AS n FROM shipments s"),
    part("SELECT rank() OVER (PARTITION BY customer_id ORDER BY shipment_id) AS n FROM shipments"),
]  # fmt: skip


@pytest.mark.parametrize("cause, plan", REFUSED, ids=range(len(REFUSED)))
def test_one_that_depends_on_its_placement_is_refused(db, reference, cause, plan):
    with pytest.raises(psycopg.errors.SyntaxErrorOrAccessRuleViolation, match=f'fragment ".*": .*{cause}'):
        submit(db, plan, "EXPLAIN ")


@pytest.mark.parametrize("plan", ACCEPTED, ids=range(len(ACCEPTED)))
def test_one_that_is_right_for_any_rows_runs(db, reference, plan):
    db.execute(WIDE)
    assert Counter(submit(db, plan)) == Counter(reference.execute(on_one_machine(plan)).fetchall())


@known_bug("the check does not know that the key of a FULL JOIN USING is still the bucket key")
def test_groups_by_the_key_of_a_full_join_are_whole(db, reference):
    joined = "SELECT count(*) AS n FROM shipments FULL JOIN customers USING (customer_id) GROUP BY customer_id"
    plan = json.dumps({"fragments": two(joined, "SELECT count(*) FROM fragment.part")})
    expect(ask(db, f"SUBMIT $plan${plan}$plan$") == [(211,)])


def test_an_exported_plan_is_checked_against_todays_layout(db):
    db.execute("CREATE TABLE lines WITH (bucket_by = 'id') AS SELECT i / 2 AS id, i AS k FROM generate_series(0, 99) i")
    ((plan,),) = db.execute("EXPLAIN (FORMAT plan) SELECT count(*) FROM (SELECT 1 FROM lines GROUP BY id) pairs")
    assert submit(db, plan) == [(50,)]
    db.execute("ALTER TABLE lines SET (bucket_by = 'k')")
    assert ask(db, f"SUBMIT $plan${plan}$plan$") == "42000"


def test_a_views_groups_are_checked_too(db, reference):
    db.execute(f"CREATE VIEW ports AS {PORTS}")
    with pytest.raises(psycopg.Error, match='an aggregate in fragment "part"'):
        submit(db, two("TABLE ports", "SELECT max(n) FROM fragment.part"))


# Each has the columns a, b and c, and gives the same rows whenever it is run on one machine.
SOURCES = [
    "SELECT customer_id AS a, origin_port AS b, shipment_id % 50 AS c FROM shipments WHERE shipment_id < 600",
    "SELECT carrier_id AS a, customer_id AS b, nullif(origin_port, 3) AS c FROM shipments WHERE shipment_id % 9 = 1",
]
OTHERS = [
    "SELECT customer_id AS a, customer_id % 7 AS b FROM customers",
    "SELECT carrier_id AS a, 2 AS b FROM carriers",
]
STEPS = [
    "SELECT a, b, c FROM {rows} WHERE {x} % 3 > 0",
    "SELECT a, b, {value} AS c FROM {rows}",
    "SELECT DISTINCT a, {y} AS b, {y} AS c FROM {rows}",
    "SELECT {x} AS a, {call} AS b, {other_call} AS c FROM {rows} GROUP BY 1",
    "SELECT a, b, {call} AS c FROM {rows} GROUP BY 1, 2",
    "SELECT a, sum(b) AS b, sum(c) AS c FROM {rows} GROUP BY 1",
    "SELECT a, b, {call} AS c FROM {rows} GROUP BY ROLLUP (a, b)",
    "SELECT 0 AS a, {call} AS b, {other_call} AS c FROM {rows}",
    "SELECT a, b, c FROM {rows} ORDER BY {order} LIMIT {count}",
    "SELECT a, b, rank() OVER (PARTITION BY {x} ORDER BY {y}) AS c FROM {rows}",
    "SELECT a, b, c FROM (SELECT *, rank() OVER (PARTITION BY a ORDER BY c) AS n FROM {rows}) r WHERE n <= {count}",
    "SELECT {side}.a, o.b, r.c FROM {rows} {join} JOIN ({other}) o ON r.{x} = o.a",
    "SELECT a, b, c FROM {rows} WHERE {negation} EXISTS (SELECT 1 FROM ({other}) o WHERE o.a = r.{x} AND o.b < 5)",
    "SELECT a, b, (SELECT count(*) FROM ({other}) o WHERE o.a {test} r.{x}) AS c FROM {rows}",
    "SELECT a, b, c FROM {rows} UNION ALL SELECT a, b, 1 FROM ({other}) o",
]


def random_plan(draw):
    def call():
        return draw.choice(["count(*)", "sum({})", "sum({})", "min({})", "max({})", "count(DISTINCT {})"])

    def step(rows, other):
        return draw.choice(STEPS).format(
            rows=f"({rows}) r",
            other=other,
            x=draw.choice("aabc"),
            y=draw.choice("abc"),
            value=draw.choice(["b + c", "c * a", "c + 1", "coalesce(c, 0)", "CASE WHEN a > 4 THEN c END", "-c"]),
            call=call().format(draw.choice("abcc")),
            other_call=call().format("c"),
            order=draw.choice(["a, b, c", "a, b, c", "c DESC NULLS LAST, a, b"]),
            count=draw.choice([2, 5]),
            side=draw.choice("rro"),
            join=draw.choice(["", "", "LEFT", "RIGHT", "FULL"]),
            negation=draw.choice(["", "NOT"]),
            test=draw.choice("=<"),
        )

    fragments, rows, others = [], draw.choice(SOURCES), OTHERS
    for name in ["first", "second"][: draw.randint(1, 2)]:
        for _ in range(draw.choice([0, 1, 1, 2])):
            rows = step(rows, draw.choice(others))
        split = draw.choice([{}, {}, {"split": {"rows_of": "fragment.first" if fragments else "shipments"}}])
        fragments.append(fragment(name, rows, {"hash": draw.choice([["a"], ["b"], ["a", "b"]])}, **split))
        rows, others = f"SELECT * FROM fragment.{name}", OTHERS[1:]
    fragments[-1]["output"] = "gather"
    for _ in range(draw.choice([0, 1, 1, 2])):
        rows = step(rows, OTHERS[1])
    return [*fragments, result(rows)]


def test_a_random_plan_that_is_accepted_gives_the_rows_of_one_machine(db, reference):
    draw, outcomes = random.Random(SEED), Counter()
    db.execute(WIDE)
    for _ in range(PLANS):
        plan = random_plan(draw)
        rows = ask(db, f"SUBMIT $plan${json.dumps({'fragments': plan})}$plan$")
        outcomes[rows if isinstance(rows, str) else "rows"] += 1
        if not isinstance(rows, str):
            assert Counter(rows) == Counter(reference.execute(on_one_machine(plan)).fetchall()), plan
    assert outcomes.keys() <= {"rows", "42000", "0A000"} and outcomes["rows"] > PLANS / 4, outcomes
