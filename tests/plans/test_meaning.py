"""A submitted plan gives the rows that it asks for, or is refused."""

import base64
import json

from cluster import ask
from fragments import fragment, result
from known_bugs import expect, known_bug


def outcome(db, *fragments):
    return ask(db, f"SUBMIT $plan${json.dumps({'fragments': fragments})}$plan$")


@known_bug("x3: a submitted plan sends equal keys of different types to different runs")
def test_equal_keys_meet(db):
    db.execute("""
        SET TIME ZONE 'Asia/Tokyo';
        CREATE TABLE a (id BIGINT, local TIMESTAMP, day DATE, small INTEGER[], span INTERVAL) WITH (buckets = 32);
        CREATE TABLE b (instant TIMESTAMPTZ, large BIGINT[], span INTERVAL) WITH (buckets = 32);
        INSERT INTO a SELECT i, DATE '2000-01-01' + i::int, DATE '2000-01-01' + i::int, ARRAY[i::int],
            (1 + i % 49999) * INTERVAL '1 day' FROM generate_series(1, 300000) i;
        INSERT INTO b SELECT local, ARRAY[id], CASE WHEN id < 50000 THEN id * INTERVAL '24 hours' END FROM a""")

    def joined(left, right, to_buckets):
        output = {"buckets_of": "b", "by": ["k"]} if to_buckets else {"hash": ["k"]}
        other = "b" if to_buckets else "fragment.r"
        return outcome(
            db,
            fragment("l", f"SELECT {left} AS k FROM a", output),
            *([] if to_buckets else [fragment("r", f"SELECT {right} FROM b", {"hash": [right]})]),
            fragment("j", f"SELECT count(*) n FROM fragment.l JOIN {other} ON k = {right}", "gather"),
            result("SELECT sum(n) FROM fragment.j"),
        )

    assert (
        joined("local::timestamptz", "instant", True) == joined("local::timestamptz", "instant", False) == [(300000,)]
    )
    keys = [("local", "instant", True), ("day", "instant", True), ("local", "instant", False)]
    keys += [("small", "large", False), ("span", "span", False)]
    wrong = [key for key in keys if not isinstance(got := joined(*key), str) and got != [(300000,)]]
    expect(not wrong, wrong)


@known_bug("x4: within one run of a submitted body, DISTINCT is not distinct")
def test_a_distinct_holds_for_a_whole_run(db):
    def first_ten(table, rows):
        db.execute(f"CREATE TABLE {table} (id BIGINT, port INTEGER) WITH (buckets = 64)")
        db.execute(f"INSERT INTO {table} SELECT i, i % 50 FROM generate_series(1, {rows}) i")
        body = "SELECT DISTINCT port FROM {} ORDER BY port LIMIT 10"
        return outcome(db, fragment("each", body.format(table), "gather"), result(body.format("fragment.each")))

    ten = [(port,) for port in range(10)]
    assert first_ten("few", 20_000) == ten
    expect(first_ten("many", 2_000_000) == ten)


# Substrait is written by the field numbers of its .proto files, since no producer makes all of these plans.
def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def message(**fields):
    """`f3=value` is field 3, and a list repeats it."""
    out = b""
    for name, values in fields.items():
        for value in values if isinstance(values, list) else [values]:
            key, value = int(name[1:]) << 3, value.encode() if isinstance(value, str) else value
            out += (
                varint(key) + varint(value) if isinstance(value, int) else varint(key | 2) + varint(len(value)) + value
            )
    return out


FUNCTIONS = {name: anchor for anchor, name in enumerate("count lt like concat modulus row_number divide".split(), 1)}
BOOL, I64, TEXT = (message(**{field: message(f2=1)}) for field in ("f1", "f7", "f12"))
TO_INTERMEDIATE, TO_RESULT, FROM_INTERMEDIATE, ALL, DISTINCT = 1, 3, 4, 1, 2


def schema(**columns):
    return message(f1=list(columns), f2=message(f1=list(columns.values()), f3=2))


def read(*name, **columns):
    return message(f1=message(f2=schema(**columns), f7=message(f1=list(name))))


def column(index):
    return message(f2=message(f1=message(f2=message(f1=index)), f4=b""))


def constant(value):
    return message(f1=message(f12=value) if isinstance(value, str) else message(f7=value))


def arguments(values):
    return [message(f3=value) for value in values]


def call(name, kind, *values, **options):
    options = [message(f1=key, f2=value) for key, value in options.items()]
    return message(f3=message(f1=FUNCTIONS[name], f3=kind, f4=arguments(values), f5=options))


def window(name, *values, invocation=ALL):
    frame = {"f4": message(f4=b""), "f5": message(f4=b""), "f12": 1}
    return message(f5=message(f1=FUNCTIONS[name], f6=TO_RESULT, f7=I64, f9=arguments(values), f10=invocation, **frame))


def count(rows, phase, *values):
    measure = message(f1=message(f1=FUNCTIONS["count"], f4=phase, f5=I64, f7=arguments(values)))
    return message(f4=message(f2=rows, f3=b"", f4=measure))


def substrait(relation, name="answer", output="result"):
    declared = [message(f3=message(f2=anchor, f3=function)) for function, anchor in FUNCTIONS.items()]
    plan = message(f2=declared, f3=message(f2=message(f1=relation, f2="n")))
    return {"id": name, "substrait": base64.b64encode(plan).decode(), "output": output}


def selected(value, two_columns=None):
    rows = two_columns or read("t", x=I64, s=TEXT)
    return substrait(message(f7=message(f1=message(f2=message(f1=2)), f2=rows, f3=value)))


def greater_in(*table):
    on = call("lt", BOOL, column(0), column(1))
    return selected(column(1), message(f6=message(f2=read("t", x=I64), f3=read(*table, x=I64), f4=on, f6=1)))


@known_bug("n2: a Substrait body reads a view as empty, mixes up namesakes, and passes over phases and options")
def test_every_part_of_a_substrait_body_is_honoured_or_refused(db):
    db.execute("""
        CREATE TABLE t (x BIGINT, s TEXT) WITH (replicated = true); INSERT INTO t VALUES (1, 'a'), (1, 'A'), (-7, NULL);
        CREATE VIEW v AS SELECT x FROM t; CREATE TABLE counted AS SELECT g AS x FROM generate_series(1, 1000) g;
        CREATE SCHEMA sales""")
    for name in "tu":
        db.execute(
            f"CREATE TABLE sales.{name} (x BIGINT) WITH (replicated = true); INSERT INTO sales.{name} VALUES (7)"
        )

    def values(*fragments):
        rows = outcome(db, *fragments)
        return "refused" if isinstance(rows, str) else sorted((value for (value,) in rows), key=str)

    assert values(substrait(count(read("t", x=I64), TO_RESULT))) == [3]
    assert values(greater_in("sales", "u")) == [7, 7, 7]
    assert values(selected(call("like", BOOL, column(1), constant("a")))) == [False, None, True]
    assert values(selected(window("count", column(0)))) == [3, 3, 3]

    partial = substrait(count(read("counted", x=I64), TO_INTERMEDIATE), "part", "gather")
    like = call("like", BOOL, column(1), constant("a"), case_sensitivity="CASE_INSENSITIVE")
    concat = call("concat", TEXT, column(1), constant("!"), null_handling="ACCEPT_NULLS")
    file = message(f1=message(f2=schema(x=I64), f6=message(f1=message(f3="file:///no/such/t", f9=b""))))
    cases = {
        "a view": (values(substrait(count(read("v", x=I64), TO_RESULT))), [3]),
        "a namesake in a schema": (values(greater_in("sales", "t")), [7, 7, 7]),
        "a namesake among the fragments": (
            values(fragment("t", "SELECT x FROM sales.t", "broadcast"), greater_in("fragment", "t")),
            [7, 7, 7],
        ),
        "two phases": (
            values(partial, substrait(count(read("fragment", "part", n=I64), FROM_INTERMEDIATE, column(0)))),
            [1000],
        ),
        "a distinct window": (values(selected(window("count", column(0), invocation=DISTINCT))), [2, 2, 2]),
        "like": (values(selected(like)), [None, True, True]),
        "concat": (values(selected(concat)), ["A!", None, "a!"]),
        "modulus": (values(selected(call("modulus", I64, column(0), constant(3), division_type="FLOOR"))), [1, 1, 2]),
        "a rank's quotient": (values(selected(call("divide", I64, window("row_number"), constant(2)))), [0, 1, 1]),
        "a file": (values(substrait(file)), "refused"),
    }
    wrong = {name: got for name, (got, wanted) in cases.items() if got not in (wanted, "refused")}
    expect(not wrong, wrong)
