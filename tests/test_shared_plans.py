"""A plan that another coordinator has made or kept must give what the client's own coordinator would plan."""

import itertools
import random

import pytest

from cluster import Cluster, ask, wait_until

FROM_OTHERS, SHARED = "berth_plans_from_others_total", "berth_plans_shared_total"
VALUES = ["count(*)", "sum(n)", "max(at::date)::text", "min(owner)", "max(current_user::text)", "count(DISTINCT n)"]
FILTERS = ["true", "k < 9", "k IN (1, 2, 3, 40)", "at < now()", "at::date >= current_date - 3", "n IS NULL"]
# What a transaction does before its query.
FIRSTS = [
    "",
    "SET ROLE ann",
    "SET ROLE bob",
    "CREATE OR REPLACE VIEW public.seen AS SELECT * FROM public.notes LIMIT 0",
]
# The two of each are made by turns.
CHANGES = [
    [
        "CREATE OR REPLACE VIEW seen AS SELECT * FROM notes WHERE k % 2 = 0",
        "CREATE OR REPLACE VIEW seen AS TABLE notes",
    ],
    ["ALTER TABLE notes ENABLE ROW LEVEL SECURITY", "ALTER TABLE notes DISABLE ROW LEVEL SECURITY"],
    [
        "ALTER POLICY own ON notes USING (owner <> current_user)",
        "ALTER POLICY own ON notes USING (owner = current_user)",
    ],
    ["CREATE TABLE sooner.notes AS SELECT * FROM public.notes WHERE k < 5", "DROP TABLE sooner.notes"],
    ["DELETE FROM notes WHERE k = 2", "INSERT INTO notes VALUES (2, 'ann', NULL, now()), (2, 'bob', 7, NULL)"],
    ["REVOKE SELECT ON notes FROM bob", "GRANT SELECT ON notes TO bob"],
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), workers=3, coordinators=3) as cluster:
        cluster.sql(
            """CREATE ROLE ann; CREATE ROLE bob; CREATE SCHEMA sooner;
               GRANT USAGE ON SCHEMA sooner TO ann, bob;
               CREATE TABLE notes AS SELECT k, (ARRAY['ann', 'bob', NULL])[k % 3 + 1] AS owner, nullif(k % 4, 0) AS n,
                   now() - k * interval '5 hours' AS at FROM generate_series(1, 50) k;
               CREATE POLICY own ON notes USING (owner = current_user); CREATE VIEW seen AS TABLE notes;
               GRANT SELECT ON notes, seen TO ann, bob"""
        )
        yield cluster
    assert not cluster.panics()


def total(cluster, name):
    return sum(node.metric(name) for node in cluster.coordinators)


def test_answers_are_those_of_a_coordinators_own_plans(cluster):
    rng, changes = random.Random(1), [itertools.cycle(pair) for pair in CHANGES]
    before = {name: total(cluster, name) for name in (FROM_OTHERS, SHARED)}
    with cluster.connect(0) as a, cluster.connect(1) as b, cluster.connect(2) as c:

        def answer(db, shares, first, sql):
            twins = (f"SET berth.{name} = {shares}" for name in ("shared_plans", "plan_shapes", "query_cache"))
            db.execute("; ".join(["BEGIN", *twins, first]))
            outcome = ask(db, sql)
            db.execute("ROLLBACK")
            return outcome

        def has_shared_enough():
            for _ in range(10):
                a.execute(next(rng.choice(changes)))
                sql = f"SELECT {rng.choice(VALUES)} FROM {rng.choice(['notes', 'seen'])} WHERE {rng.choice(FILTERS)}"
                zone, path = rng.choice(["UTC", "Asia/Tokyo"]), rng.choice(["public", "sooner, public"])
                for db, first in rng.sample([*itertools.product([a, b, c], FIRSTS)], 9):
                    first = f"SET TimeZone = '{zone}'; SET search_path = {path}; {first}"
                    assert answer(db, "on", first, sql) == answer(db, "off", first, sql), (first, sql)
            return all(total(cluster, name) - before[name] > 60 for name in before)

        wait_until(has_shared_enough, "plans to be shared", timeout=300)


def test_each_query_has_its_own_clock(cluster):
    before, seen = total(cluster, FROM_OTHERS), []

    def has_asked_enough():
        for at in range(3):
            seen.extend(cluster.sql("SELECT now() FROM notes LIMIT 1", coordinator=at))
        return total(cluster, FROM_OTHERS) - before > 5

    wait_until(has_asked_enough, "plans from other coordinators")
    assert seen == sorted(set(seen))


def test_a_paused_author_is_not_waited_for(cluster):
    paused = cluster.coordinators[2]
    paused.pause()
    try:
        for number in range(20):
            assert cluster.sql(f"SELECT k AS name{number} FROM notes WHERE k = 7") == [(7,)]
    finally:
        paused.resume()
