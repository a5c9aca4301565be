"""Queries on pg_catalog are bound and planned as any other is. The answers are PostgreSQL's."""

import psycopg
import pytest

from cluster import ask


@pytest.fixture(scope="module", autouse=True)
def berths(cluster):
    cluster.sql("CREATE TABLE berths (quay TEXT, n INT DEFAULT 7, depth NUMERIC(4, 1), PRIMARY KEY (quay, n))")


@pytest.mark.parametrize(
    "sql, answer",
    [
        # Subqueries that neither aggregate nor correlate by an equality, as pg_dump 15.20 has.
        (
            """SELECT attname, (SELECT b.attname FROM pg_attribute b WHERE b.attrelid = a.attrelid AND b.attnum < a.attnum
                                ORDER BY b.attnum DESC LIMIT 1)
               FROM pg_attribute a WHERE attrelid = 'berths'::regclass AND attnum > 0 ORDER BY attnum""",
            [("quay", None), ("n", "quay"), ("depth", "n")],
        ),
        (
            """SELECT attname, place FROM pg_index, unnest(indkey) WITH ORDINALITY k (number, place), pg_attribute
               WHERE indexrelid = 'berths_pkey'::regclass AND attrelid = indrelid AND attnum = number ORDER BY 2""",
            [("quay", 1), ("n", 2)],
        ),
        ("SELECT indkey[0], array_upper(indkey, 1) FROM pg_index WHERE indrelid = 'berths'::regclass", [(1, 1)]),
        (
            "SELECT 'berths'::regclass, 'int'::regtype, '{int4,text}'::regtype[]",
            [("berths", "integer", ["integer", "text"])],
        ),
        ("SELECT to_regclass('nope'), 'pg_class'::regclass::oid", [(None, 1259)]),
        ("SELECT 'nope'::regclass", "42P01"),
        ("SELECT proname FROM pg_type JOIN pg_proc p ON p.oid = typreceive WHERE typname = 'int4'", [("int4recv",)]),
        ("SELECT count(*) FROM (SELECT DISTINCT ON (catcode) word FROM pg_get_keywords()) k", [(4,)]),
        ("SELECT count(p.*) FROM pg_class c LEFT JOIN pg_policy p ON polrelid = c.oid", [(0,)]),
        ("SELECT 'a' COLLATE pg_catalog.\"default\"", [("a",)]),
        (
            "SELECT pg_size_pretty(123456.0), pg_size_pretty(-10752::int8), pg_size_pretty(1.5)",
            [("121 kB", "-11 kB", "1.5 bytes")],
        ),
        # As asyncpg asks.
        (
            """SELECT CASE WHEN typtype = 'd' THEN (WITH RECURSIVE r (id) AS (SELECT t.oid UNION SELECT typbasetype
                 FROM pg_type, r WHERE oid = id) SELECT min(id::int) FROM r) WHEN typtype = 'b' THEN (SELECT 1) END
               FROM pg_type t WHERE oid = 23""",
            [(1,)],
        ),
        ("SELECT nope FROM pg_policy", "42703"),
    ],
)
def test_answers(db, sql, answer):
    db.execute("SET search_path = public")
    assert ask(db, sql) == answer


def test_a_prepared_statements_mistake_has_its_position(db):
    with pytest.raises(psycopg.errors.UndefinedColumn) as raised:
        db.execute("  SELECT %s::int,\n nope", [1])
    assert raised.value.diag.statement_position == "20"
