"""With `version_by`, a late upsert brings back no key that a feed has deleted, also in a copy of its table."""

import pytest

from cluster import ask
from test_ddl_layout import connect, db  # noqa: F401
from test_keys import copy

# ruff: noqa: F811

VERSIONED = "(k INT PRIMARY KEY, at INT) WITH (version_by = 'at', buckets = 1)"


def test_an_older_export_is_loaded_in_the_place_of_deleted_rows(db):
    """SQL's DELETE leaves no record, so any version may follow it."""
    db.execute(f"CREATE TABLE t {VERSIONED}; INSERT INTO t VALUES (1, 5)")
    db.execute("DELETE FROM t")
    copy(db, "t", "MODE upsert", [(1, 4)])
    assert ask(db, "TABLE t") == [(1, 4)]


def test_a_new_shop_takes_a_number_that_another_has_deleted(db):
    """A delete has no shop, so the copy must say that it takes only the rows."""
    db.execute("CREATE TABLE old (k INT PRIMARY KEY, at INT, shop INT) WITH (version_by = 'at')")
    copy(db, "old", "MODE delete", [(1, 6)])
    wider = "(k INT, at INT, shop INT, PRIMARY KEY (k, shop)) WITH (version_by = 'at')"
    assert ask(db, f"CREATE TABLE t {wider}; INSERT INTO t TABLE old") == "0A000"
    db.execute(f"CREATE TABLE t {wider}; SET berth.copy_deletes = off; INSERT INTO t TABLE old")
    copy(db, "t", "MODE upsert", [(1, 4, 9)])
    assert ask(db, "TABLE t") == [(1, 4, 9)]


@pytest.mark.parametrize(
    ("kind", "value", "parameters"),
    [
        ("TEXT", "1", None),
        ("TEXT", "true", None),
        ("TEXT", "1.50", None),
        ("TEXT", "'abc'::varchar(2)", None),
        ("TEXT", "current_user || '-' || current_schema", None),
        ("CHAR(3)", "upper('e')", None),
        ("INT", "1.6", None),
        ("INT", "%s", [7]),
        ("BIGINT", "%s::int + 1", ["7"]),
        ("NUMERIC(5, 1)", "1 / 3.0", None),
        ("DATE", "current_date", None),
        ("TIMESTAMP", "now()", None),
        ("TIMESTAMPTZ", "DATE '2027-01-05'", None),
        ("UUID", "md5('shop')::uuid", None),
    ],
)
def test_a_copy_whose_key_gains_one_value_keeps_deletes(db, kind, value, parameters):
    db.execute(f"CREATE TABLE old {VERSIONED}; INSERT INTO old VALUES (2, 1); SET TIME ZONE 'Asia/Tokyo'")
    copy(db, "old", "MODE delete", [(1, 6)])
    with db.transaction():
        db.execute(f"CREATE TABLE t (k INT, at INT, shop {kind}, PRIMARY KEY (k, shop)) WITH (version_by = 'at')")
        db.execute(f"INSERT INTO t SELECT k, at, {value} FROM old", parameters)
    [(shop,)] = ask(db, "SELECT shop::text FROM t")
    copy(db, "t", "MODE upsert", [(1, 4, shop), (2, 4, shop)])
    assert ask(db, "SELECT k, at FROM t") == [(2, 4)]


@pytest.mark.parametrize(
    "value",
    [
        "k % 2",
        "random() * 0 + 1",
        "count(*) OVER ()",
        "generate_series(1, 1)",
        "(SELECT k % 2)",
        "(TABLE one)",
        "(SELECT count(*) FROM old)",
        "(WITH w AS (SELECT 1) TABLE w)",
        "(1 IN (SELECT 1))::int",
    ],
)
def test_a_copy_whose_key_gains_a_value_that_may_vary_is_refused_once_there_are_deletes(db, value):
    db.execute(f"CREATE TABLE old {VERSIONED}; INSERT INTO old VALUES (3, 1)")
    wider = "(k INT, at INT, shop INT, PRIMARY KEY (k, shop)) WITH (version_by = 'at')"
    filling = f"WITH one AS (SELECT 1 + (random() * 0)::int) SELECT k, at, {value} FROM old"
    db.execute(f"CREATE TABLE t {wider}; INSERT INTO t {filling}")
    assert ask(db, "SELECT k, shop FROM t") == [(3, 1)]
    copy(db, "old", "MODE delete", [(1, 6)])
    assert ask(db, f"CREATE TABLE later {wider}; INSERT INTO later {filling}") == "0A000"


def test_a_value_that_fails_is_not_missed_by_a_copy_of_no_rows(db):
    wider = "(k INT, at INT, shop INT, PRIMARY KEY (k, shop)) WITH (version_by = 'at')"
    db.execute(f"CREATE TABLE old {VERSIONED}")
    db.execute(f"CREATE TABLE t {wider}; INSERT INTO t SELECT k, at, (SELECT 1 / count(*) FROM old) FROM old")
    assert ask(db, "TABLE t") == []
