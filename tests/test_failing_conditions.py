"""An expression that can fail is computed for no row that a policy hides, or that nobody asked for."""

import pytest

from cluster import ask
from doors import log_in

POLICIES = ["who = current_user OR is_public", "lower(who) = current_user", "who IN (SELECT current_user)"]
CONDITIONS = [
    "card::int = id",
    "id IN (1, 2) AND card::int IS NOT NULL",
    "id IN (1, 2) AND card::smallint IN (1, 2, 3, 4, 5)",
    "amount::numeric(3, 2) IS NOT NULL",
    "2 NOT IN (SELECT card::int FROM pay)",
    "id IN (SELECT card::int FROM pay)",
    "card::int IN (SELECT id FROM pay WHERE id = 1)",
]


@pytest.mark.parametrize("rows", [2, 100_000])
def test_a_narrowing_cast_quotes_no_hidden_value(cluster, db, rows):
    db.execute(
        f"""DROP TABLE IF EXISTS pay PURGE; DROP USER IF EXISTS ann; CREATE USER ann PASSWORD 'p';
            CREATE TABLE pay WITH (buckets = 1) AS
            SELECT k AS id, CASE k WHEN 1 THEN 'ann' ELSE 'bob' END AS who, false AS is_public,
                   CASE k WHEN 2 THEN 123456.78 ELSE 1 END::numeric(10, 2) AS amount,
                   CASE k WHEN 2 THEN 4111111111111111 ELSE 1 END AS card FROM generate_series(1, {rows}) k;
            ALTER TABLE pay ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON pay USING (false);
            GRANT SELECT ON pay TO ann"""
    )
    db.execute("VACUUM pay")
    with log_in(cluster, "ann") as ann:
        for policy in POLICIES:
            db.execute(f"ALTER POLICY own ON pay USING ({policy})")
            for condition in CONDITIONS:
                assert ask(ann, f"SELECT id FROM pay WHERE {condition}") == [(1,)], (policy, condition)


@pytest.mark.parametrize(
    "value", ["sum(wide::int)", "sum(wide * wide)", "max(length(chr(n)))", "sum(asin(n)::int - 1)"]
)
def test_a_subquery_computes_nothing_for_a_key_that_no_outer_row_has(db, value):
    db.execute(
        """DROP TABLE IF EXISTS asked, facts; CREATE TABLE asked AS SELECT 1 AS k;
           CREATE TABLE facts AS SELECT * FROM (VALUES (1, 1, 1), (2, 4111111111111111, -7)) v (k, wide, n)"""
    )
    assert ask(db, f"SELECT (SELECT {value} FROM facts WHERE facts.k % 5 = asked.k) FROM asked") == [(1,)]
