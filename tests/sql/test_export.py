"""A query that is exported as a plan, and submitted again, still gives the same answer."""

import random
from collections import Counter

import psycopg
import pytest
from psycopg import sql

import differential
import overrides
import random_queries
import random_tables
import reference
from tape import Tape


def exported(db, query):
    (plan,) = db.execute(f"EXPLAIN (FORMAT plan) {query}").fetchone()
    return sql.SQL("SUBMIT {}").format(plan)


def test_a_body_is_read_back_with_the_same_meaning(db):
    db.execute("CREATE TABLE events (day DATE, name TEXT); INSERT INTO events VALUES ('2026-03-04', 'ab')")
    values = r"regexp_replace(name, '(a)', '\1\1'), sum(extract(month FROM day)::int) OVER () / 2"
    assert db.execute(exported(db, f"SELECT {values} FROM events")).fetchall() == [("aab", 1)]
    took = "(day + interval '18 hours' - day)"
    query = f"SELECT sum({took} * 2)::text FROM events"
    assert db.execute(exported(db, query)).fetchall() == [("36:00:00",)]


def test_rows_keep_their_meaning(db):
    db.execute("CREATE TABLE codes (c BPCHAR, n INT); INSERT INTO codes VALUES ('a', NULL), ('a ', NULL)")
    query = "SELECT count(DISTINCT coalesce(CASE WHEN c > '' THEN (c, n) END, (c, octet_length(c)))) FROM codes"
    assert db.execute(exported(db, query)).fetchall() == [(1,)]


@pytest.mark.parametrize("seed", range(8))
def test_random_queries_survive_export(cluster, seed):
    tables = random_tables.tables(random.Random(seed), f"export{seed}")
    pair, counts, answered = differential.Pair(cluster.url), Counter(), 0
    with pair.berth, pair.holding(tables):
        for number in range(differential.QUERIES_PER_SEED):
            rng = random.Random(f"{seed}/{number}")
            query = random_queries.query(Tape(rng), tables)
            if pair.compare(query, overrides.draw(rng)).kind != "equal":
                continue
            try:
                submit = exported(pair.berth, query.sql)
            except psycopg.errors.FeatureNotSupported as refusal:
                counts[str(refusal)] += 1
                continue
            counts["exported"] += 1
            rows = pair.berth.execute(submit).fetchall()
            answered += bool(rows)
            difference = reference.difference(pair.duckdb.execute(query.sql).fetchall(), rows, query.ordered)
            if difference:
                difference = reference.difference(pair.unoptimised(query), rows, query.ordered)
            assert not difference, f"{query.sql}\n{submit.as_string()}"

    assert counts["exported"] >= 0.8 * counts.total(), counts
    assert answered >= 0.5 * counts["exported"], "two empty answers agree whatever the plan does"
