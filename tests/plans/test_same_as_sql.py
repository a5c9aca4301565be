"""A body, an exported plan and a result that is made again give what their SQL does."""

import itertools
import json

import psycopg
import pytest

from cluster import ask
from fragments import fragment, result, submit
from known_bugs import expect, known_bug


@pytest.mark.parametrize("value", ["1::bigint << bit", "2000000000::bigint * bit", r"'\x5c5cff00'::bytea"])
def test_an_exported_constant_keeps_its_type_and_value(db, value):
    db.execute("CREATE TABLE IF NOT EXISTS bits AS SELECT generate_series(30, 34) AS bit")
    sql = f"SELECT CASE WHEN bit > 30 THEN {value} END FROM bits ORDER BY bit"
    ((exported,),) = db.execute(f"EXPLAIN (FORMAT plan) {sql}")
    assert submit(db, exported) == db.execute(sql).fetchall()


def test_a_window_may_stand_beside_a_correlated_subquery(db):
    db.execute("CREATE TABLE few WITH (replicated = true) AS SELECT generate_series(1, 2) AS n")
    sql = "SELECT (SELECT min(i.n + o.n) FROM few i), sum(n) OVER () FROM few o ORDER BY 1"
    assert submit(db, [result(sql)]) == [(2, 3), (3, 3)]


def test_a_body_keeps_the_order_of_a_sets_items(db):
    db.execute("CREATE TABLE stops WITH (replicated = true) AS SELECT generate_series(1, 9) AS n")
    items = "FROM unnest(ARRAY[5, 1, 8, 2]) x JOIN stops ON n = x"
    assert submit(db, [result(f"SELECT array_agg(n) {items}")]) == [([5, 1, 8, 2],)]
    ordered = "array_agg(n ORDER BY -n), string_agg(n::text, '' ORDER BY n), cardinality(array_agg(n))"
    assert submit(db, [result(f"SELECT {ordered} {items}")]) == [([8, 5, 2, 1], "1258", 4)]


@known_bug("a body refuses a correlated subquery of a window's value, or of the rows of a LIMIT")
def test_a_correlated_subquery_may_read_a_windows_value(db):
    ranked = "SELECT rank() OVER (ORDER BY n) AS r FROM (VALUES (5), (6)) v (n)"
    sql = f"SELECT (SELECT min(n + r) FROM (VALUES (1), (2)) w (n)) FROM ({ranked}) o ORDER BY 1"
    assert ask(db, sql) == [(2,), (3,)]
    expect(ask(db, f"SUBMIT '{json.dumps({'fragments': [result(sql)]})}'") == [(2,), (3,)])


def test_a_result_that_is_sorted_again_does_not_mix_two_orders(start_cluster):
    rows, groups, cluster = 600_000, 3, start_cluster(workers=3)
    cluster.sql(
        f"CREATE TABLE t AS SELECT i % {groups} AS lot, i, repeat(md5(i::text), 5) AS note FROM generate_series(1, {rows}) i"
    )
    drawn = result("SELECT * FROM fragment.t ORDER BY min(random()) OVER (PARTITION BY lot), i")
    plan = json.dumps({"fragments": [fragment("t", "TABLE t", "gather"), drawn]})
    for _ in range(4):
        with cluster.connect() as db:
            stream = db.cursor().stream(f"SUBMIT '{plan}'")
            first = next(stream)
            for worker in cluster.workers:
                worker.restart()
            try:
                lots = [lot for lot, _ in itertools.groupby(row[0] for row in itertools.chain([first], stream))]
            except psycopg.errors.SystemError:
                continue
            assert sorted(lots) == list(range(groups))
