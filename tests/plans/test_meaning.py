"""A submitted plan gives the rows that it asks for, or is refused."""

import base64
import json
from datetime import timedelta

from cluster import ask
from fragments import fragment, result


def outcome(db, *fragments):
    return ask(db, f"SUBMIT $plan${json.dumps({'fragments': fragments})}$plan$")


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
        key = "k::bigint[]" if left == "small" else "k"
        return outcome(
            db,
            fragment("l", f"SELECT {left} AS k FROM a", output),
            *([] if to_buckets else [fragment("r", f"SELECT {right} FROM b", {"hash": [right]})]),
            fragment("j", f"SELECT count(*) n FROM fragment.l JOIN {other} ON {key} = {right}", "gather"),
            result("SELECT sum(n) FROM fragment.j"),
        )

    assert (
        joined("local::timestamptz", "instant", True) == joined("local::timestamptz", "instant", False) == [(300000,)]
    )
    keys = [("local", "instant", True), ("day", "instant", True), ("local", "instant", False)]
    keys += [("small", "large", False), ("span", "span", False)]
    wrong = [key for key in keys if not isinstance(got := joined(*key), str) and got != [(300000,)]]
    assert not wrong
    assert joined("small", "large", False) == joined("span", "span", False) == [(300000,)]
    assert joined("local", "instant", False) == "42000"
    db.execute("SET TIME ZONE 'UTC'")
    assert joined("local - INTERVAL '9 hours'", "instant", False) == [(300000,)]

    def distinct(one, other):
        values = f"SELECT CASE WHEN id % 2 = 0 THEN {one} ELSE {other} END AS k FROM (SELECT id, id / 2 AS n FROM a) a"
        pairs = "SELECT count(*) n FROM fragment.l JOIN fragment.l AS r USING (k)"
        plan = fragment("l", f"{values} WHERE id > 1 AND id < 200000", {"hash": ["k"]}), fragment("j", pairs, "gather")
        return outcome(db, *plan, result("SELECT sum(n) / 4 FROM fragment.j"))

    assert distinct("ARRAY[n::float8, 0]", "ARRAY[n::float8, '-0'::float8]") == [(99999,)]
    assert distinct("n::text::jsonb", "(n || '.0')::jsonb") == [(99999,)]

    by_span = fragment("l", "SELECT DISTINCT span FROM a", "gather", split={"by": ["span"]})
    assert outcome(db, by_span, result("SELECT count(*) FROM fragment.l")) == "42000"


def test_a_distinct_holds_for_a_whole_run(db):
    def first_ten(table, rows):
        db.execute(f"CREATE TABLE {table} (id BIGINT, port INTEGER) WITH (buckets = 64)")
        db.execute(f"INSERT INTO {table} SELECT i, i % 50 FROM generate_series(1, {rows}) i")
        body = "SELECT DISTINCT port FROM {} ORDER BY port LIMIT 10"
        return outcome(db, fragment("each", body.format(table), "gather"), result(body.format("fragment.each")))

    ten = [(port,) for port in range(10)]
    assert first_ten("few", 20_000) == ten
    assert first_ten("many", 2_000_000) == ten

    db.execute("""
        CREATE TABLE ranked WITH (buckets = 64) AS SELECT i AS id FROM generate_series(1, 2000000) i;
        CREATE TABLE ports WITH (replicated = true) AS SELECT i AS port FROM generate_series(0, 1) i""")
    least = "SELECT min(id) AS id, count(*) AS n FROM ranked WHERE id = (SELECT min(id) FROM ranked)"
    joined = "SELECT port, count(*) AS n FROM ports JOIN (SELECT DISTINCT port FROM many) d USING (port) GROUP BY 1"
    # The first would count the rows of each run's least id. The second is right if a DISTINCT sees all of a run's rows.
    for body, expected in [(least, "42000"), *[(joined, [(1,)])] * 3]:
        assert outcome(db, fragment("each", body, "gather"), result("SELECT max(n) FROM fragment.each")) == expected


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


NAMES = "count lt like concat modulus row_number divide greatest max avg is_not_distinct_from round substring"
FUNCTIONS = {name: anchor for anchor, name in enumerate(NAMES.split(), 1)}
BOOL, I64, TEXT = (message(**{field: message(f2=1)}) for field in ("f1", "f7", "f12"))
TO_INTERMEDIATE, TO_RESULT, FROM_INTERMEDIATE, ALL, DISTINCT = 1, 3, 4, 1, 2
SEMI, MARK = 5, 11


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
    return aggregate("count", I64, rows, phase, *values)


def aggregate(name, kind, rows, phase, *values):
    measure = message(f1=message(f1=FUNCTIONS[name], f4=phase, f5=kind, f7=arguments(values)))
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


def test_every_part_of_a_substrait_body_is_honoured_or_refused(db):
    db.execute("""
        CREATE TABLE t (x BIGINT, s TEXT) WITH (replicated = true); INSERT INTO t VALUES (1, 'a'), (1, 'A'), (-7, NULL);
        CREATE VIEW v AS SELECT x FROM t;
        CREATE TABLE counted AS SELECT g::bigint x FROM generate_series(1, 1000) g;
        CREATE SCHEMA sales""")
    for name in "tu":
        db.execute(
            f"CREATE TABLE sales.{name} (x BIGINT) WITH (replicated = true); INSERT INTO sales.{name} VALUES (7)"
        )

    def values(*fragments):
        rows = outcome(db, *fragments)
        return rows if isinstance(rows, str) else sorted((value for (value,) in rows), key=str)

    assert values(substrait(count(read("t", x=I64), TO_RESULT))) == [3]
    assert values(greater_in("sales", "u")) == [7, 7, 7]
    assert values(selected(call("like", BOOL, column(1), constant("a")))) == [False, None, True]
    assert values(selected(window("count", column(0)))) == [3, 3, 3]

    partial = substrait(count(read("counted", x=I64), TO_INTERMEDIATE), "part", "gather")
    like = call("like", BOOL, column(1), constant("a"), case_sensitivity="CASE_INSENSITIVE")
    concat = call("concat", TEXT, column(1), constant("!"), null_handling="ACCEPT_NULLS")
    file = message(f1=message(f2=schema(x=I64), f6=message(f1=message(f3="file:///no/such/t", f9=b""))))
    cases = {
        "a view": (values(substrait(count(read("v", x=I64), TO_RESULT))), "0A000"),
        "a namesake in a schema": (values(greater_in("sales", "t")), [7, 7, 7]),
        "a namesake among the fragments": (
            values(fragment("t", "SELECT x FROM sales.t", "broadcast"), greater_in("fragment", "t")),
            [7, 7, 7],
        ),
        "two phases": (
            values(partial, substrait(count(read("fragment", "part", n=I64), FROM_INTERMEDIATE, column(0)))),
            [1000],
        ),
        "a distinct window": (values(selected(window("count", column(0), invocation=DISTINCT))), "0A000"),
        "like": (values(selected(like)), [None, True, True]),
        "concat": (values(selected(concat)), ["A!", None, "a!"]),
        "modulus": (values(selected(call("modulus", I64, column(0), constant(3), division_type="FLOOR"))), "0A000"),
        "a rank's quotient": (values(selected(call("divide", I64, window("row_number"), constant(2)))), [0, 1, 1]),
        "a file": (values(substrait(file)), "0A000"),
    }

    def answer(relation):
        return values(substrait(relation))

    def joined(kind, on):
        sides = {"f2": read("t", x=I64), "f3": read("t", x=I64)}
        return message(f6=message(f1=message(f2=message(f1=1 if kind == MARK else 0)), f4=on, f6=kind, **sides))

    def longest(kind):
        return answer(aggregate("max", kind, read("spans", span=kind), TO_RESULT, column(0)))

    db.execute("CREATE TABLE spans (span INTERVAL) WITH (replicated = true)")
    db.execute("INSERT INTO spans VALUES ('9 days'), ('10 days')")
    x, lt = column(0), call("lt", BOOL, column(0), constant(2))
    rows = message(f2=[message(f1=constant(n)) for n in (1, 2)])
    ones = message(f1=message(f2=schema(x=I64), f5=message(f2=message(f1=constant(1)))))
    same = call("is_not_distinct_from", BOOL, column(0), column(1))
    enhanced = message(f2=schema(x=I64), f7=message(f1="t"), f10=message(f2=message(f1="sample")))
    brief = message(f1=message(f20=message(f2=3_000_000, f4=6, f5=7)))
    cut = message(f11=message(f1=message(f22=message(f1=2, f3=1)), f2=constant("abc")))
    old_count = message(f1=message(f1=FUNCTIONS["count"], f2=column(0), f4=TO_RESULT))
    cases |= {
        "greatest": (values(selected(call("greatest", TEXT, column(1), constant("0")))), ["A", None, "a"]),
        "a later preference": (
            values(selected(call("modulus", I64, x, constant(3), division_type=["FLOOR", "TRUNCATE"]))),
            [-1, 1, 1],
        ),
        "rounding": (values(selected(call("round", I64, x, constant(0), rounding="FLOOR"))), "0A000"),
        "a start": (values(selected(call("substring", TEXT, column(1), x, negative_start="WRAP_FROM_END"))), "0A000"),
        "an integer's average": (answer(aggregate("avg", I64, read("t", x=I64), TO_RESULT, x)), [-1]),
        "a phase of an average": (answer(aggregate("avg", I64, read("t", x=I64), TO_INTERMEDIATE, x)), "0A000"),
        "old arguments": (answer(message(f4=message(f2=read("t", s=TEXT), f4=old_count))), "0A000"),
        "a mark join": (answer(joined(MARK, call("lt", BOOL, column(0), column(1)))), "0A000"),
        "a semi join in which NULLs match": (
            answer(message(f6=message(f2=read("t", x=I64), f3=ones, f4=same, f6=SEMI))),
            [1, 1],
        ),
        "a filter of a virtual table": (answer(message(f1=message(f2=schema(x=I64), f3=lt, f5=rows))), [1]),
        "an enhancement": (answer(message(f1=enhanced)), "0A000"),
        "microseconds": (values(selected(brief)), [timedelta(seconds=3_000_000, microseconds=7)] * 3),
        "a cast's length": (values(selected(cut)), ["ab"] * 3),
        "an interval as text": (longest(TEXT), "0A000"),
        "an interval": (longest(message(f35=message(f2=1, f3=6))), [timedelta(days=10)]),
    }
    wrong = {name: got for name, (got, wanted) in cases.items() if got != wanted}
    assert not wrong
