"""Substrait knows columns by position, and gives each call's value in the type that it declares."""

from collections import Counter
from datetime import date, datetime
from decimal import Decimal

import psycopg
import pytest
from substrait.proto import Expression, Type

from fragments import submit
from substrait_parts import (
    DATE,
    FP64,
    I32,
    I64,
    as_result,
    call,
    column,
    constant,
    grouped,
    invoked,
    of_type,
    relation,
    table,
)

AB, BA = table("ab", a=I32, b=I32), table("ba", b=I32, a=I32)
TIMESTAMP = of_type("precision_timestamp", precision=6)
PRICE, QUOTIENT = of_type("decimal", precision=10, scale=2), of_type("decimal", precision=21, scale=13)
CODE = of_type("fixed_char", length=5)
MIXED = table("mixed", day=DATE, price=PRICE, total=PRICE, n=I64, huge=I64, code=CODE)
DAY, CENTS, TOTAL, THREE, HUGE, PADDED = map(column, range(6))


@pytest.fixture(scope="module")
def answer(cluster):
    with cluster.connect() as db:
        for definition, rows in {
            "ab (a INT, b INT)": "(1, 2)",
            "spans (took INTERVAL)": "('1 day'), ('24 hours'), ('25 hours')",
            "ba (b INT, a INT)": "(3, 4)",
            "wide (b INT, a INT, c INT, d INT)": "(1, 2, 3, 4)",
            "calls (port INT, quay INT, tonnes BIGINT)": "(1, 5, 10), (1, 5, 20)",
            "mixed (day DATE, price DECIMAL(10, 2), total DECIMAL(10, 2), n BIGINT, huge BIGINT, code CHAR(5))": (
                f"('2024-03-01', 0.03, 40000, 3, {2**60 + 1}, 'ab')"
            ),
        }.items():
            db.execute(f"CREATE TABLE {definition} WITH (replicated = true)")
            db.execute(f"INSERT INTO {definition.split()[0]} VALUES {rows}")
        yield lambda *plan: Counter(submit(db, [as_result(*plan)]))


def combined(operation, *arms, emit=None):
    return relation("set", emit, op=f"SET_OP_{operation}", inputs=arms)


def test_set_operations_pair_columns_by_position(answer):
    pairs, wide = relation("cross", left=AB, right=BA), table("wide", b=I32, a=I32, c=I32, d=I32)
    assert answer(combined("INTERSECTION_MULTISET", pairs, wide), 4) == {(1, 2, 3, 4): 1}
    assert not answer(combined("MINUS_PRIMARY", pairs, wide), 4)
    nothing = relation("filter", input=AB, condition=constant(boolean=False))
    assert answer(combined("UNION_ALL", nothing, BA), 2) == {(3, 4): 1}
    nested = combined("UNION_ALL", combined("UNION_ALL", AB, BA, emit=[0]), table("ab", a=I32))
    assert answer(nested, 1) == {(1,): 2, (3,): 1}


def test_a_join_may_compare_two_columns_of_one_side(answer):
    on = call("equal", None, column(0), column(1))
    assert answer(relation("join", left=AB, right=BA, expression=on, type="JOIN_TYPE_LEFT"), 4) == {
        (1, 2, None, None): 1
    }


def test_a_subquery_reads_the_scope_that_it_names(answer):
    def greatest(rows, value):
        rows = relation("project", [2], input=rows, expressions=[value])
        return {"subquery": {"scalar": {"input": grouped(rows, [], [], invoked("max", I32, column(0)))}}}

    value = greatest(combined("UNION_ALL", BA, BA), greatest(AB, column(0, steps_out=2)))
    assert answer(relation("project", [2], input=combined("UNION_ALL", AB, AB), expressions=[value]), 1) == {(1,): 2}


def test_a_constant_key_is_not_the_number_of_a_set(answer):
    rows = grouped(AB, [constant(i32=1)], [[0], []], invoked("count", I64))
    assert answer(rows, 3) == {(1, 1, 0): 1, (None, 1, 1): 1}


def test_a_rollup_has_its_producers_columns(answer):
    def rollup(producer, emit=None):
        keys, rows = [column(0), column(1)], table("calls", port=I32, quay=I32, tonnes=I64)
        measures = invoked("sum", I64, column(2)), invoked("grouping", I32, column(1))
        return set(answer(grouped(rows, keys, [[0, 1], [0], []], *measures, emit=emit), 5, producer))

    assert rollup("") == {(1, 5, 30, 0, 0), (1, None, 30, 1, 1), (None, None, 30, 1, 2)}
    with_id = {(1, 5, 0, 30, 0), (1, None, 1, 30, 1), (None, None, 3, 30, 1)}
    assert rollup("datafusion") == rollup("datafusion", emit=[0, 1, 4, 2, 3]) == with_id


HOURS = constant(interval_day_to_second={"seconds": 5 * 3600, "precision": 6})
VALUES = {
    "a date plus hours": (call("add", TIMESTAMP, DAY, HOURS), datetime(2024, 3, 1, 5)),
    "a date less hours": (call("subtract", DATE, DAY, HOURS), date(2024, 2, 29)),
    "a small quotient": (call("divide", QUOTIENT, CENTS, TOTAL), Decimal("0.00000075")),
    "a quotient that rounds to zero": (call("divide", PRICE, CENTS, TOTAL), 0),
    "integers as a decimal": (call("divide", QUOTIENT, constant(i64=2), THREE), Decimal("0.6666666666667")),
    "integers as a float": (call("divide", FP64, THREE, constant(i64=2)), 1.5),
    "a wide product": (call("multiply", I64, constant(i32=2**30), constant(i32=4)), 2**32),
    "a power": (call("power", I64, THREE, constant(i64=38)), 3**38),
    "a rounded integer": (call("round", I64, HUGE, constant(i32=0)), 2**60 + 1),
    "an average": ({"window_function": invoked("avg", I64, HUGE)}, 2**60 + 1),
    "a second": (
        call(
            "date_part",
            I32,
            constant(string="SECOND"),
            constant(precision_timestamp={"precision": 6, "value": 59_700_000}),
        ),
        59,
    ),
    "all matches": (call("regexp_replace", None, *(constant(string=text) for text in ("a-b-c", "-", ""))), "abc"),
    "a padded constant": (call("equal", None, PADDED, constant(fixed_char="ab   ")), True),
    "a padded cast": (call("equal", None, PADDED, {"cast": {"input": constant(string="ab "), "type": CODE}}), True),
}


@pytest.mark.parametrize("name", VALUES)
def test_a_call_has_its_value(answer, name):
    value, wanted = VALUES[name]
    assert answer(relation("project", [6], input=MIXED, expressions=[value]), 1) == {(wanted,): 1}


@pytest.mark.parametrize("name", ["first_value", "last_value"])
def test_a_missing_argument_is_the_clients_mistake(answer, name):
    window = relation("project", [2], input=AB, expressions=[{"window_function": invoked(name, I32)}])
    for rows in (window, grouped(AB, [], [], invoked(name, I32))):
        with pytest.raises(psycopg.ProgrammingError, match="needs an argument"):
            answer(rows, 1)


def test_a_rank_by_an_interval(answer):
    rank = invoked("rank", I64) | {"sorts": [{"expr": column(0), "direction": "SORT_DIRECTION_ASC_NULLS_LAST"}]}
    spans = table("spans", took=of_type("interval_compound"))
    ranked = relation("project", [1], input=spans, expressions=[{"window_function": rank}])
    assert answer(ranked, 1) == {(1,): 2, (3,): 1}


def test_a_timestamp_of_no_precision_counts_microseconds(answer):
    # Today's messages lack field 14, which was both the type and the literal. This one holds 100.
    kind, literal = Type.FromString(b"\x72\x02\x10\x01"), {"literal": Expression.Literal.FromString(b"\x70\x64")}
    time = datetime(1970, 1, 1, microsecond=100)
    cast = {"cast": {"input": constant(string=str(time)), "type": kind}}
    assert answer(relation("project", [2, 3], input=AB, expressions=[literal, cast]), 2) == {(time, time): 1}
    schema = {"names": ["at"], "struct": {"types": [kind]}}
    rows = {"read": {"base_schema": schema, "virtual_table": {"expressions": [{"fields": [literal]}]}}}
    assert answer(rows, 1) == {(time,): 1}


def test_a_fetch_without_a_count_means_what_its_version_says(answer):
    fetch = relation("fetch", input=AB)
    assert (answer(fetch, 2, "", 62), answer(fetch, 2, "", 63)) == ({}, {(1, 2): 1})
    with pytest.raises(psycopg.NotSupportedError, match="no count"):
        answer(relation("fetch", input=AB, offset_expr=constant(i64=0)), 2, "", 62)
