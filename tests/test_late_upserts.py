"""With `version_by`, a late upsert brings no deleted key back, whatever deleted it."""

from cluster import ask
from known_bugs import expect, known_bug
from test_ddl_layout import connect, db  # noqa: F401
from test_keys import copy

# ruff: noqa: F811

VERSIONED = "(k INT PRIMARY KEY, at INT) WITH (version_by = 'at', buckets = 1)"


@known_bug("only a feed's delete is remembered")
def test_a_late_upsert_does_not_bring_a_deleted_key_back(db):
    db.execute(f"CREATE TABLE t {VERSIONED}; INSERT INTO t VALUES (1, 5)")
    db.execute("DELETE FROM t")
    copy(db, "t", "MODE upsert", [(1, 4)])
    expect(ask(db, "TABLE t") == [])


@known_bug("a delete has no value for a column that the key gains")
def test_nor_in_a_copy_with_a_wider_key(db):
    db.execute("CREATE TABLE old (k INT PRIMARY KEY, at INT, shop INT) WITH (version_by = 'at')")
    copy(db, "old", "MODE delete", [(1, 6)])
    wider = "(k INT, at INT, shop INT, PRIMARY KEY (k, shop)) WITH (version_by = 'at')"
    db.execute(f"CREATE TABLE t {wider}; INSERT INTO t TABLE old")
    copy(db, "t", "MODE upsert", [(1, 4, 9)])
    expect(ask(db, "TABLE t") == [])


def test_an_older_export_is_loaded_in_the_place_of_deleted_rows(db):
    """The very requests of the first test, so only one of the two can pass."""
    db.execute(f"CREATE TABLE t {VERSIONED}; INSERT INTO t VALUES (1, 5)")
    db.execute("DELETE FROM t")
    copy(db, "t", "MODE upsert", [(1, 4)])
    assert ask(db, "TABLE t") == [(1, 4)]


def test_a_new_shop_takes_a_number_that_another_has_deleted(db):
    """Likewise those of the second."""
    db.execute("CREATE TABLE old (k INT PRIMARY KEY, at INT, shop INT) WITH (version_by = 'at')")
    copy(db, "old", "MODE delete", [(1, 6)])
    wider = "(k INT, at INT, shop INT, PRIMARY KEY (k, shop)) WITH (version_by = 'at')"
    db.execute(f"CREATE TABLE t {wider}; INSERT INTO t TABLE old")
    copy(db, "t", "MODE upsert", [(1, 4, 9)])
    assert ask(db, "TABLE t") == [(1, 4, 9)]


@known_bug("a feed's deletes are not carried into a copy whose key gains a constant that needs a cast")
def test_nor_in_a_copy_whose_key_gains_a_cast_constant(db):
    db.execute(f"CREATE TABLE old {VERSIONED}")
    copy(db, "old", "MODE delete", [(1, 6)])
    wider = "(k INT, at INT, shop TEXT, PRIMARY KEY (k, shop)) WITH (version_by = 'at')"
    db.execute(f"CREATE TABLE t {wider}; INSERT INTO t SELECT k, at, 1 FROM old")
    copy(db, "t", "MODE upsert", [(1, 4, "1")])
    expect(db.execute("TABLE t").fetchall() == [])
